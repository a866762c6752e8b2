#include "core/cipher/cipher.h"

#include <fmt/ranges.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "core/base/base64.h"

namespace harbor {
namespace {

constexpr char kSealMarker = '\xe5';
constexpr size_t kTagBytes = 16;
constexpr size_t kHeaderBytes = kSealBytes - kTagBytes;
constexpr size_t kAesBlockBytes = 16;
// OpenSSL counts in ints.
constexpr size_t kMostBytesAtOnce = 1 * kGiB;
constexpr std::array<unsigned char, 12> kOnlyNonce{};

using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;
using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

const unsigned char* Unsigned(const char* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}
unsigned char* Unsigned(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

// Each thread keeps its contexts, since making one costs more than a small stripe does.
CipherContext NewCipherContext(const EVP_CIPHER* cipher) {
  CipherContext context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  HARBOR_CHECK(context && EVP_CipherInit_ex2(context.get(), cipher, nullptr, nullptr, 1, nullptr));
  return context;
}

MacContext NewHmacContext() {
  EVP_MAC* hmac = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr);
  HARBOR_CHECK(hmac != nullptr);
  MacContext context(EVP_MAC_CTX_new(hmac), EVP_MAC_CTX_free);
  EVP_MAC_free(hmac);
  std::string digest = OSSL_DIGEST_NAME_SHA2_256;
  const std::array parameters = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_end()};
  HARBOR_CHECK(context && EVP_MAC_CTX_set_params(context.get(), parameters.data()));
  return context;
}

void Update(EVP_CIPHER_CTX* context, BytesView in, char* out) {
  for (size_t done = 0; done < in.size(); done += kMostBytesAtOnce) {
    int size = static_cast<int>(std::min(in.size() - done, kMostBytesAtOnce));
    HARBOR_CHECK(EVP_CipherUpdate(context, Unsigned(out + done), &size, Unsigned(&in[done]), size));
  }
}

EVP_CIPHER_CTX* BeginGcm(const SecretBytes& secret, bool encrypts) {
  thread_local const CipherContext kContext = NewCipherContext(EVP_aes_256_gcm());
  HARBOR_CHECK(EVP_CipherInit_ex2(kContext.get(), nullptr, secret.data(), kOnlyNonce.data(),
                                  encrypts ? 1 : 0, nullptr));
  return kContext.get();
}

bool FinishGcm(EVP_CIPHER_CTX* context) {
  std::array<unsigned char, kAesBlockBytes> none{};
  int size = 0;
  return EVP_CipherFinal_ex(context, none.data(), &size) == 1;
}

}  // namespace

std::string KeyName(KeyId id) {
  const std::string hash = fmt::format("{:012x}", Raw(id) % (uint64_t{1} << kKeyHashBits));
  return NumberOf(id) == 0 ? hash : fmt::format("{}-{}", NumberOf(id), hash);
}

Bytes RandomSalt() {
  Bytes salt(kSaltBytes, '\0');
  HARBOR_CHECK(RAND_bytes(Unsigned(salt.data()), kSaltBytes) == 1);
  return salt;
}

SecretBytes::~SecretBytes() { OPENSSL_cleanse(data(), size()); }

CipherKey::CipherKey(const SecretBytes& secret, uint64_t number) : secret_(secret) {
  HARBOR_CHECK(number >> (64 - kKeyHashBits) == 0);
  uint64_t hash = 0;
  std::memcpy(&hash, Derive("id", "").data(), kKeyHashBits / 8);
  id_ = KeyId{number << kKeyHashBits | hash};
}

CipherKey CipherKey::Generate(uint64_t number) {
  SecretBytes secret{};
  HARBOR_CHECK(RAND_priv_bytes(secret.data(), static_cast<int>(secret.size())) == 1);
  return {secret, number};
}

CipherKey CipherKey::FromText(std::string_view text, std::string_view source, uint64_t number) {
  constexpr std::string_view kSpace = " \t\r\n";
  text.remove_prefix(std::min(text.find_first_not_of(kSpace), text.size()));
  text = text.substr(0, text.find_last_not_of(kSpace) + 1);
  SecretBytes secret{};
  size_t size = 0;
  if (text.size() == 2 * secret.size()) {
    const std::string digits(text);
    if (OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, digits.c_str(), 0) != 1)
      size = 0;
  } else if (const auto decoded = FromBase64(text); decoded && decoded->size() == secret.size()) {
    size = decoded->copy(reinterpret_cast<char*>(secret.data()), secret.size());
  }
  if (size != secret.size()) {
    Fail(Fault::kInvalid, "{} gives no key; expected 32 bytes, in hex or base64", source);
  }
  return {secret, number};
}

std::string CipherKey::ToText() const {
  return fmt::format("{:02x}", fmt::join(secret_.begin(), secret_.end(), ""));
}

// HKDF-Expand's first block, with the purpose, a zero and the salt as its `info`.
SecretBytes CipherKey::Derive(std::string_view purpose, BytesView salt) const {
  thread_local const MacContext kContext = NewHmacContext();
  Bytes message(purpose);
  message.append(1, '\0').append(salt).append(1, '\1');
  SecretBytes derived{};
  HARBOR_CHECK(EVP_MAC_init(kContext.get(), secret_.data(), secret_.size(), nullptr) &&
               EVP_MAC_update(kContext.get(), Unsigned(message.data()), message.size()) &&
               EVP_MAC_final(kContext.get(), derived.data(), nullptr, derived.size()));
  return derived;
}

Bytes CipherKey::Seal(BytesView plain, BytesView salt) const {
  HARBOR_CHECK(salt.size() == kSaltBytes);
  Bytes sealed(kSealBytes + plain.size(), kSealMarker);
  std::memcpy(&sealed[1], &id_, sizeof id_);
  salt.copy(&sealed[1 + sizeof id_], kSaltBytes);
  EVP_CIPHER_CTX* context = BeginGcm(Derive("seal", salt), /*encrypts=*/true);
  Update(context, plain, &sealed[kHeaderBytes]);
  char* tag = &sealed[kHeaderBytes + plain.size()];
  HARBOR_CHECK(FinishGcm(context) &&
               EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag));
  return sealed;
}

Bytes CipherKey::Open(BytesView sealed) const {
  if (SealerOf(sealed) == id_) {
    const BytesView salt = sealed.substr(1 + sizeof id_, kSaltBytes);
    EVP_CIPHER_CTX* context = BeginGcm(Derive("seal", salt), /*encrypts=*/false);
    Bytes plain(sealed.size() - kSealBytes, '\0');
    Update(context, sealed.substr(kHeaderBytes, plain.size()), plain.data());
    Bytes tag(sealed.substr(kHeaderBytes + plain.size()));
    HARBOR_CHECK(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()));
    if (FinishGcm(context)) return plain;
  }
  Fail(Fault::kRefused, "key {} does not open this data, which has been changed", KeyName(id_));
}

std::optional<KeyId> SealerOf(BytesView bytes) {
  if (bytes.size() < kSealBytes || bytes[0] != kSealMarker) return std::nullopt;
  KeyId id{};
  std::memcpy(&id, &bytes[1], sizeof id);
  return id;
}

void OffsetCipher::Apply(uint64_t offset, std::span<char> bytes) const {
  thread_local const CipherContext kContext = NewCipherContext(EVP_aes_256_ctr());
  std::array<unsigned char, kAesBlockBytes> counter{};
  const uint64_t block = __builtin_bswap64(offset / kAesBlockBytes);
  std::memcpy(&counter[kAesBlockBytes - sizeof block], &block, sizeof block);
  HARBOR_CHECK(
      EVP_CipherInit_ex2(kContext.get(), nullptr, secret_.data(), counter.data(), 1, nullptr));
  std::array<char, kAesBlockBytes> skipped{};
  Update(kContext.get(), {skipped.data(), offset % kAesBlockBytes}, skipped.data());
  Update(kContext.get(), {bytes.data(), bytes.size()}, bytes.data());
}

}  // namespace harbor
