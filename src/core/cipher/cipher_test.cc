#include <gtest/gtest.h>

#include "core/base/base64.h"
#include "core/cipher/keyring.h"

namespace harbor {
namespace {

const std::string kHex = "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f";

template <class Work>
std::optional<Fault> FaultOfWork(Work work) {
  try {
    work();
  } catch (const Error& error) {
    return error.fault();
  }
  return std::nullopt;
}

// The expected bytes were made by Python's `cryptography`, from the description in formats.md.
TEST(Cipher, StoresWhatTheManualDescribes) {
  const CipherKey key = CipherKey::FromText(kHex, "a test", 3);
  EXPECT_EQ(KeyName(key.id()), "3-8861ddc3e561");
  EXPECT_EQ(ToBase64(key.Seal("4111 1111", "0123456789abcdef")),
            "5WHlw91hiAMAMDEyMzQ1Njc4OWFiY2RlZqzCLnDeyqJMYoLGkEcyi+7bPs9DifNmfIE=");
  Bytes bytes = "4111 1111";
  OffsetCipher(key, "table", "0123456789abcdef").Apply((uint64_t{1} << 40) + 13, bytes);
  EXPECT_EQ(ToBase64(bytes), "3Sh+IpgAQSfM");
}

TEST(Cipher, OpensOnlyWhatItSealed) {
  const CipherKey key = CipherKey::Generate(1);
  for (const Bytes& plain : {Bytes(), Bytes("x"), Bytes(100'000, 'y')}) {
    EXPECT_EQ(key.Open(key.Seal(plain)), plain);
    EXPECT_NE(key.Seal(plain), key.Seal(plain));
  }
  const Bytes sealed = key.Seal("a card's number");
  EXPECT_EQ(FaultOfWork([&] { CipherKey::Generate(1).Open(sealed); }), Fault::kRefused);
  for (size_t i = 0; i < sealed.size(); ++i) {
    Bytes changed = sealed;
    changed[i] ^= 1;
    EXPECT_EQ(FaultOfWork([&] { key.Open(changed); }), Fault::kRefused) << i;
    EXPECT_EQ(FaultOfWork([&] { key.Open(sealed.substr(0, i)); }), Fault::kRefused) << i;
  }
}

TEST(Cipher, ReadsAnyRangeOfAFile) {
  const OffsetCipher cipher(CipherKey::Generate(), "table", RandomSalt());
  const Bytes plain(100, 'p');
  Bytes stored = plain;
  cipher.Apply(0, stored);
  EXPECT_EQ(stored.find("pppp"), Bytes::npos);
  for (size_t offset = 0; offset <= plain.size(); ++offset) {
    for (size_t size = 0; offset + size <= plain.size(); ++size) {
      Bytes part = stored.substr(offset, size);
      cipher.Apply(offset, part);
      ASSERT_EQ(part, plain.substr(offset, size));
    }
  }
}

TEST(Cipher, TakesAKeyInHexOrBase64AndNothingElse) {
  const KeyId id = CipherKey::FromText(kHex, "a test").id();
  EXPECT_EQ(CipherKey::FromText(" " + kHex + "\r\n", "a test").id(), id);
  EXPECT_EQ(CipherKey::FromText("AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8=\n", "a test").id(),
            id);
  for (const std::string& text :
       {std::string(), std::string("\n"), kHex.substr(2), kHex + "00", "zz" + kHex.substr(2)}) {
    EXPECT_EQ(FaultOfWork([&] { CipherKey::FromText(text, "a test"); }), Fault::kInvalid) << text;
  }
}

TEST(Ring, OpensOnlyWithItsMasterKey) {
  DataKeys keys;
  const KeyId first = keys.AddNew();
  const KeyId second = keys.AddNew();
  keys.Retire(first);
  const CipherKey master = CipherKey::Generate();
  std::string text = WrapRing(keys, {&master, 1});
  const DataKeys read = UnwrapRing(text, master, "a ring");
  EXPECT_EQ(read.live.at(second).ToText(), keys.live.at(second).ToText());
  EXPECT_EQ(read.retired, std::set{first});
  EXPECT_EQ(FaultOfWork([&] { UnwrapRing(text, CipherKey::Generate(), "a ring"); }),
            Fault::kRefused);
  text[text.size() / 2] = text[text.size() / 2] == 'A' ? 'B' : 'A';
  EXPECT_EQ(FaultOfWork([&] { UnwrapRing(text, master, "a ring"); }), Fault::kRefused);
}

class KeyringTest : public testing::Test {
 protected:
  KeyringTest() { ring_.Reload(); }

  DataKeys file_;
  const KeyId first_ = file_.AddNew();
  const KeyId second_ = file_.AddNew();
  Keyring ring_{[this] { return file_; }};
};

TEST_F(KeyringTest, NeverGoesBackToAnEarlierKeyOrToPlain) {
  EXPECT_EQ(ring_.Seal("plain"), "plain");
  ring_.Use(second_);
  ring_.Use(first_);
  ring_.Use(KeyId{});
  EXPECT_EQ(SealerOf(ring_.Seal("plain")), second_);
}

TEST_F(KeyringTest, RefusesToWriteWithoutTheKeyInUse) {
  const KeyId third = file_.AddNew();
  ring_.Use(third);
  EXPECT_EQ(FaultOfWork([&] { ring_.Seal("plain"); }), Fault::kRefused);
  EXPECT_EQ(FaultOfWork([&] { ring_.BeginTable(); }), Fault::kRefused);
  ring_.Reload();
  EXPECT_EQ(SealerOf(ring_.Seal("plain")), third);
}

TEST_F(KeyringTest, CountsAnUnfinishedTableAsAUse) {
  ring_.Use(first_);
  auto table = ring_.BeginTable();
  ring_.Use(second_);
  EXPECT_EQ(ring_.OldestInUse(), first_);
  table.reset();
  EXPECT_EQ(ring_.OldestInUse(), second_);
}

TEST_F(KeyringTest, ForgetsOnlyAKeyThatWasRetired) {
  ring_.Use(first_);
  const Bytes sealed = ring_.Seal("plain");
  const DataKeys whole = std::exchange(file_, {});
  ring_.Reload();
  EXPECT_EQ(ring_.Open(sealed), "plain");
  file_ = whole;
  file_.Retire(first_);
  ring_.Reload();
  EXPECT_EQ(FaultOfWork([&] { ring_.Open(sealed); }), Fault::kRefused);
  EXPECT_EQ(ring_.in_use(), second_);
}

}  // namespace
}  // namespace harbor
