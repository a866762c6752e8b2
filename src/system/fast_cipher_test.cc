#include "system/fast_cipher.h"

#include <gtest/gtest.h>
#include <openssl/provider.h>

#include <algorithm>
#include <optional>
#include <random>

#include "system/openssl.h"

namespace harbor {
namespace {

using Octets = std::vector<uint8_t>;
using CipherPtr = std::unique_ptr<EVP_CIPHER, CallFree<EVP_CIPHER_free>>;

CipherPtr Fetch(const char* properties) {
  return CipherPtr(EVP_CIPHER_fetch(nullptr, "AES-128-GCM", properties));
}

std::string ProviderOf(const char* properties) {
  return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(Fetch(properties).get()));
}

struct Record {
  Octets nonce;
  Octets header;
  Octets text;
  Octets tag;
  bool operator==(const Record&) const = default;
};

// Makes the calls that TLS 1.3 does, for one record after another under one key.
class Direction {
 public:
  Direction(const char* properties, const Octets& key, bool encrypts) : encrypts_(encrypts) {
    EXPECT_TRUE(EVP_CipherInit_ex(context_.get(), Fetch(properties).get(), nullptr, key.data(),
                                  nullptr, encrypts));
  }

  // An empty nonce or tag is not set.
  std::optional<Record> Run(Record record) {
    EVP_CIPHER_CTX* context = context_.get();
    const auto size = [](const Octets& octets) { return static_cast<int>(octets.size()); };
    const uint8_t* nonce = record.nonce.empty() ? nullptr : record.nonce.data();
    uint8_t* text = record.text.data();
    int written = 0;
    bool ok = EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce, encrypts_) > 0;
    if (!encrypts_ && !record.tag.empty()) {
      ok = ok && EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, size(record.tag),
                                     record.tag.data()) > 0;
    }
    ok = ok &&
         EVP_CipherUpdate(context, nullptr, &written, record.header.data(), size(record.header)) &&
         EVP_CipherUpdate(context, text, &written, text, size(record.text)) &&
         EVP_CipherFinal_ex(context, text + written, &written);
    if (encrypts_) {
      record.tag.resize(16);
      ok = ok && EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, record.tag.data()) > 0;
    }
    return ok ? std::optional(std::move(record)) : std::nullopt;
  }

 private:
  std::unique_ptr<EVP_CIPHER_CTX, CallFree<EVP_CIPHER_CTX_free>> context_{EVP_CIPHER_CTX_new()};
  bool encrypts_;
};

class FastCipher : public testing::Test {
 protected:
  void SetUp() override {
    if (ProviderOf(PreferFastCipher()) != "harbor") GTEST_SKIP() << "not on this processor";
  }

  Octets Noise(size_t size) {
    Octets octets(size);
    std::ranges::generate(octets, [this] { return static_cast<uint8_t>(random_()); });
    return octets;
  }
  Record NewRecord(size_t size) { return {Noise(12), Noise(5), Noise(size)}; }

  std::mt19937 random_{1};
  const Octets key_ = Noise(16);
  Direction sender_{PreferFastCipher(), key_, true};
  Direction receiver_{PreferFastCipher(), key_, false};
};

TEST_F(FastCipher, IsUsedOnlyWhereItIsAskedFor) {
  EXPECT_EQ(ProviderOf(nullptr), "default");
  EXPECT_EQ(ProviderOf(kAvoidFastCipher), "default");
}

TEST_F(FastCipher, AgreesWithOpenSslAtEveryLengthOfARecord) {
  Direction reference(kAvoidFastCipher, key_, true);
  const Octets noise = Noise(SSL3_RT_MAX_PLAIN_LENGTH + 256);
  for (ptrdiff_t size = 1; size <= std::ssize(noise); ++size) {
    Record plain = NewRecord(0);
    plain.text.assign(noise.begin(), noise.begin() + size);
    const Record sealed = reference.Run(plain).value_or(Record());
    ASSERT_EQ(sender_.Run(plain), sealed) << size;
    ASSERT_EQ(receiver_.Run(sealed).value_or(Record()).text, plain.text) << size;
  }
}

TEST_F(FastCipher, RefusesARecordWithAnyBitChanged) {
  const Record sealed = sender_.Run(NewRecord(1000)).value_or(Record());
  for (const auto field : {&Record::nonce, &Record::header, &Record::text, &Record::tag}) {
    for (size_t bit = 0; bit < 8 * (sealed.*field).size(); ++bit) {
      Record changed = sealed;
      (changed.*field)[bit / 8] ^= 1 << (bit % 8);
      ASSERT_FALSE(receiver_.Run(changed));
    }
  }
  EXPECT_TRUE(receiver_.Run(sealed));
}

TEST_F(FastCipher, RefusesATagThatIsShortOrLeftFromTheLastRecord) {
  Record sealed = sender_.Run(NewRecord(100)).value_or(Record());
  EXPECT_TRUE(receiver_.Run(sealed));
  for (const size_t size : {8, 0}) {
    sealed.tag.resize(size);
    EXPECT_FALSE(receiver_.Run(sealed));
  }
}

TEST_F(FastCipher, NeedsANewNonceForEachRecord) {
  Record plain = NewRecord(100);
  EXPECT_TRUE(sender_.Run(plain));
  plain.nonce.clear();
  EXPECT_FALSE(sender_.Run(plain));
}

}  // namespace
}  // namespace harbor
