#include "trace/trace.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "base/test_scratch.hpp"

namespace tidecast::trace {
namespace {

class Trace : public testing::Test {
 protected:
  static void note(TraceWriter& writer, std::uint64_t number) {
    writer.note({number}, Instant(Duration(number)));
  }

  const Scratch scratch;
  const std::filesystem::path file = path_beside(scratch / "table");
  std::vector<Note> notes;
};

TEST_F(Trace, ReaderFollowsARestartedWriter) {
  TraceWriter first(file);
  note(first, 1);
  Reader reader(file);
  note(first, 2);
  TraceWriter second(file);
  note(second, 3);
  EXPECT_EQ(reader.drain(notes), 0);
  ASSERT_EQ(notes.size(), 2);
  EXPECT_EQ(notes[0].last.value, 2);
  EXPECT_EQ(notes[1].sequenced_at, Instant(3ns));
}

TEST_F(Trace, ALappedReaderCountsItsLossAndSeesNoTornNote) {
  constexpr std::uint64_t kNotes = 8 * Ring::kSlots;
  TraceWriter writer(file);
  Reader reader(file);
  for (std::uint64_t number = 1; number <= kNotes / 2; ++number) note(writer, number);
  const std::jthread writing([&] {
    for (std::uint64_t number = kNotes / 2 + 1; number <= kNotes; ++number) note(writer, number);
  });
  std::uint64_t seen = 0;
  while (seen < kNotes) {
    notes.clear();
    seen += reader.drain(notes);
    for (const Note& read : notes) {
      ASSERT_EQ(read.last.value, ++seen);
      ASSERT_EQ(read.sequenced_at, Instant(Duration(seen)));
    }
  }
}

TEST_F(Trace, AMissingFileIsAnError) { EXPECT_THROW(Reader{file}, Error); }

}  // namespace
}  // namespace tidecast::trace
