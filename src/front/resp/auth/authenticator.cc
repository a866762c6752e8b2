#include "front/resp/auth/authenticator.h"

#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <algorithm>

namespace harbor::resp {
namespace {

constexpr size_t kMostRefusals = 1024;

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

// An unknown user is remembered too, or a quick refusal would show which names exist.
Bytes Authenticator::FingerprintOf(BytesView name, BytesView password) const {
  const User* user = FindUser(users_, name);
  const std::string stored = user != nullptr ? user->password_hash : "";
  return QuickHash(fmt::format("{} {} {}", stored, name.size(), name), password);
}

bool Authenticator::IsDecided(BytesView name, BytesView password) const {
  return users_.empty() || Recall(name, password) ||
         std::ranges::count(refused_, FingerprintOf(name, password)) > 0;
}

Task<std::optional<User>> Authenticator::Prove(BytesView name, BytesView password) {
  if (IsDecided(name, password)) co_return Recall(name, password);
  Mutex::Guard turn = co_await hashing_.Lock();
  if (IsDecided(name, password)) co_return Recall(name, password);
  // It goes on if this client hangs up, which will most likely try again.
  const Future<> decided;
  scope_.Spawn(Decide(std::move(turn), Bytes(name), Bytes(password), decided));
  co_await decided.Get();
  // The user may have changed meanwhile.
  co_return Recall(name, password);
}

Task<> Authenticator::Decide(Mutex::Guard /*turn*/, Bytes name, Bytes password, Future<> decided) {
  // An unknown user takes as long as a wrong password.
  const User* user = FindUser(users_, name);
  const bool known = user != nullptr;
  const std::string hash = (known ? *user : users_.front()).password_hash;
  Bytes fingerprint = FingerprintOf(name, password);
  if (co_await Blocking([password, hash] { return PasswordMatches(password, hash); }) && known) {
    proven_[hash] = QuickHash(hash, password);
  } else {
    if (refused_.size() == kMostRefusals) refused_.pop_front();
    refused_.push_back(std::move(fingerprint));
  }
  decided.Set(Done{});
}

}  // namespace harbor::resp
