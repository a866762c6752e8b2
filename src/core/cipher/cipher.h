#pragma once

// AES-256 through OpenSSL. No key encrypts anything itself: each use derives a key of its own from
// a salt, with HKDF-Expand and SHA-256. So there is no nonce to keep, and no limit on a key's uses.

#include <array>
#include <optional>
#include <span>

#include "core/cipher/key_id.h"

namespace harbor {

constexpr size_t kSaltBytes = 16;
// What Seal adds: a marker, the key's id, the salt and a tag.
constexpr size_t kSealBytes = 1 + sizeof(KeyId) + kSaltBytes + 16;

Bytes RandomSalt();

// It is wiped from memory when it is destroyed.
class SecretBytes : public std::array<unsigned char, 32> {
 public:
  ~SecretBytes();
};

class CipherKey {
 public:
  // `number` is its place in a ring, or 0.
  CipherKey(const SecretBytes& secret, uint64_t number);
  static CipherKey Generate(uint64_t number = 0);
  // From 64 hex digits or 44 characters of base64, with any white space around them. Throws
  // kInvalid, naming `source` and none of the text.
  static CipherKey FromText(std::string_view text, std::string_view source, uint64_t number = 0);

  KeyId id() const { return id_; }
  std::string ToText() const;

  // AES-256-GCM. The salt must never be used again.
  Bytes Seal(BytesView plain, BytesView salt = RandomSalt()) const;
  // Throws kRefused if this key did not seal exactly these bytes.
  Bytes Open(BytesView sealed) const;

 private:
  friend class OffsetCipher;
  SecretBytes Derive(std::string_view purpose, BytesView salt) const;

  SecretBytes secret_;
  KeyId id_{};
};

// The key that sealed these bytes, or nothing if they are not sealed. No stored record begins as
// sealed bytes do.
std::optional<KeyId> SealerOf(BytesView bytes);

// AES-256-CTR, for a file that is read at any offset. It keeps sizes, and detects no change.
class OffsetCipher {
 public:
  // One purpose and salt must always stand for the same contents.
  OffsetCipher(const CipherKey& key, std::string_view purpose, BytesView salt)
      : secret_(key.Derive(purpose, salt)) {}

  // Encrypts or decrypts, in place, the bytes at that offset of the file. Thread-safe.
  void Apply(uint64_t offset, std::span<char> bytes) const;

 private:
  SecretBytes secret_;
};

}  // namespace harbor
