#include "resp/declaration.hpp"

#include <gmock/gmock.h>

#include <list>
#include <map>

#include "base/random.hpp"
#include "layouts/record.hpp"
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
      if (basis_ == book.layouts->version()) book.layouts = next;
      ++book.last;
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
    return Declaration(parser.words());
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
  EXPECT_THAT(Command("a:? n TEXT 8").finish(book), HasSubstr("send it again: LAYOUT ADOPT a:? INT"));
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
  Book book;
  Command("a:? n INT").finish(book);
  Command("a:? n INT m INT").finish(book);
  const std::string before = book.layouts->entry();
  Command drop("DROP a:?");
  while (book.layout()->is_active) drop.advance(book);
  book.values["a:1"] = kNumber;
  EXPECT_THAT(drop.finish(book), HasSubstr("no keys"));
  EXPECT_EQ(book.layouts->entry(), before);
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
