#include "resp/declaration.hpp"

#include <gmock/gmock.h>

#include <list>
#include <map>

#include "base/random.hpp"
#include "base/test_open_bug.hpp"
#include "base/types.hpp"
#include "layouts/record.hpp"
#include "layouts/test_layouts.hpp"
#include "resp/parser.hpp"

namespace tidecast::resp {
namespace {

using layouts::Layouts;
using testing::HasSubstr;

struct Book {
  std::shared_ptr<const Layouts> layouts = layouts::decode(std::nullopt);
  std::map<std::string, std::string> values;
  std::uint64_t last = 0;

  const layouts::Layout* layout() const { return layouts->of_key("a:1"); }
};

// Plays a session, one event at a time: a step, one key of a scan, or a write that may have lost its race.
class Command {
 public:
  explicit Command(const std::string& line) : declaration_(parse(line)) {}

  // Returns its reply once it has one.
  std::optional<std::string> advance(Book& book) try {
    if (step_.scan) {
      const auto next = book.values.upper_bound(cursor_);
      if (next != book.values.end()) {
        cursor_ = next->first;
        if (step_.scan->visit(cursor_, next->second)) return {};
      }
      std::exchange(step_.scan, nullptr)->is_finished = true;
    } else if (const auto next = std::exchange(step_.next, nullptr)) {
      ++book.last;
      if (basis_ != book.layouts->version()) return {};
      book.layouts = next;
      if (step_.is_last) return "OK";
    } else {
      step_ = declaration_.step(*book.layouts, book.last);
      basis_ = book.layouts->version();
      cursor_.clear();
      if (!step_.scan && !step_.next) return "OK";
    }
    return {};
  } catch (const Error& error) {
    return error.what();
  }

  std::string finish(Book& book) {
    for (int events = 0; events < 100; ++events)
      if (const auto reply = advance(book)) return *reply;
    return "endless";
  }

 private:
  static Declaration parse(const std::string& line) {
    const std::string request = line + "\n";
    Parser parser;
    parser.parse(request);
    using enum Declaration::Kind;
    const Words words = parser.words();
    const Declaration::Kind kind = words[0] == "DROP"     ? drop
                                   : words[0] == "ADOPT"  ? adopt
                                   : words[0] == "ACCEPT" ? accept
                                                          : declare;
    return {kind, words.subspan(kind == declare ? 0 : 1)};
  }

  Declaration declaration_;
  Declaration::Step step_;
  layouts::Version basis_{};
  std::string cursor_;
};

const std::string kNumber(8, '\0'), kText = "1,000,00";

void run_until_pending(const std::string& line, Book& book) {
  for (Command command(line); !book.layout() || book.layout()->is_active;)
    ASSERT_FALSE(command.advance(book));
}

TEST(Declaration, GoesOnWhereAnotherWasCutShort) {
  Book book{.values = {{"a:1", kNumber}}};
  run_until_pending("ADOPT a:? INT", book);
  EXPECT_THAT(Command("a:? n TEXT 8").finish(book), HasSubstr("send it again. Its layout is: a:? INT"));
  EXPECT_THAT(Command("DROP a:?").finish(book), HasSubstr("no keys"));
  EXPECT_EQ(Command("ADOPT a:? INT").finish(book), "OK");
  EXPECT_TRUE(book.layout()->is_active);

  book.values.clear();
  run_until_pending("DROP a:?", book);
  EXPECT_EQ(Command("DROP a:?").finish(book), "OK");
  EXPECT_FALSE(book.layout());
}

TEST(Declaration, BarsNoWriteIfItIsSureToFail) {
  Book book{.values = {{"a:1", kText}}};
  for (const char* const line : {"a:? INT", "ADOPT a:? INT"}) EXPECT_NE(Command(line).finish(book), "OK");
  EXPECT_EQ(book.last, 0);
  EXPECT_EQ(Command("ADOPT a:? n TEXT 8").finish(book), "OK");
  const std::uint64_t last = book.last;
  EXPECT_NE(Command("DROP a:?").finish(book), "OK");
  EXPECT_EQ(book.last, last);
}

TEST(Declaration, ADropThatMeetsALateKeyPutsTheLayoutBack) {
  for (const bool is_resent : {false, true}) {
    Book book{.last = 100};
    Command("a:? n INT").finish(book);
    Command("a:? n INT m INT").finish(book);
    layouts::Layout expected = *book.layout();
    ++expected.since;
    book.last += 100;
    Command drop("DROP a:?");
    while (book.layout()->is_active) drop.advance(book);
    book.values["a:1"] = kNumber;
    EXPECT_THAT(is_resent ? Command("DROP a:?").finish(book) : drop.finish(book), HasSubstr("no keys"));
    EXPECT_EQ(book.layouts->entry(), Layouts().with(expected).entry());
  }
}

TEST(Declaration, ADropThatAnEarlierReleaseLeftPendingIsPutBack) {
  Book book{.values = {{"a:1", kNumber}}, .last = 100};
  layouts::Layout pending = layouts::test::layout("a:? INT", false);
  pending.since = kMaxSequence;
  book.layouts = std::make_shared<const Layouts>(Layouts().with(pending));
  EXPECT_THAT(Command("DROP a:?").finish(book), HasSubstr("no keys"));
  EXPECT_TRUE(book.layout()->is_active);
  EXPECT_EQ(book.layout()->since, 100);
}

TEST(Declaration, AScanOfOneDropDoesNotFinishTheNext) {
  Book book;
  Command("a:? INT").finish(book);
  Command slow("DROP a:?");
  while (book.layout()->is_active) slow.advance(book);
  for (int events = 0; events < 2; ++events) slow.advance(book);  // It has scanned, and met no key.
  EXPECT_EQ(Command("a:? INT").finish(book), "OK");
  run_until_pending("DROP a:?", book);
  book.values["a:1"] = kNumber;
  EXPECT_THAT(slow.finish(book), HasSubstr("no keys"));
}

TEST(Declaration, AdoptsSuspectsOnlyIfTheyAreAccepted) {
  const std::string text("500k\0\0\0\0", 8);
  Book book{.values = {{"a:1", kNumber}}};
  run_until_pending("ADOPT a:? INT", book);
  book.values["a:2"] = text;
  for (int tries = 0; tries < 2; ++tries) {
    EXPECT_THAT(Command("ADOPT a:? INT").finish(book),
                HasSubstr(R"('a:2' is 1798320181, but may mean "500k")"));
    EXPECT_FALSE(book.layout());
  }
  EXPECT_EQ(Command("ACCEPT a:? INT").finish(book), "OK");
}

TEST(Declaration, AFullListCanShrink) {
  Book book;
  const auto declares = [&](const std::string& line) { return Command(line).finish(book) == "OK"; };
  const auto field = [](std::size_t number, std::size_t size) {
    return fmt::format(" f{:x<{}} INT", number, size);
  };
  std::string wide, last = "a:? first INT";
  for (std::size_t number = 0; number < 250; ++number) wide += field(number, 60);
  int count = 0;
  while (declares(fmt::format("wide{}:?{}", count, wide))) ++count;
  ASSERT_TRUE(declares(last));
  std::size_t fields = 1;
  for (const std::size_t size : {63, 15, 3})
    for (; declares(last + field(fields, size)); ++fields) last += field(fields, size);
  EXPECT_THAT(Command(last + " z INT y INT").finish(book), HasSubstr("262144 bytes at most"));
  EXPECT_TRUE(declares("DROP wide0:?") && declares("DROP a:?"));
}

TEST(Declaration, AListThatAnEarlierReleaseFilledCanShrink) {
  // Release 0.9.0 held only the entry itself to the limit.
  Layouts full;
  const auto takes = [&](const std::string& line) {
    try {
      full = full.with(layouts::test::layout(line, true));
      return true;
    } catch (const Error&) {
      return false;
    }
  };
  std::string wide, last = "a:? first INT";
  for (std::size_t number = 0; number < 250; ++number) wide += fmt::format(" f{:x<60} INT", number);
  for (int count = 0; takes(fmt::format("wide{}:?{}", count, wide));) ++count;
  std::size_t fields = 1;
  for (const std::size_t size : {63, 15, 3}) {
    const auto next = [&] { return fmt::format("{} f{:x<{}} INT", last, fields, size); };
    for (; takes(next()); ++fields) last = next();
  }
  ASSERT_GT(full.entry().size(), kMaxValueBytes - 17);
  Book book{.layouts = std::make_shared<const Layouts>(full)};
  expect_open_bug("K2185", [&] { EXPECT_EQ(Command("DROP wide0:?").finish(book), "OK"); });
}

TEST(Declaration, DoesNotFinishADropThatHasMetALateKey) {
  Book book;
  Command("a:? INT").finish(book);
  Command drop("DROP a:?");
  while (book.layout()->is_active) drop.advance(book);
  book.values["a:1"] = kNumber;
  EXPECT_EQ(Command("a:? INT").finish(book), "OK");
  EXPECT_THAT(drop.finish(book), HasSubstr("no keys"));
  EXPECT_TRUE(book.layout() && book.layout()->is_active);
}

TEST(Declaration, AdoptsNoLateKeyWhenItGoesOn) {
  for (int nonces = 0; nonces < 20; ++nonces) {
    Book book;
    run_until_pending("a:? INT", book);
    book.values["a:1"] = kNumber;
    EXPECT_THAT(Command("a:? INT").finish(book), HasSubstr("exist already"));
    EXPECT_FALSE(book.layout());
  }
}

TEST(Declaration, LeavesOtherDataUnderItsKeyAlone) {
  Book book{.values = {{std::string(layouts::kLayoutsKey), "from an earlier release"}}};
  EXPECT_THAT(Command("a:? INT").finish(book), HasSubstr("other data"));
}

TEST(Declaration, NoActiveLayoutEverHasAKeyThatDoesNotFit) {
  const std::array lines{"a:? INT", "ADOPT a:? INT", "ADOPT a:? n TEXT 8", "DROP a:?"};
  std::size_t checked = 0;
  for (std::uint64_t seed = 0; seed < 3000; ++seed) {
    Random random(seed);
    Book book;
    std::list<Command> commands;
    for (int event = 0; event < 200; ++event) {
      const std::string key = fmt::format("a:{}", random.below(2));
      if (commands.size() < 3) commands.emplace_back(lines[random.below(lines.size())]);
      if (random.chance(0.1)) book.values.erase(key);
      if (!book.layout() && random.chance(0.1)) book.values[key] = random.chance(0.5) ? kText : kNumber;
      // The first is slow, so that whole commands fit between two of its events.
      const auto command = std::next(commands.begin(), random.chance(0.1) ? 0 : std::ssize(commands) - 1);
      if (command->advance(book) || random.chance(0.01)) commands.erase(command);
      if (!book.layout() || !book.layout()->is_active) continue;
      for (const auto& [name, value] : book.values)
        ASSERT_EQ(layouts::why_unfit(*book.layout(), value), "") << "seed " << seed;
      checked += book.values.size();
    }
  }
  EXPECT_GT(checked, 10'000);
}

}  // namespace
}  // namespace tidecast::resp
