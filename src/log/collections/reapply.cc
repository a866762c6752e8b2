#include "log/collections/reapply.h"

#include <algorithm>
#include <map>

#include "log/collections/consumer_group.h"
#include "log/collections/member_set.h"
#include "log/collections/sorted_set.h"
#include "log/state/stamps.h"
#include "log/state/unfinished.h"

namespace harbor {
namespace {

using enum EffectKind;
using Effects = std::span<const ExportedEffect>;

// A group that moves on by more messages no longer knows how many it has read.
constexpr size_t kMostCounted = 10'000;

void Require(bool fits) {
  if (!fits) Fail(Fault::kRefused, "the write does not fit what its keys hold");
}

// A list whose elements are named by their places, as effects name them.
class PlacedList : public Collection {
 public:
  PlacedList(Transaction& data, BytesView key, Transaction::Key found)
      : Collection(data, key, std::move(found), KeyType::kList) {
    if (exists()) bounds_ = ListBounds::Decode(summary());
  }

  void Apply(const ExportedEffect& effect) {
    const Bytes name = EncodePlace(effect.place);
    const bool had_it = Get(MemberKind::kElement, name).has_value();
    if (effect.kind == kPutElement) {
      Put(MemberKind::kElement, name, effect.value);
      if (!had_it && ++size_ == 1) bounds_ = {effect.place, effect.place};
      bounds_ = {std::min(bounds_.head, effect.place), std::max(bounds_.tail, effect.place + 1)};
    } else if (had_it) {
      Erase(MemberKind::kElement, name);
      --size_;
    }
  }

  void Save() {
    if (size_ > 0)
      bounds_ = {EndPlace(ScanOrder::kAscending), EndPlace(ScanOrder::kDescending) + 1};
    SaveHeader(bounds_.Encode());
  }

 private:
  int64_t EndPlace(ScanOrder order) const {
    int64_t place = 0;
    Scan({MemberKind::kElement, EncodePlace(bounds_.head), EncodePlace(bounds_.tail)}, order,
         [&place](BytesView name, BytesView) {
           place = DecodePlace(name);
           return false;
         });
    return place;
  }

  ListBounds bounds_;
};

void MoveGroup(const MessageStream& stream, ConsumerGroup& group, MessageId to) {
  const MessageId from = group.state().last_delivered;
  if (from == to) return;
  std::vector<MessageId> passed;
  if (from < to) {
    stream.Visit({from.Next().value(), to}, ScanOrder::kAscending, [&](MessageId id, BytesView) {
      passed.push_back(id);
      return passed.size() < kMostCounted;
    });
  }
  if (passed.empty() || passed.back() != to) return group.SetPlace(to, std::nullopt);
  for (const MessageId id : passed) {
    group.Advance(id);
  }
}

// An entry has a delivery before its consumer, and rows have a consumer before its group.
void ChangeGroup(MessageStream& stream, const ExportedEffect& effect, Transaction& data) {
  std::optional<ConsumerGroup> group = ConsumerGroup::Find(stream, effect.name);
  if (!group && IsDelete(effect.kind)) return;
  if (!group) {
    group.emplace(stream, effect.name);
    if (effect.kind == kPutGroup) group->SetPlace(effect.id, std::nullopt);
  }
  if (effect.kind == kDeleteGroup) return group->Destroy();
  const WallMs time_ms = StampOfDate(effect.date_ms, data.time());
  if (effect.kind == kPutGroup) {
    MoveGroup(stream, *group, effect.id);
  } else if (effect.kind == kPutConsumer) {
    group->NoteSeen(effect.consumer, time_ms);
  } else if (effect.kind == kDeleteConsumer) {
    group->DeleteConsumer(effect.consumer);
  } else if (const auto old = group->FindPending(effect.id); effect.kind == kPutPending) {
    if (!group->HasConsumer(effect.consumer)) group->NoteSeen(effect.consumer, time_ms);
    group->SetPending(effect.id, old, {effect.consumer, time_ms, effect.count});
  } else if (old) {
    group->DeletePending(effect.id, old->consumer);
  }
  group->Save();
}

void Change(MessageStream& stream, const ExportedEffect& effect, Transaction& data) {
  if (effect.kind == kDeleteMessage) {
    const bool is_trim = effect.id == stream.state().first;
    is_trim ? void(stream.Trim(1, std::nullopt)) : void(stream.Delete(effect.id));
  } else if (effect.kind != kPutMessage) {
    ChangeGroup(stream, effect, data);
  } else if (effect.id > stream.state().last) {
    stream.Add(effect.id, DecodeMessage(effect.value));
  } else {
    Require(effect.id > MessageId());
    stream.PutBelowLast(effect.id, effect.value);
  }
}

void Change(PlacedList& list, const ExportedEffect& effect, Transaction& /*data*/) {
  list.Apply(effect);
}

void Change(MemberSet& set, const ExportedEffect& effect, Transaction& /*data*/) {
  IsDelete(effect.kind) ? set.Remove(effect.name) : set.Add(effect.name);
}

void Change(SortedSet& set, const ExportedEffect& effect, Transaction& /*data*/) {
  const std::optional<double> old = set.ScoreOf(effect.name);
  if (effect.kind == kPutScore) return set.Set(effect.name, old, DecodeScore(effect.value));
  if (old) set.Remove(effect.name, *old);
}

class Reapplier {
 public:
  Reapplier(Transaction& data, Dating dating) : data_(data), dating_(dating) {}

  void Run(Effects effects) {
    while (!effects.empty()) {
      const ExportedEffect& first = effects.front();
      const KeyType type = OwnerOf(first.kind);
      size_t count = 1;
      while (type != KeyType::kNone && count < effects.size() && effects[count].key == first.key &&
             OwnerOf(effects[count].kind) == type) {
        ++count;
      }
      if (DeadlineOf(first.ends_ms).IsReachedBy(data_.time().now_ms)) {
        data_.Delete(first.key);
      } else {
        type == KeyType::kNone ? ChangeKey(first) : ChangeMembers(type, effects.first(count));
      }
      effects = effects.subspan(count);
      data_.CheckEntry();
    }
    for (const auto& [key, header] : headers_) {
      Require(header != nullptr);
      if (!IsDelete(header->kind)) Conform(*header);
    }
  }

 private:
  // One that has passed is the present time.
  Deadline DeadlineOf(WallMs date_ms) const {
    if (date_ms == 0) return {};
    const LogTime& time = data_.time();
    const Deadline deadline{std::max<WallMs>(date_ms + dating_.ahead_of_date_ms, 1), dating_.gaps};
    return time.Judge(deadline) == LogTime::Fate::kExpired ? time.At(time.now_ms) : deadline;
  }

  void ChangeKey(const ExportedEffect& effect) {
    const BytesView key = effect.key;
    const Deadline deadline = DeadlineOf(effect.date_ms);
    if (effect.IsHeader()) headers_[key] = &effect;
    if (effect.kind == kPutString) return data_.SetString(key, effect.value, deadline);
    Transaction::Key found = data_.Get(key);
    const bool is_string = found.type == KeyType::kString;
    const bool has_other_type =
        IsCollection(found.type) && found.type != TraitsOf(effect.kind).type;
    if (IsPatch(effect.kind)) {
      Require(is_string || (effect.kind == kPutExpiry && found.type != KeyType::kNone));
      found.deadline = deadline;
      if (effect.kind == kPutExpiry) return void(data_.SetExpiry(key, deadline));
      data_.SetRange(key, std::move(found), effect.place, effect.value);
    } else if (effect.kind == kDeleteMembers && found.type == KeyType::kStream) {
      // A trim may do this, and the stream then keeps its last id.
      StreamSummary summary = StreamSummary::Decode(found.summary);
      summary.first = {};
      data_.ChangeMembers({kDeleteMembers, key});
      data_.PutHeader(
          key, {.type = found.type, .deadline = found.deadline, .summary = summary.Encode()});
    } else if (IsDelete(effect.kind) ? is_string == (effect.kind == kDeleteString)
                                     : has_other_type) {
      data_.Delete(key);
    }
  }

  void ChangeMembers(KeyType type, Effects effects) {
    const BytesView key = effects.front().key;
    const Transaction::Key found = data_.Get(key);
    Require(found.type == type || found.type == KeyType::kNone);
    // A write that makes a collection has its header.
    if (found.type == KeyType::kNone) headers_.emplace(key, nullptr);
    if (type == KeyType::kList) return ChangeAll<PlacedList>(found, effects);
    if (type == KeyType::kSet) return ChangeAll<MemberSet>(found, effects);
    if (type == KeyType::kSortedSet) return ChangeAll<SortedSet>(found, effects);
    if (type == KeyType::kStream) return ChangeAll<MessageStream>(found, effects);
    for (const ExportedEffect& effect : effects) {
      IsDelete(effect.kind) ? data_.DeleteField(key, effect.name)
                            : data_.SetField(key, effect.name, effect.value);
    }
  }

  template <class Kind>
  void ChangeAll(const Transaction::Key& found, Effects effects) {
    Kind collection(data_, effects.front().key, found);
    for (const ExportedEffect& effect : effects) {
      Change(collection, effect, data_);
    }
    collection.Save();
  }

  void Conform(const ExportedEffect& header) {
    const KeyType type = TraitsOf(header.kind).type;
    const Transaction::Key found = data_.Get(header.key);
    const bool is_stream = type == KeyType::kStream;
    Require(found.type == type || (is_stream && found.type == KeyType::kNone));
    Require(found.field_count == header.count);
    if (is_stream) {
      MessageStream stream(data_, header.key, found);
      stream.Visit({}, ScanOrder::kDescending, [&header](MessageId top, BytesView) {
        Require(top <= header.id);
        return false;
      });
      stream.SetHistory(header.id, stream.state().added,
                        std::min(stream.state().last_deleted, header.id));
      stream.Save();
    }
    const Deadline deadline = DeadlineOf(header.date_ms);
    const bool is_hidden = header.is_unfinished.value_or(false);
    data_.SetExpiry(header.key, is_hidden ? AsUnfinished(deadline) : deadline);
  }

  Transaction& data_;
  const Dating dating_;
  // The last effect on each key's header. It is null while one is needed and has not come.
  std::map<BytesView, const ExportedEffect*> headers_;
};

}  // namespace

void Reapply(Transaction& data, const ExportedEffects& effects, Dating dating) try {
  Require(std::ranges::all_of(effects, [](const auto& effect) { return IsKnown(effect.kind); }));
  Reapplier(data, dating).Run(effects);
  data.CheckEntry();
} catch (const Error& error) {
  // It is too large for one entry, or the cluster's level lacks its type.
  Require(error.fault() != Fault::kInvalid);
  throw;
}

}  // namespace harbor
