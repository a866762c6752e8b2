#include "log/collections/key_parts.h"

#include <algorithm>

#include "log/collections/consumer_group.h"
#include "log/collections/list.h"
#include "log/collections/member_set.h"
#include "log/collections/sorted_set.h"
#include "log/state/stamps.h"

namespace harbor {
namespace {

using enum MemberKind;

// The year 9999. Later times of consumers and deliveries could overflow.
constexpr WallMs kLatestSeenMs = 253'402'300'800'000;

// A queue's deleted rows lie before this.
Bytes FirstName(const Transaction::Key& header, MemberKind kind) {
  if (kind == kElement) return EncodePlace(ListBounds::Decode(header.summary).head);
  if (kind == kMessage) return StreamSummary::Decode(header.summary).first.Encode();
  return {};
}

KeyItem ItemOf(MemberKind kind, BytesView name, BytesView value, const LogTime& time) {
  KeyItem item{kind, Bytes(kind == kElement ? "" : name)};
  if (kind == kGroup) {
    const GroupState group = GroupState::Decode(value);
    item.value = GroupState{group.last_delivered, group.read}.Encode();
  } else if (kind == kConsumer) {
    item.value = ConsumerState{DateOfStamp(ConsumerState::Decode(value).seen_ms, time)}.Encode();
  } else if (kind == kPending) {
    Delivery delivery = Delivery::Decode(value);
    delivery.at_ms = DateOfStamp(delivery.at_ms, time);
    item.value = delivery.Encode();
  } else if (kind != kSetMember) {
    item.value = value;
  }
  return item;
}

void Require(bool holds, std::string_view or_else) {
  if (!holds) Fail(Fault::kInvalid, "{}", or_else);
}

void RequireSize(BytesView bytes, size_t most, std::string_view what) {
  if (bytes.size() <= most) return;
  Fail(Fault::kInvalid, "{} of {} bytes is over the limit of {}", what, bytes.size(), most);
}

void RequireItem(const KeyItem& item, MemberKind kind, size_t most_name_bytes) {
  Require(item.kind == kind, "an item is not of its key's type");
  RequireSize(item.name, most_name_bytes, "a field or member");
  RequireSize(item.value, kMaxValueBytes, "a value");
}

void AddFields(Transaction& data, const KeyPart& part) {
  for (const KeyItem& item : part.items) {
    RequireItem(item, kField, kMaxKeyBytes);
    Require(!data.SetField(part.key, item.name, item.value), "a field comes twice");
  }
}

void AddItem(List& list, const KeyItem& item) {
  RequireItem(item, kElement, 0);
  list.Push(List::kTail, item.value);
}

void AddItem(MemberSet& set, const KeyItem& item) {
  RequireItem(item, kSetMember, kMaxMemberBytes);
  Require(set.Add(item.name), "a member comes twice");
}

void AddItem(SortedSet& set, const KeyItem& item) {
  RequireItem(item, kScore, kMaxMemberBytes);
  Require(!set.ScoreOf(item.name), "a member comes twice");
  set.Set(item.name, std::nullopt, DecodeScore(item.value));
}

template <class Type>
void AddItems(Transaction& data, const KeyPart& part, Transaction::Key found) {
  Type collection(data, part.key, std::move(found));
  for (const KeyItem& item : part.items) {
    AddItem(collection, item);
  }
  collection.Save();
}

class StreamBuilder {
 public:
  StreamBuilder(Transaction& data, BytesView key, Transaction::Key found)
      : time_(data.time()), stream_(data, key, std::move(found)) {}

  void Store(const KeyPart& part) {
    for (const KeyItem& item : part.items) {
      item.is_element() ? AddMessage(item) : AddToGroup(item);
    }
    if (group_) group_->Save();
    if (part.last) SetSummary(StreamSummary::Decode(part.value));
    stream_.Save();
  }

 private:
  void AddMessage(const KeyItem& item) {
    RequireItem(item, kMessage, sizeof(MessageId));
    const MessageId id = MessageId::Decode(item.name);
    Require(id > stream_.state().last, "a stream's ids do not rise");
    const std::vector<BytesView> words = DecodeMessage(item.value);
    Require(!words.empty() && words.size() % 2 == 0, "a message is not pairs of field and value");
    stream_.Add(id, words);
  }

  void AddToGroup(const KeyItem& item) {
    BytesView name = item.name;
    if (item.kind == kGroup) {
      RequireSize(name, kMaxGroupNameBytes, "a group's name");
      const GroupState state = GroupState::Decode(item.value);
      return Open(name, /*may_be_new=*/true).SetPlace(state.last_delivered, state.read);
    }
    ConsumerGroup& group = Open(TakeGroup(name), /*may_be_new=*/false);
    if (item.kind == kConsumer) {
      RequireSize(name, kMaxGroupNameBytes, "a consumer's name");
      return group.NoteSeen(name, InLogTime(ConsumerState::Decode(item.value).seen_ms));
    }
    const MessageId id = MessageId::Decode(name);
    Delivery delivery = Delivery::Decode(item.value);
    RequireSize(delivery.consumer, kMaxGroupNameBytes, "a consumer's name");
    Require(group.HasConsumer(delivery.consumer), "a pending message has no consumer");
    delivery.at_ms = InLogTime(delivery.at_ms);
    group.SetPending(id, group.FindPending(id), delivery);
  }

  ConsumerGroup& Open(BytesView name, bool may_be_new) {
    if (group_ && group_->name() == name) return *group_;
    if (group_) group_->Save();
    group_ = ConsumerGroup::Find(stream_, name);
    Require(group_ || may_be_new, "a consumer or a pending message has no group");
    return group_ ? *group_ : group_.emplace(stream_, name);
  }

  void SetSummary(const StreamSummary& summary) {
    Require(summary.last >= stream_.state().last && summary.added >= stream_.size(),
            "a stream's last id or count does not fit its messages");
    // Redis 7.0 lets XSETID go below an id that was deleted.
    stream_.SetHistory(summary.last, summary.added, std::min(summary.last_deleted, summary.last));
  }

  WallMs InLogTime(WallMs date_ms) const {
    return StampOfDate(std::clamp<WallMs>(date_ms, 0, kLatestSeenMs), time_);
  }

  const LogTime& time_;
  MessageStream stream_;
  std::optional<ConsumerGroup> group_;
};

Deadline DeadlineAt(const LogTime& time, WallMs date_ms) {
  if (date_ms == 0) return {};
  time.RequireSureOfDate(date_ms);
  WallMs at_ms = 0;
  if (__builtin_add_overflow(date_ms, time.ahead_of_date_ms, &at_ms)) at_ms = date_ms;
  return time.At(std::max<WallMs>(at_ms, 1));
}

// Yields false if the part is there already.
bool AddToCollection(Transaction& data, const KeyPart& part) {
  Transaction::Key found;
  if (part.first) {
    Require(!part.items.empty() || part.type == KeyType::kStream, "a collection is empty");
    data.Delete(part.key);
  } else {
    found = data.Get(part.key);
    const bool is_next = found.field_count == part.before;
    if (found.type != part.type ||
        (!is_next && found.field_count != part.before + part.elements())) {
      Fail(Fault::kRefused, "the key changed while its parts were written");
    }
    if (!is_next) return false;
  }
  if (part.type == KeyType::kHash) AddFields(data, part);
  if (part.type == KeyType::kList) AddItems<List>(data, part, found);
  if (part.type == KeyType::kSet) AddItems<MemberSet>(data, part, found);
  if (part.type == KeyType::kSortedSet) AddItems<SortedSet>(data, part, found);
  if (part.type == KeyType::kStream) StreamBuilder(data, part.key, found).Store(part);
  return true;
}

}  // namespace

KeyPart ReadPart(Transaction& data, BytesView key, PartCursor& cursor,
                 const std::function<void(size_t)>& reserve) {
  Transaction::Key found = data.Get(key);
  const PartCursor start = std::exchange(cursor, {});
  KeyPart part{.key = Bytes(key), .type = found.type, .first = !start.kind, .before = start.before};
  size_t bytes = 0;
  bool reached = part.first;
  for (const MemberKind kind :
       IsCollection(found.type) ? MemberKindsOf(found.type) : std::vector<MemberKind>()) {
    reached = reached || kind == start.kind;
    if (!reached || IsBookkeeping(KindThatPuts(kind))) continue;
    const MemberRange range{kind, kind == start.kind ? start.from : FirstName(found, kind)};
    data.ScanMembers(key, range, ScanOrder::kAscending, [&](BytesView name, BytesView value) {
      part.last = bytes < KeyPart::kFullBytes;
      if (part.last) {
        reserve(bytes + name.size() + value.size());
        bytes += part.items.emplace_back(ItemOf(kind, name, value, data.time())).BytesUnder(key);
      } else {
        cursor = {kind, Bytes(name), part.before + part.elements()};
      }
      return part.last;
    });
    if (!part.last) return part;
  }
  part.value = std::move(found.value);
  if (found.type == KeyType::kStream) {
    StreamSummary summary = StreamSummary::Decode(found.summary);
    summary.first = {};
    part.value = summary.Encode();
  }
  part.expires_ms = data.time().DateOf(found.deadline);
  return part;
}

KeyDigest DigestOf(Transaction& data, BytesView key) {
  KeyDigest digest;
  PartCursor cursor;
  do {
    digest.Add(ReadPart(data, key, cursor));
  } while (cursor.kind);
  return digest;
}

void StorePart(Transaction& data, const KeyPart& part) {
  RequireSize(part.key, kMaxKeyBytes, "a key");
  Require(part.type <= KeyType::kStream, "a key is of no known type");
  const Deadline deadline = DeadlineAt(data.time(), part.last ? part.expires_ms : 0);
  const bool has_passed = deadline.IsReachedBy(data.time().now_ms);
  if (IsCollection(part.type)) {
    if (!AddToCollection(data, part) || deadline.never()) return;
    has_passed ? data.Delete(part.key) : data.SetExpiry(part.key, deadline);
  } else if (part.type == KeyType::kNone || has_passed) {
    data.Delete(part.key);
  } else {
    RequireSize(part.value, kMaxValueBytes, "a value");
    data.SetString(part.key, part.value, deadline);
  }
}

}  // namespace harbor
