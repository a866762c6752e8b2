#include "core/cipher/keyring.h"

#include <algorithm>

namespace harbor {
namespace {

constexpr std::string_view kTablePurpose = "table";

}  // namespace

std::vector<KeyId> Keyring::Reload() {
  const DataKeys found = source_ ? source_() : DataKeys{};
  std::vector<KeyId> ids;
  const std::lock_guard lock(mutex_);
  for (const auto& [id, key] : found.live) {
    keys_.Add(key);
    ids.push_back(id);
  }
  for (const KeyId id : found.retired) {
    keys_.live.erase(id);
    keys_.retired.insert(id);
  }
  return ids;
}

std::optional<CipherKey> Keyring::Newest() const {
  const std::lock_guard lock(mutex_);
  if (keys_.live.empty()) return std::nullopt;
  return Get(keys_.newest());
}

std::optional<CipherKey> Keyring::Find(KeyId id) const {
  const std::lock_guard lock(mutex_);
  if (!keys_.live.contains(id)) return std::nullopt;
  return Get(id);
}

void Keyring::Use(KeyId id) {
  const std::lock_guard lock(mutex_);
  wanted_ = std::max(wanted_, id);
}

KeyId Keyring::in_use() const {
  const std::lock_guard lock(mutex_);
  return StandIn(wanted_);
}

KeyId Keyring::OldestInUse() const {
  const std::lock_guard lock(mutex_);
  KeyId oldest = StandIn(wanted_);
  for (const auto& table : tables_) {
    if (const auto held = table.lock()) oldest = std::min(oldest, held->key.id);
  }
  return oldest;
}

void Keyring::Require(KeyId id) const {
  const std::lock_guard lock(mutex_);
  if (id != KeyId{}) Get(StandIn(id));
}

bool Keyring::HasRetired(KeyId id) const {
  const std::lock_guard lock(mutex_);
  return keys_.retired.contains(id);
}

Bytes Keyring::Seal(Bytes plain) const {
  std::unique_lock lock(mutex_);
  if (wanted_ == KeyId{}) return plain;
  const CipherKey key = Get(StandIn(wanted_));
  lock.unlock();
  return key.Seal(plain, salts_());
}

Bytes Keyring::Open(BytesView sealed) const {
  std::unique_lock lock(mutex_);
  const CipherKey key = Get(SealerOf(sealed).value());
  lock.unlock();
  return key.Open(sealed);
}

std::shared_ptr<const Keyring::NewTable> Keyring::BeginTable() {
  const std::lock_guard lock(mutex_);
  if (wanted_ == KeyId{}) return nullptr;
  const CipherKey& key = Get(StandIn(wanted_));
  const Bytes salt = salts_();
  auto table = std::make_shared<const NewTable>(
      NewTable{{key.id(), salt}, OffsetCipher(key, kTablePurpose, salt)});
  std::erase_if(tables_, [](const auto& other) { return other.expired(); });
  tables_.push_back(table);
  return table;
}

OffsetCipher Keyring::CipherOf(const TableKey& table) const {
  std::unique_lock lock(mutex_);
  const CipherKey key = Get(table.id);
  lock.unlock();
  return {key, kTablePurpose, table.salt};
}

KeyId Keyring::StandIn(KeyId id) const {
  const auto next = keys_.live.upper_bound(id);
  return keys_.retired.contains(id) && next != keys_.live.end() ? next->first : id;
}

const CipherKey& Keyring::Get(KeyId id) const {
  if (const auto found = keys_.live.find(id); found != keys_.live.end()) return found->second;
  if (keys_.retired.contains(id)) {
    Fail(Fault::kRefused, "this data is encrypted with key {}, which has been retired",
         KeyName(id));
  }
  Fail(Fault::kRefused, "the cluster's data is encrypted with key {}, and {}", KeyName(id),
       keys_.live.empty() ? "the cluster's file here has no [keys]"
                          : "the ring here lacks it; copy the latest ring to this machine");
}

}  // namespace harbor
