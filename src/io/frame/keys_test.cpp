#include "frame/keys.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "base/error.hpp"
#include "base/test_scratch.hpp"

namespace tidecast::frame {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

constexpr fs::perms kPrivate = fs::perms::owner_read | fs::perms::owner_write;

class KeyFileTest : public testing::Test {
 protected:
  void write(const std::string& text) {
    std::ofstream(file) << text;
    fs::permissions(file, kPrivate);
  }

  std::string refusal() {
    try {
      Keyring::load(file);
      return "";
    } catch (const Error& error) {
      return error.what();
    }
  }

  const Scratch scratch;
  const fs::path file = scratch / "cluster.key";
};

TEST_F(KeyFileTest, ANewKeyIsPrivateRandomAndNeverOverwritten) {
  generate_key_file(file);
  EXPECT_EQ(fs::status(file).permissions(), kPrivate);
  const std::vector<Secret> first = Keyring::load(file).keys;
  EXPECT_EQ(first.size(), 1);
  EXPECT_THROW(generate_key_file(file), Error);
  EXPECT_EQ(Keyring::load(file).keys, first);
  fs::remove(file);
  generate_key_file(file);
  EXPECT_NE(Keyring::load(file).keys, first);
}

TEST_F(KeyFileTest, ReadsKeysInOrderPastCommentsAndBlanks) {
  write("\xef\xbb\xbf# rotating\r\n\r\n  " + std::string(64, 'A') + " # new\r\n" + std::string(64, '1'));
  const Keyring ring = Keyring::load(file);
  ASSERT_EQ(ring.keys.size(), 2);
  EXPECT_THAT(ring.keys[0], testing::Each(std::byte{0xaa}));
  EXPECT_THAT(ring.keys[1], testing::Each(std::byte{0x11}));
  EXPECT_EQ(ring.find(key_id(ring.keys[1])), &ring.keys[1]);
}

TEST_F(KeyFileTest, NamesABadLineWithoutShowingIt) {
  const std::string most(63, 'a');
  for (const std::string& line : {most, most + "g", most + "aa", "-" + most}) {
    write("\n" + line);
    EXPECT_THAT(refusal(), AllOf(HasSubstr(":2: a key is 64 hex digits"), Not(HasSubstr("aaaa"))));
  }
  write(most + "a\u200b");
  EXPECT_THAT(refusal(), AllOf(HasSubstr(":1: the line has U+200B"), Not(HasSubstr("aaaa"))));
}

TEST_F(KeyFileTest, RefusesAFileThatIsMissingEmptyAmbiguousOrExposed) {
  EXPECT_THAT(refusal(), HasSubstr("No such file"));
  write("# nothing\n");
  EXPECT_THAT(refusal(), HasSubstr("holds no key"));
  write(std::string(64, 'a') + "\n" + std::string(64, 'a'));
  EXPECT_THAT(refusal(), HasSubstr(":2: this key has the same id"));
  for (const fs::perms extra : {fs::perms::others_read, fs::perms::group_write}) {
    write(std::string(64, 'a'));
    fs::permissions(file, extra, fs::perm_options::add);
    EXPECT_THAT(refusal(), HasSubstr("chmod 600"));
  }
}

TEST(DeriveTest, IsHkdfOverAnUnambiguousLabel) {
  // From Python's hmac module: HKDF with no salt, and the info "tidecast frame\0life".
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(derive({}, "frame", to_bytes("life")), "")),
            "f31344bf2526ab90852c7e78de07cd13d088151333fefbe2b1534f5c33cea350");
  EXPECT_NE(derive({}, "frame", to_bytes("life")), derive({}, "framel", to_bytes("ife")));
}

}  // namespace
}  // namespace tidecast::frame
