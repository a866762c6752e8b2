#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "core/cipher/data_keys.h"

namespace harbor {

// The data keys that one process holds, and the one with which it writes. Thread-safe.
//
// 1. The key that it writes with never goes back. So no stripe of an extent has an earlier key than
//    the first, and a process that has encrypted never writes in plain again.
// 2. A key that it lacks is kRefused, which no caller takes for damage.
// 3. It forgets a key only once the ring names it as retired.
class Keyring {
 public:
  // Reads the ring as it is now. It may block, and throw.
  using Source = std::function<DataKeys()>;
  using Salts = std::function<Bytes()>;

  // A table that is being written. Its key counts as in use for as long as this is held.
  struct NewTable {
    TableKey key;
    OffsetCipher cipher;
  };

  // It has no key until the first Reload.
  explicit Keyring(Source source = {}, Salts salts = RandomSalt)
      : source_(std::move(source)), salts_(std::move(salts)) {}

  // Blocks, and throws, as the source does. Yields the ids of the live keys that it found.
  std::vector<KeyId> Reload();
  std::optional<CipherKey> Newest() const;
  // Empty unless it holds that very key.
  std::optional<CipherKey> Find(KeyId id) const;

  // Writes with this key from now on, unless it has a later one in use. A restored etcd may name
  // a retired key, for which the next live one stands.
  void Use(KeyId id);
  // 0 while it writes in plain.
  KeyId in_use() const;
  // Also of tables that are being written.
  KeyId OldestInUse() const;
  // Throws kRefused unless it holds that key, or one that stands for it. It always has 0.
  void Require(KeyId id) const;
  bool HasRetired(KeyId id) const;

  // As they are, while no key is in use.
  Bytes Seal(Bytes plain) const;
  Bytes Open(BytesView sealed) const;
  // Null while no key is in use.
  std::shared_ptr<const NewTable> BeginTable();
  OffsetCipher CipherOf(const TableKey& table) const;

 private:
  // These need the mutex.
  KeyId StandIn(KeyId id) const;
  const CipherKey& Get(KeyId id) const;

  const Source source_;
  const Salts salts_;
  mutable std::mutex mutex_;
  DataKeys keys_;
  KeyId wanted_{};
  std::vector<std::weak_ptr<const NewTable>> tables_;
};

}  // namespace harbor
