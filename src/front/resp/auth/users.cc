#include "front/resp/auth/users.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <boost/locale/utf.hpp>
#include <regex>

#include "core/base/error.h"

namespace harbor {
namespace {

constexpr int kRounds = 100'000;
constexpr size_t kSaltBytes = 16;
constexpr size_t kDigestBytes = 32;
// HMAC replaces a longer key by its digest, so both would have one hash. The salt of such a
// password ends with a mark, which rules the digest out, and which earlier releases take as any
// salt.
constexpr size_t kHmacKeyBytes = 64;
constexpr BytesView kLongMark = "long";
// Earlier releases marked no salt. So what looks like a digest matches only a salt with this mark.
constexpr BytesView kRawMark = "raw!";

struct StoredHash {
  int rounds;
  Bytes salt;
  Bytes digest;
};

unsigned char* Unsigned(Bytes& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

Bytes Derive(std::string_view password, Bytes salt, int rounds) {
  Bytes digest(kDigestBytes, '\0');
  const int done = PKCS5_PBKDF2_HMAC(password.data(), password.size(), Unsigned(salt), salt.size(),
                                     rounds, EVP_sha256(), digest.size(), Unsigned(digest));
  HARBOR_CHECK(done == 1);
  return digest;
}

// Text is UTF-8, or has a few letters of another encoding. So do about 2 digests in 100 million.
bool LooksLikeDigest(std::string_view password) {
  namespace utf = boost::locale::utf;
  constexpr int kMostForeignLetters = 4;
  const auto is_foreign = [](uint8_t byte) { return byte < ' ' || byte > '~'; };
  if (password.size() != kDigestBytes) return false;
  if (std::ranges::count_if(password, is_foreign) <= kMostForeignLetters) return false;
  for (auto next = password.begin(); next != password.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(next, password.end()))) return true;
  }
  return false;
}

BytesView MarkFor(std::string_view password) {
  if (password.size() > kHmacKeyBytes) return kLongMark;
  return LooksLikeDigest(password) ? kRawMark : "";
}

StoredHash Parse(std::string_view hash) {
  static const std::regex kForm("pbkdf2-sha256:([1-9][0-9]{0,6}):([0-9a-f]{32}):([0-9a-f]{64})");
  std::cmatch parts;
  if (!std::regex_match(hash.begin(), hash.end(), parts, kForm)) {
    Fail(Fault::kInvalid, "a password hash must look like pbkdf2-sha256:<rounds>:<salt>:<hash>");
  }
  return {std::stoi(parts[1]), boost::algorithm::unhex(parts[2].str()),
          boost::algorithm::unhex(parts[3].str())};
}

}  // namespace

const User* FindUser(const std::vector<User>& users, std::string_view name) {
  const auto found = std::ranges::find(users, name, &User::name);
  return found == users.end() ? nullptr : &*found;
}

std::string HashPassword(std::string_view password) {
  Bytes salt(kSaltBytes, '\0');
  HARBOR_CHECK(RAND_bytes(Unsigned(salt), salt.size()) == 1);
  const BytesView mark = MarkFor(password);
  salt.replace(kSaltBytes - mark.size(), mark.size(), mark);
  return fmt::format("pbkdf2-sha256:{}:{}:{}", kRounds, boost::algorithm::hex_lower(salt),
                     boost::algorithm::hex_lower(Derive(password, salt, kRounds)));
}

void CheckPasswordHash(std::string_view hash) { Parse(hash); }

bool PasswordMatches(std::string_view password, std::string_view hash) {
  const StoredHash stored = Parse(hash);
  const Bytes digest = Derive(password, stored.salt, stored.rounds);
  if (stored.salt.ends_with(kLongMark) && password.size() <= kHmacKeyBytes) return false;
  if (stored.salt.ends_with(kRawMark) != LooksLikeDigest(password)) return false;
  // HMAC pads its key with zeros, so those would give the same hash. No password has any.
  return CRYPTO_memcmp(digest.data(), stored.digest.data(), kDigestBytes) == 0 &&
         !password.ends_with('\0');
}

}  // namespace harbor
