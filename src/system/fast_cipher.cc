#include "system/fast_cipher.h"

#ifdef HARBOR_HAS_IPSEC_MB

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "base/error.h"

namespace harbor {
namespace {

constexpr const char* kName = "AES-128-GCM";
constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;

// Only its table of routines is used, so threads may share it.
IMB_MGR* routines = nullptr;

// One direction of a connection. A message is a nonce, a header, text in any number of pieces, and
// an end. A call that is out of that order fails.
class Cipher {
 public:
  Cipher() = default;
  Cipher(const Cipher&) = delete;
  ~Cipher() {
    OPENSSL_cleanse(&key_, sizeof key_);
    OPENSSL_cleanse(&message_, sizeof message_);
  }

  // The key and the nonce may each be null, to leave them as they are.
  bool Start(bool encrypts, const uint8_t* key, size_t key_bytes, const uint8_t* nonce,
             size_t nonce_bytes) {
    encrypts_ = encrypts;
    has_tag_ = false;
    if (stage_ == Stage::kText) stage_ = Stage::kNeedsNonce;
    if (key != nullptr) {
      if (key_bytes != kKeyBytes) return false;
      IMB_AES128_GCM_PRE(routines, key, &key_);
      has_key_ = true;
    }
    if (nonce != nullptr) {
      if (nonce_bytes != kNonceBytes) return false;
      std::copy_n(nonce, kNonceBytes, nonce_.begin());
      stage_ = Stage::kNeedsHeader;
    }
    return true;
  }

  bool AddHeader(const uint8_t* header, size_t size) {
    if (!has_key_ || stage_ != Stage::kNeedsHeader) return false;
    IMB_AES128_GCM_INIT(routines, &key_, &message_, nonce_.data(), header, size);
    stage_ = Stage::kText;
    return true;
  }

  bool AddText(uint8_t* out, const uint8_t* in, size_t size) {
    if (stage_ != Stage::kText) return false;
    if (encrypts_) {
      IMB_AES128_GCM_ENC_UPDATE(routines, &key_, &message_, out, in, size);
    } else {
      IMB_AES128_GCM_DEC_UPDATE(routines, &key_, &message_, out, in, size);
    }
    return true;
  }

  // When decrypting, returns whether the message is authentic.
  bool End() {
    if (std::exchange(stage_, Stage::kNeedsNonce) != Stage::kText) return false;
    if (encrypts_) {
      IMB_AES128_GCM_ENC_FINALIZE(routines, &key_, &message_, tag_.data(), kTagBytes);
      has_tag_ = true;
      return true;
    }
    std::array<uint8_t, kTagBytes> computed{};
    IMB_AES128_GCM_DEC_FINALIZE(routines, &key_, &message_, computed.data(), kTagBytes);
    return std::exchange(has_tag_, false) &&
           CRYPTO_memcmp(computed.data(), tag_.data(), kTagBytes) == 0;
  }

  bool Get(OSSL_PARAM& parameter) const {
    const std::string_view name = parameter.key;
    if (name == OSSL_CIPHER_PARAM_IVLEN) return OSSL_PARAM_set_size_t(&parameter, kNonceBytes);
    if (name == OSSL_CIPHER_PARAM_KEYLEN) return OSSL_PARAM_set_size_t(&parameter, kKeyBytes);
    if (name == OSSL_CIPHER_PARAM_AEAD_TAGLEN) return OSSL_PARAM_set_size_t(&parameter, kTagBytes);
    return name == OSSL_CIPHER_PARAM_AEAD_TAG && encrypts_ && has_tag_ &&
           OSSL_PARAM_set_octet_string(&parameter, tag_.data(), kTagBytes);
  }

  bool Set(const OSSL_PARAM& parameter) {
    const std::string_view name = parameter.key;
    if (name == OSSL_CIPHER_PARAM_AEAD_IVLEN) {
      size_t size = 0;
      return OSSL_PARAM_get_size_t(&parameter, &size) && size == kNonceBytes;
    }
    if (name != OSSL_CIPHER_PARAM_AEAD_TAG || encrypts_) return false;
    if (parameter.data == nullptr || parameter.data_size != kTagBytes) return false;
    std::copy_n(static_cast<const uint8_t*>(parameter.data), kTagBytes, tag_.begin());
    has_tag_ = true;
    return true;
  }

 private:
  enum class Stage { kNeedsNonce, kNeedsHeader, kText };

  alignas(64) gcm_key_data key_{};
  gcm_context_data message_{};
  std::array<uint8_t, kNonceBytes> nonce_{};
  std::array<uint8_t, kTagBytes> tag_{};
  Stage stage_ = Stage::kNeedsNonce;
  bool encrypts_ = false;
  bool has_key_ = false;
  bool has_tag_ = false;
};

// What follows are the entry points of provider-cipher(7).

Cipher& CipherAt(void* cipher) { return *static_cast<Cipher*>(cipher); }

void* NewCipher(void* /*provider*/) { return new Cipher; }

void FreeCipher(void* cipher) { delete static_cast<Cipher*>(cipher); }

int GetParameters(void* cipher, OSSL_PARAM* parameters) {
  for (; parameters != nullptr && parameters->key != nullptr; ++parameters) {
    if (!CipherAt(cipher).Get(*parameters)) return 0;
  }
  return 1;
}

int SetParameters(void* cipher, const OSSL_PARAM* parameters) {
  for (; parameters != nullptr && parameters->key != nullptr; ++parameters) {
    if (!CipherAt(cipher).Set(*parameters)) return 0;
  }
  return 1;
}

template <bool kEncrypts>
int Start(void* cipher, const uint8_t* key, size_t key_bytes, const uint8_t* nonce,
          size_t nonce_bytes, const OSSL_PARAM* parameters) {
  return CipherAt(cipher).Start(kEncrypts, key, key_bytes, nonce, nonce_bytes) &&
         SetParameters(cipher, parameters);
}

int Update(void* cipher, uint8_t* out, size_t* written, size_t room, const uint8_t* in,
           size_t size) {
  *written = size;
  if (out == nullptr) return CipherAt(cipher).AddHeader(in, size);
  return size <= room && CipherAt(cipher).AddText(out, in, size);
}

int End(void* cipher, uint8_t* /*out*/, size_t* written, size_t /*room*/) {
  *written = 0;
  return CipherAt(cipher).End();
}

int Describe(OSSL_PARAM* parameters) {
  const auto set = [parameters](const char* name, size_t value) {
    OSSL_PARAM* asked = OSSL_PARAM_locate(parameters, name);
    return asked == nullptr || OSSL_PARAM_set_size_t(asked, value);
  };
  return set(OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE) && set(OSSL_CIPHER_PARAM_AEAD, 1) &&
         set(OSSL_CIPHER_PARAM_CUSTOM_IV, 1) && set(OSSL_CIPHER_PARAM_BLOCK_SIZE, 1) &&
         set(OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes) && set(OSSL_CIPHER_PARAM_IVLEN, kNonceBytes);
}

OSSL_DISPATCH Entry(int number, auto* function) {
  return {number, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* ListAlgorithms(void* /*provider*/, int operation, int* no_cache) {
  static const std::array kFunctions = {Entry(OSSL_FUNC_CIPHER_NEWCTX, NewCipher),
                                        Entry(OSSL_FUNC_CIPHER_FREECTX, FreeCipher),
                                        Entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, Start<true>),
                                        Entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, Start<false>),
                                        Entry(OSSL_FUNC_CIPHER_UPDATE, Update),
                                        Entry(OSSL_FUNC_CIPHER_FINAL, End),
                                        Entry(OSSL_FUNC_CIPHER_GET_PARAMS, Describe),
                                        Entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, GetParameters),
                                        Entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, SetParameters),
                                        OSSL_DISPATCH{}};
  static const std::array kCiphers = {OSSL_ALGORITHM{kName, "provider=harbor", kFunctions.data()},
                                      OSSL_ALGORITHM{}};
  *no_cache = 0;
  return operation == OSSL_OP_CIPHER ? kCiphers.data() : nullptr;
}

int StartProvider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                  const OSSL_DISPATCH** functions, void** provider) {
  static const std::array kFunctions = {Entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, ListAlgorithms),
                                        OSSL_DISPATCH{}};
  *functions = kFunctions.data();
  *provider = nullptr;
  return 1;
}

// On other processors OpenSSL's own routines are as fast.
bool LoadProvider() {
  if ((imb_get_feature_flags() & IMB_CPUFLAGS_AVX512_T2) != IMB_CPUFLAGS_AVX512_T2) return false;
  routines = alloc_mb_mgr(0);
  HARBOR_CHECK(routines != nullptr);
  init_mb_mgr_avx512(routines);
  if ((routines->features & IMB_FEATURE_SELF_TEST_PASS) == 0) return false;
  // Whoever states no preference gets the first one that OpenSSL found, which must be its own.
  EVP_CIPHER_free(EVP_CIPHER_fetch(nullptr, kName, nullptr));
  return OSSL_PROVIDER_add_builtin(nullptr, "harbor", StartProvider) &&
         OSSL_PROVIDER_try_load(nullptr, "harbor", /*retain_fallbacks=*/1) != nullptr;
}

}  // namespace

const char* PreferFastCipher() {
  static const bool kLoaded = LoadProvider();
  return kLoaded ? "?provider=harbor" : kAvoidFastCipher;
}

}  // namespace harbor

#else

const char* harbor::PreferFastCipher() { return kAvoidFastCipher; }

#endif
