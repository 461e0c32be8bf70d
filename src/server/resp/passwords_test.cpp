#include "resp/passwords.hpp"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "resp/test_server.hpp"

namespace tidecast::resp {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class PasswordsFile : public ServerTest {
 protected:
  std::filesystem::path holding(const std::string& text, mode_t mode = 0600) {
    const std::filesystem::path file = folder / "passwords";
    std::ofstream(file) << text;
    chmod(file.c_str(), mode);
    return file;
  }
};

TEST_F(PasswordsFile, OnlyAWriterIsGrantedNames) {
  for (const char* line : {"a write pw name=\n", "a read pw name=n\n", "a admin pw name=n\n"})
    EXPECT_THROW(Passwords{holding(line)}, Error) << line;
  EXPECT_THAT(Passwords(holding("a write pw name=n write=k name=m\n")).scope_of("a").names,
              testing::ElementsAre("n", "m"));
}

TEST_F(PasswordsFile, OnlyAWriterKeepsAShareFree) {
  EXPECT_EQ(Passwords(holding("a write pw keep_free=10% write=k\n")).scope_of("a").keep_free, 10);
  EXPECT_NE(Passwords(holding("a write pw keep_free=10%\n")).fingerprint(),
            Passwords(holding("a write pw\n")).fingerprint());
  for (const std::string line :
       {"a read pw keep_free=10%", "a admin pw keep_free=10%", "a write keep_free=10%",
        "a write pw keep_free=", "a write pw keep_free=%", "a write pw keep_free=10",
        "a write pw keep_free=0%", "a write pw keep_free=81%", "a write pw keep_free=266%",
        "a write pw keep_free=1.5%", "a write pw keep_free=5% keep_free=6%",
        "a write pw keep_free=5%\na write other"})
    EXPECT_THROW(Passwords(holding(line + "\n")), Error) << line;
}

TEST_F(PasswordsFile, WhatATemplateMakesOfAnEmptyVariableIsRefused) {
  for (const std::string& line : std::vector<std::string>{
           "gateway write  write=exposure:", "gateway write  write=exposure: write=order:",
           "branch read  read=account:", "gateway write  name=gateway-", "gateway write  write=",
           R"(gateway write "")", "gateway write ''", "gateway write " + hash_password("salt", ""),
           "gateway write sha256::", " read admin read=account:", "gateway  admin write=exposure:",
           "gateway write pw write=", "gateway write pw ", "gateway write pw \r",
           "gateway write pw write=exposure: "}) {
    EXPECT_THAT([&] { const Passwords passwords(holding("ops admin a\n" + line + "\n")); },
                ThrowsMessage<Error>(HasSubstr("passwords:2: ")))
        << line;
  }
  const Passwords passwords(holding("a  write  cGFzcw==  write=k\r\nb read " + hash_password("s", "read=x")));
  EXPECT_EQ(passwords.check("a", "cGFzcw=="), Role::write);
  EXPECT_EQ(passwords.check("b", "read=x"), Role::read);
}

TEST_F(PasswordsFile, WhatOnlyLooksLikeASpaceIsRefusedWhereverItStands) {
  // The last two are a no-break space and a soft hyphen as Windows-1252 saves them.
  for (const std::string odd : {"\u00a0", "\u2003", "\u200b", "\u202f", "\u2060", "\u3000", "\u3164",
                                "\ufeff", "\U000e0020", "\x1f", "\xa0", "\xad"}) {
    for (const std::string& line : {"desk write secret" + odd + "write=k",
                                    "desk write " + hash_password("s", "secret") + odd + "write=k",
                                    "desk write secret write=k" + odd + "read=j",
                                    "desk" + odd + "write secret", "desk admin secret" + odd}) {
      EXPECT_THAT([&] { const Passwords passwords(holding("ops admin a\n" + line + "\n")); },
                  ThrowsMessage<Error>(testing::AllOf(HasSubstr("passwords:2: the line has U+"),
                                                      testing::Not(HasSubstr("secret")))))
          << line;
    }
  }
}

TEST_F(PasswordsFile, TabsLettersOfAnyScriptAndOddSpacesInCommentsAreTaken) {
  const Passwords passwords(
      holding("#\u00a0Users\r\na\twrite\tvoil\u00e0\twrite=\u53e3:*\r\nb read caf\xe9\n"));
  EXPECT_EQ(passwords.check("a", "voil\u00e0"), Role::write);
  EXPECT_THAT(passwords.scope_of("a").writable, testing::ElementsAre("\u53e3:*"));
  EXPECT_EQ(passwords.check("b", "caf\xe9"), Role::read);
}

TEST_F(PasswordsFile, APrefixThatLostItsVariableGrantsNoOtherAccount) {
  const auto scope = [&](const std::string& grant) {
    return Passwords(holding("branch read pw read=" + grant + "\n")).scope_of("branch");
  };
  EXPECT_THROW(scope("account:"), Error);    // From account:$ID.
  EXPECT_THROW(scope("account:7*"), Error);  // From account:$ID*, which would widen.
  EXPECT_THROW(scope("*"), Error);
  for (const char* grant : {"account::*", "account", "account:7:*", "account:7"}) {
    for (const char* key : {"account:8", "account:8:limit", "account:70", "account8"})
      EXPECT_THROW(scope(grant).check_read(key), Error) << grant;
    EXPECT_THROW(scope(grant).check_read_under("account:7"), Error) << grant;
  }
  EXPECT_NO_THROW(scope("account:7").check_read("account:7"));
  EXPECT_NO_THROW(scope("account:7:*").check_read("account:7:limit"));
  EXPECT_NO_THROW(scope("account:*").check_read_under("account:"));
}

TEST_F(PasswordsFile, AUserMayHaveTwoPasswordsWithTheSameRights) {
  const std::string two = "desk write old write=k\ndesk write " + hash_password("s", "new") + " write=k\n";
  const Passwords passwords(holding(two));
  EXPECT_EQ(passwords.check("desk", "old"), Role::write);
  EXPECT_EQ(passwords.check("desk", "new"), Role::write);
  EXPECT_EQ(passwords.check("desk", ""), Role::none);
  for (const std::string& text :
       {two + "desk write third write=k\n", std::string("desk write old write=k\ndesk write new\n"),
        std::string("desk write old\ndesk admin new\n")}) {
    EXPECT_THROW(Passwords{holding(text)}, Error) << text;
  }
}

TEST_F(PasswordsFile, ABadLineHoldsUpOnlyItsOwnUser) {
  const Passwords before(holding("gone write g\ndesk write old\ntypo write t write=k\n"));
  const Passwords after(holding("desk read new\ntypo write t write=\nhalf write h\nhalf wrote i\n"), before);
  EXPECT_THAT(after.fault(), HasSubstr("passwords:2: "));
  EXPECT_EQ(after.check("gone", "g"), Role::none);
  EXPECT_EQ(after.check("desk", "old"), Role::none);
  EXPECT_EQ(after.check("desk", "new"), Role::read);
  EXPECT_EQ(after.check("typo", "t"), Role::write);
  EXPECT_EQ(after.scope_of("typo"), before.scope_of("typo"));
  EXPECT_EQ(after.check("half", "h"), Role::none);
}

TEST_F(PasswordsFile, ADeletedPasswordIsRevokedWhateverElseIsBad) {
  const Passwords before(holding("desk write leaked\ndesk write kept\n"));
  for (const char* text : {"desk write kept \n", "desk write kept\ndesk write new \n", "desk wrote kept\n",
                           "desk write kept # not leaked\n"}) {
    const Passwords after(holding(text), before);
    EXPECT_NE(after.fault(), "");
    EXPECT_EQ(after.check("desk", "leaked"), Role::none) << text;
    EXPECT_EQ(after.check("desk", "kept"), Role::write) << text;
  }
  for (const char* text : {"", "-----BEGIN CERTIFICATE-----\n", "ops read o \n", "desk write new \n"}) {
    const Passwords after(holding(text), before);
    EXPECT_NE(after.fault(), "");
    EXPECT_EQ(after.check("desk", "leaked"), Role::none) << text;
  }
  EXPECT_THROW(Passwords(folder, before), Error);
}

TEST_F(PasswordsFile, AUserWithABadLineLosesRightsAndGainsNone) {
  const Passwords before(holding("desk write a\ndesk write b\n"));
  const auto role_after = [&](const char* text, const char* password) {
    return Passwords(holding(text), before).check("desk", password);
  };
  EXPECT_EQ(role_after("desk read a\ndesk write b \n", "a"), Role::read);
  EXPECT_EQ(role_after("desk admin a\ndesk write b\n", "a"), Role::write);
  EXPECT_EQ(role_after("desk write a write=k\ndesk write b write=k \n", "a"), Role::none);
  EXPECT_EQ(role_after("desk write a write=k\ndesk write b write=k \n", "b"), Role::none);
}

TEST_F(PasswordsFile, NoFaultyFileTurnsAWriterIntoAPartnerOrBack) {
  for (const auto& [from, to] : {std::pair{"write", "partner"}, {"partner", "write"}}) {
    const Passwords before(holding(fmt::format("a {} pw\n", from)));
    const std::string line = fmt::format("a {} pw\n", to);
    for (const Passwords& after :
         {Passwords(holding(line, 0666), before), Passwords(holding(line + "a bad\n"), before)})
      EXPECT_THAT(after.check("a", "pw"), testing::AnyOf(Role::none, Role::read)) << line;
  }
}

TEST_F(PasswordsFile, AFileThatIsOpenToOthersOnlyTakesAway) {
  const Passwords before(holding("gone write g\ndesk write old\ndesk write new\nup read u\n"));
  const Passwords after(holding("desk write new\ndesk write added\nup admin u\nmore read m\n", 0666), before);
  EXPECT_THAT(after.fault(), HasSubstr("chmod 600"));
  EXPECT_EQ(after.check("desk", "new"), Role::write);
  for (const auto& [user, password] :
       {std::pair{"gone", "g"}, {"desk", "old"}, {"desk", "added"}, {"up", "u"}, {"more", "m"}})
    EXPECT_EQ(after.check(user, password), Role::none) << user;
}

}  // namespace
}  // namespace tidecast::resp
