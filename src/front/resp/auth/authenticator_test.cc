// Which logins need the slow hash.

#include "front/resp/auth/authenticator.h"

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

Bytes DigestOf(BytesView password) {
  Bytes digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const uint8_t*>(password.data()), password.size(),
         reinterpret_cast<uint8_t*>(digest.data()));
  return digest;
}

TEST(Passwords, TheDigestOfALongOneIsWrong) {
  for (const size_t size : {64, 65}) {
    const Bytes password(size, 'p');
    const std::string hash = HashPassword(password);
    EXPECT_TRUE(PasswordMatches(password, hash));
    EXPECT_FALSE(PasswordMatches(DigestOf(password), hash));
  }
}

TEST(Passwords, TheDigestOfALongOneIsWrongForTheHashOfAnEarlierRelease) {
  const Bytes password(80, 'p');
  const std::string hash =
      "pbkdf2-sha256:1:00000000000000000000000000000000:"
      "6d6c551af194f1058818975011815d3bb0920530e4e969ecdf813f59a3a1a444";
  ASSERT_TRUE(PasswordMatches(password, hash));
  EXPECT_FALSE(PasswordMatches(DigestOf(password), hash));
}

TEST(Passwords, OneThatLooksLikeADigestCanBeSet) {
  const Bytes text(80, 'p');
  const std::string hash = HashPassword(DigestOf(text));
  EXPECT_TRUE(PasswordMatches(DigestOf(text), hash));
  EXPECT_FALSE(PasswordMatches(text, hash));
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
