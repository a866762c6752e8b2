#include "log/collections/collection.h"

#include <algorithm>
#include <unordered_set>

namespace harbor {

std::vector<MemberKind> MemberKindsOf(KeyType type) {
  using enum MemberKind;
  if (type == KeyType::kHash) return {kField};
  if (type == KeyType::kList) return {kElement};
  if (type == KeyType::kSet) return {kSetMember, kPlaced};
  if (type == KeyType::kSortedSet) return {kScore, kOrder};
  HARBOR_CHECK(type == KeyType::kStream);
  return {kMessage, kGroup, kConsumer, kPending, kOwned};
}

std::mt19937_64& ThreadGenerator() {
  thread_local std::mt19937_64 generator(std::random_device{}());
  return generator;
}

// Without repeats this is Floyd's way, which needs one random number for each.
std::vector<uint64_t> DrawBelow(uint64_t limit, uint64_t count, bool may_repeat) {
  HARBOR_CHECK(count <= limit || (may_repeat && limit > 0));
  std::vector<uint64_t> drawn;
  std::unordered_set<uint64_t> taken;
  for (; count > 0; --count) {
    const uint64_t highest = limit - (may_repeat ? 1 : count);
    const uint64_t number = std::uniform_int_distribution<uint64_t>(0, highest)(ThreadGenerator());
    drawn.push_back(taken.contains(number) ? highest : number);
    if (!may_repeat) taken.insert(drawn.back());
  }
  std::ranges::sort(drawn);
  return drawn;
}

Collection::Collection(Transaction& data, BytesView key, Transaction::Key found, KeyType type)
    : size_(found.field_count),
      data_(data),
      key_(key),
      stored_(found.type != KeyType::kNone),
      started_(stored_),
      header_(std::move(found)) {
  HARBOR_CHECK(!stored_ || header_.type == type);
  header_.type = type;
}

std::optional<Bytes> Collection::Get(MemberKind member, BytesView name) const {
  return started_ ? data_.GetMember(key_, member, name) : std::nullopt;
}

void Collection::Scan(const MemberRange& range, ScanOrder order, const Visitor& visit) const {
  if (started_) data_.ScanMembers(key_, range, order, visit);
}

void Collection::RequireFound(uint64_t found, uint64_t expected) const {
  if (found == expected) return;
  Fail(Fault::kCorrupt, "a {} of {} members gave {} in place of {}", TypeName(header_.type), size_,
       found, expected);
}

void Collection::Start() {
  if (!std::exchange(started_, true)) data_.StartCollection(key_);
}

void Collection::Put(EffectKind kind, BytesView name, BytesView value) {
  Start();
  data_.ChangeMembers({kind, key_, name, value});
}

void Collection::EraseAll() {
  data_.ChangeMembers({EffectKind::kDeleteMembers, key_});
  size_ = 0;
}

void Collection::SaveHeader(Bytes summary) {
  if (size_ == 0 && header_.type != KeyType::kStream) {
    if (std::exchange(stored_, false)) data_.DeleteHeader(key_, header_);
    header_ = {.type = header_.type};
  } else if (!stored_ || size_ != header_.field_count || summary != header_.summary) {
    Start();
    stored_ = true;
    header_.field_count = size_;
    header_.summary = std::move(summary);
    data_.PutHeader(key_, header_);
  }
}

void MovedRows::Add(BytesView name, BytesView value) {
  bytes_ += name.size() + value.size();
  if (bytes_ > kMaxEntryBytes) {
    Fail(Fault::kInvalid, "the elements that this would write again are over the limit of {} MiB",
         kMaxEntryBytes / kMiB);
  }
  rows_.emplace_back(name, value);
}

// An entry can be applied without reads, so it must hold every member again.
void CopyCollection(Transaction& data, BytesView from, Transaction::Key header, BytesView to) {
  data.Delete(to);
  data.StartCollection(to);
  for (const MemberKind member : MemberKindsOf(header.type)) {
    MovedRows moved;
    data.ReadUncounted([&] {
      data.ScanMembers(from, {member}, ScanOrder::kAscending, [&](BytesView name, BytesView value) {
        moved.Add(name, value);
        return true;
      });
    });
    for (const auto& [name, value] : moved.rows()) {
      data.ChangeMembers({KindThatPuts(member), to, name, value});
    }
  }
  const Deadline deadline = std::exchange(header.deadline, {});
  data.PutHeader(to, header);
  if (!deadline.never()) data.SetExpiry(to, deadline);
}

}  // namespace harbor
