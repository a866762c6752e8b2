#include "log/collections/consumer_group.h"

#include "log/state/rows.h"

namespace harbor {

ConsumerGroup::ConsumerGroup(MessageStream& stream, BytesView name, BytesView stored)
    : stream_(&stream), name_(name), prefix_(GroupPrefix(name)), stored_(stored) {
  if (!stored.empty()) state_ = GroupState::Decode(stored);
}

std::optional<ConsumerGroup> ConsumerGroup::Find(MessageStream& stream, BytesView name) {
  const std::optional<Bytes> stored = stream.Get(MemberKind::kGroup, name);
  if (!stored) return std::nullopt;
  return ConsumerGroup(stream, name, *stored);
}

void ConsumerGroup::VisitAll(MessageStream& stream,
                             const std::function<void(ConsumerGroup&)>& visit) {
  stream.Scan({MemberKind::kGroup}, ScanOrder::kAscending, [&](BytesView name, BytesView stored) {
    ConsumerGroup group(stream, name, stored);
    visit(group);
    return true;
  });
}

bool ConsumerGroup::KeepsCount() const {
  const MessageId place = state_.last_delivered;
  return state_.read && stream_->size() > 0 && place >= stream_->state().first &&
         !stream_->HasHolesFrom(place);
}

std::optional<uint64_t> ConsumerGroup::Lag() const {
  const auto read = KeepsCount() ? state_.read : stream_->AddedThrough(state_.last_delivered);
  return read ? std::optional(stream_->state().added - *read) : std::nullopt;
}

void ConsumerGroup::VisitConsumers(
    const std::function<void(BytesView, const ConsumerState&)>& visit) const {
  stream_->Scan({MemberKind::kConsumer, prefix_, PrefixEnd(prefix_)}, ScanOrder::kAscending,
                [&](BytesView name, BytesView stored) {
                  visit(name.substr(prefix_.size()), ConsumerState::Decode(stored));
                  return true;
                });
}

std::optional<Delivery> ConsumerGroup::FindPending(MessageId id) const {
  if (state_.pending == 0 || id < state_.least_pending || id > state_.most_pending) {
    return std::nullopt;
  }
  const std::optional<Bytes> stored = stream_->Get(MemberKind::kPending, prefix_ + id.Encode());
  return stored ? std::optional(Delivery::Decode(*stored)) : std::nullopt;
}

void ConsumerGroup::ScanIds(MemberKind member, const Bytes& prefix, MessageRange range,
                            const Transaction::FieldVisitor& visit, ScanOrder order) const {
  if (state_.pending == 0) return;
  stream_->Scan({member, prefix + std::max(range.first, state_.least_pending).Encode(),
                 prefix + std::min(range.last, state_.most_pending).Encode() + '\0'},
                order, visit);
}

std::optional<MessageId> ConsumerGroup::FirstPending(ScanOrder order) const {
  std::optional<MessageId> first;
  const auto note = [&](BytesView name, BytesView) {
    first = MessageId::Decode(name);
    return false;
  };
  ScanIds(MemberKind::kPending, prefix_, {}, note, order);
  return first;
}

void ConsumerGroup::VisitPending(std::optional<BytesView> consumer, MessageRange range,
                                 const PendingVisitor& visit) const {
  if (!consumer) {
    return ScanIds(MemberKind::kPending, prefix_, range, [&](BytesView name, BytesView stored) {
      return visit(MessageId::Decode(name), Delivery::Decode(stored));
    });
  }
  ScanIds(MemberKind::kOwned, OwnedPrefix(*consumer), range, [&](BytesView name, BytesView) {
    const MessageId id = MessageId::Decode(name);
    const std::optional<Delivery> delivery = FindPending(id);
    if (!delivery) Fail(Fault::kCorrupt, "a consumer owns a message that is not pending");
    return visit(id, *delivery);
  });
}

void ConsumerGroup::SetPlace(MessageId last_delivered, std::optional<uint64_t> read) {
  state_.last_delivered = last_delivered;
  state_.read = read;
}

void ConsumerGroup::Advance(MessageId id) {
  SetPlace(id, KeepsCount() ? *state_.read + 1 : stream_->AddedThrough(id));
}

ConsumerState* ConsumerGroup::FindConsumer(BytesView consumer) {
  auto found = consumers_.find(consumer);
  if (found == consumers_.end()) {
    const auto stored = stream_->Get(MemberKind::kConsumer, prefix_ + Bytes(consumer));
    if (!stored) return nullptr;
    found = consumers_.emplace(consumer, Consumer{ConsumerState::Decode(*stored), *stored}).first;
  }
  return &found->second.state;
}

ConsumerState& ConsumerGroup::OwnerNamed(BytesView consumer) {
  ConsumerState* const owner = FindConsumer(consumer);
  if (owner == nullptr) Fail(Fault::kCorrupt, "a pending message has no consumer");
  return *owner;
}

bool ConsumerGroup::HasConsumer(BytesView consumer) { return FindConsumer(consumer) != nullptr; }

void ConsumerGroup::NoteSeen(BytesView consumer, WallMs now_ms) {
  if (!HasConsumer(consumer)) {
    consumers_.emplace(consumer, Consumer());
    ++state_.consumers;
  }
  OwnerNamed(consumer).seen_ms = now_ms;
}

uint64_t ConsumerGroup::DeleteConsumer(BytesView consumer) {
  if (!HasConsumer(consumer)) return 0;
  std::vector<MessageId> owned;
  ScanIds(MemberKind::kOwned, OwnedPrefix(consumer), {}, [&](BytesView name, BytesView) {
    owned.push_back(MessageId::Decode(name));
    return true;
  });
  for (const MessageId id : owned) {
    DeletePending(id, consumer);
  }
  stream_->Erase(MemberKind::kConsumer, prefix_ + Bytes(consumer));
  consumers_.erase(consumers_.find(consumer));
  --state_.consumers;
  return owned.size();
}

void ConsumerGroup::SetPending(MessageId id, const std::optional<Delivery>& old,
                               const Delivery& delivery) {
  stream_->Put(MemberKind::kPending, prefix_ + id.Encode(), delivery.Encode());
  if (old && old->consumer == delivery.consumer) return;
  stream_->Put(MemberKind::kOwned, OwnedPrefix(delivery.consumer) + id.Encode());
  ++OwnerNamed(delivery.consumer).pending;
  if (old) {
    stream_->Erase(MemberKind::kOwned, OwnedPrefix(old->consumer) + id.Encode());
    --OwnerNamed(old->consumer).pending;
    return;
  }
  const bool alone = ++state_.pending == 1;
  if (alone || id < state_.least_pending) state_.least_pending = id;
  if (alone || id > state_.most_pending) state_.most_pending = id;
}

void ConsumerGroup::DeletePending(MessageId id, BytesView consumer) {
  stream_->Erase(MemberKind::kPending, prefix_ + id.Encode());
  stream_->Erase(MemberKind::kOwned, OwnedPrefix(consumer) + id.Encode());
  --OwnerNamed(consumer).pending;
  --state_.pending;
}

void ConsumerGroup::Save() {
  const auto put_if_changed = [this](MemberKind member, BytesView name, Bytes now, Bytes& stored) {
    if (now != stored) stream_->Put(member, name, stored = std::move(now));
  };
  for (auto& [name, consumer] : consumers_) {
    put_if_changed(MemberKind::kConsumer, prefix_ + name, consumer.state.Encode(), consumer.stored);
  }
  put_if_changed(MemberKind::kGroup, name_, state_.Encode(), stored_);
}

void ConsumerGroup::Destroy() {
  std::vector<Bytes> names;
  VisitConsumers([&](BytesView name, const ConsumerState&) { names.emplace_back(name); });
  for (const Bytes& name : names) {
    DeleteConsumer(name);
  }
  stream_->Erase(MemberKind::kGroup, name_);
}

}  // namespace harbor
