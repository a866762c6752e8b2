#include "resp/authenticator.h"

#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <algorithm>

namespace harbor::resp {
namespace {

Bytes QuickHash(const User& user, BytesView password) {
  const Bytes salted = user.password_hash + Bytes(password);
  unsigned char digest[SHA256_DIGEST_LENGTH];
  SHA256(reinterpret_cast<const unsigned char*>(salted.data()), salted.size(), digest);
  return Bytes(std::begin(digest), std::end(digest));
}

bool SameSecret(BytesView a, BytesView b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

}  // namespace

Authenticator::Authenticator(const std::vector<User>& users) {
  for (const User& user : users) {
    CheckPasswordHash(user.password_hash);
    logins_.push_back({user});
  }
}

Task<const User*> Authenticator::Check(BytesView name, BytesView password) {
  const auto found = std::ranges::find(logins_, name, [](auto& login) { return login.user.name; });
  // An unknown user takes as long as a wrong password.
  const bool known = found != logins_.end();
  Login& login = known ? *found : logins_.front();
  const Bytes quick = QuickHash(login.user, password);
  if (known && SameSecret(quick, login.proven)) co_return &login.user;

  Mutex::Guard turn = co_await hashing_.Lock();
  if (known && SameSecret(quick, login.proven)) co_return &login.user;
  // The turn lasts until the hash is done, even if this client hangs up.
  const Future<bool> matches;
  scope_.Spawn(Hash(std::move(turn), Bytes(password), login.user.password_hash, matches));
  if (!co_await matches.Get() || !known) co_return nullptr;
  login.proven = quick;
  co_return &login.user;
}

Task<> Authenticator::Hash(Mutex::Guard /*turn*/, Bytes password, std::string hash,
                           Future<bool> matches) {
  matches.Set(co_await Blocking([password, hash] { return PasswordMatches(password, hash); }));
}

}  // namespace harbor::resp
