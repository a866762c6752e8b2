#include "cli/backup/encrypted_store.h"

#include "cli/backup/manifest.h"
#include "cli/objects/sha256.h"
#include "core/runtime/future.h"

namespace harbor {
namespace {

// It has an empty object with the name of the archive key.
const std::string kKeyFolder = "keys";

Task<Bytes> ApplyKey(const CipherKey& key, const std::string& name, uint64_t offset, Bytes bytes) {
  return Blocking(
      [cipher = OffsetCipher(key, "backup", name), offset, bytes = std::move(bytes)]() mutable {
        cipher.Apply(offset, bytes);
        return std::move(bytes);
      });
}

class EncryptedStore final : public ObjectStore {
 public:
  EncryptedStore(std::unique_ptr<ObjectStore> store, const CipherKey& key)
      : store_(std::move(store)), key_(key) {}

  std::string url() const override { return store_->url(); }
  std::string place() const override { return store_->place(); }

  Task<> Put(std::string name, Bytes contents) override {
    contents = co_await ApplyKey(key_, name, 0, std::move(contents));
    co_await store_->Put(std::move(name), std::move(contents));
  }
  Task<> PutEvenIfFull(std::string name, Bytes contents) override {
    contents = co_await ApplyKey(key_, name, 0, std::move(contents));
    co_await store_->PutEvenIfFull(std::move(name), std::move(contents));
  }
  Task<Bytes> Get(std::string name, std::optional<ObjectRange> range) override {
    Bytes stored = co_await store_->Get(name, range);
    co_return co_await ApplyKey(key_, name, range ? range->offset : 0, std::move(stored));
  }

  Task<Sizes> List(std::string folder) override { return store_->List(std::move(folder)); }
  Task<std::set<std::string>> ListDeleted(std::string folder) override {
    return store_->ListDeleted(std::move(folder));
  }
  Task<> Delete(std::string name) override { return store_->Delete(std::move(name)); }

 private:
  const std::unique_ptr<ObjectStore> store_;
  const CipherKey key_;
};

std::string MarkerOf(const CipherKey& key) { return kKeyFolder + "/" + KeyName(key.id()); }

// Yields whether the store is marked as encrypted, and throws kRefused if it is with another key.
bool IsMarked(const ObjectStore& store, const ObjectStore::Sizes& markers,
              const std::optional<CipherKey>& key) {
  for (const auto& [name, size] : markers) {
    if (key && name == MarkerOf(*key)) continue;
    Fail(Fault::kRefused, "{} is encrypted with the archive key {}{}", store.url(),
         name.substr(kKeyFolder.size() + 1),
         key ? fmt::format(", and not with {}", KeyName(key->id()))
             : "; name it with --archive-key-file or --archive-key-command");
  }
  return !markers.empty();
}

bool PassesChecksum(BytesView record) {
  const size_t body = record.size() - std::min(record.size(), kSha256Bytes);
  return Sha256(record.substr(0, body)) == record.substr(body);
}

enum class Unmarked : uint8_t { kEmpty, kPlain, kEncrypted };

// A store may lose its marker like any other object, and must not look damaged for that.
Task<Unmarked> TryKeyOnManifest(ObjectStore& store, const CipherKey& key) {
  const ObjectStore::Sizes manifests = co_await store.List(kManifestFolder);
  for (const auto& [name, size] : manifests) {
    if (size == 0) continue;
    Result<Bytes> stored = co_await Try(store.Get(name, std::nullopt));
    if (stored.Is(Fault::kNotFound)) continue;
    if (PassesChecksum(*stored)) co_return Unmarked::kPlain;
    if (PassesChecksum(co_await ApplyKey(key, name, 0, std::move(*stored))))
      co_return Unmarked::kEncrypted;
  }
  co_return manifests.empty() ? Unmarked::kEmpty : Unmarked::kPlain;
}

}  // namespace

Task<std::unique_ptr<ObjectStore>> OpenBackup(std::unique_ptr<ObjectStore> store,
                                              ArchiveKeySource key) {
  const ObjectStore::Sizes markers = co_await store->List(kKeyFolder);
  Result<std::optional<CipherKey>> read = co_await Try(Blocking(std::move(key)));
  // A backup that is not encrypted needs no key service.
  if (markers.empty() && !read.ok()) co_return store;
  const std::optional<CipherKey> own = *read;
  const bool is_marked = IsMarked(*store, markers, own);
  if (!own) co_return store;
  if (!is_marked && co_await TryKeyOnManifest(*store, *own) != Unmarked::kEncrypted)
    co_return store;
  co_return std::make_unique<EncryptedStore>(std::move(store), *own);
}

Task<std::unique_ptr<ObjectStore>> OpenBackupToWrite(std::unique_ptr<ObjectStore> store,
                                                     std::optional<CipherKey> key) {
  const bool is_marked = IsMarked(*store, co_await store->List(kKeyFolder), key);
  if (!key) co_return store;
  if (!is_marked) {
    if (co_await TryKeyOnManifest(*store, *key) == Unmarked::kPlain) {
      Fail(Fault::kRefused,
           "{} has a backup that is not encrypted; back up to a new place, or add --plain",
           store->url());
    }
    co_await store->Put(MarkerOf(*key), "");
    // Of two agents that begin with different keys, at least one sees the other's.
    IsMarked(*store, co_await store->List(kKeyFolder), key);
  }
  co_return std::make_unique<EncryptedStore>(std::move(store), *key);
}

}  // namespace harbor
