// Which logins need the slow hash.

#include "front/resp/authenticator.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <openssl/sha.h>

#include "core/runtime/promise.h"
#include "testkit/world/world.h"

namespace harbor::resp {
namespace {

class AuthenticatorTest : public testing::Test {
 protected:
  using Login = Future<std::optional<User>>;

  Login Begin(Scope& client, BytesView name, BytesView password) {
    return Start(client, authenticator.Check(name, password, "test"));
  }

  bool Admits(const Login& login) {
    world.RunUntil([&] { return login.ready(); });
    return world.Run(login.Get()).has_value();
  }

  sim::World world;
  const std::string hash = HashPassword("new");
  Authenticator authenticator{{{"pay", hash, Access::kReadWrite}}};
  Scope clients;
};

TEST_F(AuthenticatorTest, APasswordWithZerosAddedIsWrong) {
  EXPECT_FALSE(Admits(Begin(clients, "pay", BytesView("new\0\0", 5))));
}

TEST(OpenBugOfPasswords, TheDigestOfALongOneLogsIn) {
  const std::vector<uint8_t> password(80, 'p');
  Bytes digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(password.data(), password.size(), reinterpret_cast<uint8_t*>(digest.data()));
  const std::string hash = HashPassword(Bytes(password.begin(), password.end()));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(PasswordMatches(digest, hash)), "digest");
}

TEST_F(AuthenticatorTest, AWrongPasswordThatIsTriedAgainWaitsForNoHash) {
  for (const BytesView name : {"pay", "nobody"}) {
    EXPECT_FALSE(Admits(Begin(clients, name, "old")));
    const Login again = Begin(clients, name, "old");
    EXPECT_TRUE(again.ready()) << name;
    EXPECT_FALSE(Admits(again));
  }
  EXPECT_TRUE(Admits(Begin(clients, "pay", "new")));
}

TEST_F(AuthenticatorTest, AProofOutlivesAClientThatGaveUp) {
  {
    Scope impatient;
    EXPECT_FALSE(Begin(impatient, "pay", "new").ready());
  }
  world.RunFor(1s);
  const Login again = Begin(clients, "pay", "new");
  EXPECT_TRUE(again.ready());
  EXPECT_TRUE(Admits(again));
}

TEST_F(AuthenticatorTest, ARefusalDoesNotOutliveAChangeOfUsers) {
  EXPECT_FALSE(Admits(Begin(clients, "pay", "next")));
  EXPECT_FALSE(Admits(Begin(clients, "late", "new")));
  authenticator.SetUsers(
      {{"pay", HashPassword("next"), Access::kReadWrite}, {"late", hash, Access::kReadOnly}});
  EXPECT_TRUE(Admits(Begin(clients, "pay", "next")));
  EXPECT_TRUE(Admits(Begin(clients, "late", "new")));
}

}  // namespace
}  // namespace harbor::resp
