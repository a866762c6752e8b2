#include "front/resp/authenticator.h"

#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <algorithm>

namespace harbor::resp {
namespace {

Bytes QuickHash(const std::string& stored_hash, BytesView password) {
  const Bytes salted = stored_hash + Bytes(password);
  unsigned char digest[SHA256_DIGEST_LENGTH];
  SHA256(reinterpret_cast<const unsigned char*>(salted.data()), salted.size(), digest);
  return Bytes(std::begin(digest), std::end(digest));
}

bool SameSecret(BytesView a, BytesView b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

}  // namespace

void Authenticator::SetUsers(std::vector<User> users) {
  for (const User& user : users) {
    CheckPasswordHash(user.password_hash);
  }
  users_ = std::move(users);
  required_ = required_ || !users_.empty();
  std::erase_if(proven_, [this](const auto& proof) {
    return std::ranges::count(users_, proof.first, &User::password_hash) == 0;
  });
}

std::optional<User> Authenticator::Recall(BytesView name, BytesView password) const {
  const User* user = FindUser(users_, name);
  const auto proof = user == nullptr ? proven_.end() : proven_.find(user->password_hash);
  if (proof == proven_.end()) return {};
  if (!SameSecret(QuickHash(proof->first, password), proof->second)) return {};
  return *user;
}

Task<std::optional<User>> Authenticator::Check(BytesView name, BytesView password,
                                               std::string address) {
  std::optional<User> user = co_await Prove(name, password);
  if (!user) log_.NoteFailure(address, FindUser(users_, name));
  co_return user;
}

Task<std::optional<User>> Authenticator::Prove(BytesView name, BytesView password) {
  if (auto user = Recall(name, password)) co_return user;
  Mutex::Guard turn = co_await hashing_.Lock();
  if (auto user = Recall(name, password); user || users_.empty()) co_return user;

  // An unknown user takes as long as a wrong password.
  const User* user = FindUser(users_, name);
  const bool known = user != nullptr;
  const std::string hash = (known ? *user : users_.front()).password_hash;
  // The turn lasts until the hash is done, even if this client hangs up.
  const Future<bool> matches;
  scope_.Spawn(Hash(std::move(turn), Bytes(password), hash, matches));
  if (co_await matches.Get() && known) proven_[hash] = QuickHash(hash, password);
  // The user may have changed meanwhile.
  co_return Recall(name, password);
}

Task<> Authenticator::Hash(Mutex::Guard /*turn*/, Bytes password, std::string hash,
                           Future<bool> matches) {
  matches.Set(co_await Blocking([password, hash] { return PasswordMatches(password, hash); }));
}

}  // namespace harbor::resp
