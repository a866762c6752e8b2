#include "web/doorman.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <boost/algorithm/string/predicate.hpp>

namespace harbor {
namespace {

constexpr size_t kMostWaitingChecks = 32;

const unsigned char* Unsigned(BytesView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// "user:password", or empty if the header holds none.
Bytes DecodeBasic(std::string_view header) {
  constexpr std::string_view kScheme = "Basic ";
  if (!boost::algorithm::istarts_with(header, kScheme)) return {};
  const std::string_view text = header.substr(kScheme.size());
  Bytes decoded(text.size(), '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(decoded.data()), Unsigned(text),
                                   text.size());
  // OpenSSL decodes the padding too, as zeros.
  const int padding = text.ends_with("==") ? 2 : text.ends_with('=');
  decoded.resize(std::max(0, size - padding));
  return decoded;
}

Bytes Digest(BytesView bytes) {
  Bytes digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(Unsigned(bytes), bytes.size(), reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

}  // namespace

Task<bool> Doorman::Admits(std::string authorization) {
  if (users_.empty()) co_return true;
  const Bytes credentials = DecodeBasic(authorization);
  if (credentials.find(':') == Bytes::npos) co_return false;
  if (admitted_.contains(Digest(credentials))) co_return true;
  if (checks_.size() >= kMostWaitingChecks) {
    Fail(Fault::kUnavailable, "too many passwords are being checked; try again");
  }
  // The check outlives a client that goes away, so no more than one ever runs.
  const Future<bool> verdict;
  checks_.Spawn(Check(credentials, verdict));
  co_return co_await verdict.Get();
}

Task<> Doorman::Check(Bytes credentials, Future<bool> verdict) {
  const size_t colon = credentials.find(':');
  const auto user = std::ranges::find(users_, credentials.substr(0, colon), &User::name);
  const bool may_look = user != users_.end() && user->access != Access::kNone;
  // An unknown name takes as long as a wrong password.
  const std::string hash = (may_look ? *user : users_.front()).password_hash;

  const Mutex::Guard turn = co_await hashing_.Lock();
  const bool matches = co_await Blocking(
      [password = credentials.substr(colon + 1), hash] { return PasswordMatches(password, hash); });
  if (may_look && matches) admitted_.insert(Digest(credentials));
  verdict.Set(may_look && matches);
}

}  // namespace harbor
