#pragma once

#include <map>

#include "log/collections/message_stream.h"

namespace harbor {

// One group of a stream that exists, for the length of one command. A message is *pending* from its
// delivery until it is acknowledged.
//
// Invariant, once it is saved: each pending message has one row of kOwned, under a consumer that
// exists, and the counts of the group and of each consumer are those of the rows.
class ConsumerGroup {
 public:
  // Return false to stop.
  using PendingVisitor = std::function<bool(MessageId id, const Delivery& delivery)>;

  // `stream` outlives the groups that these give.
  static std::optional<ConsumerGroup> Find(MessageStream& stream, BytesView name);
  // In the order of their names. `visit` must not write.
  static void VisitAll(MessageStream& stream, const std::function<void(ConsumerGroup&)>& visit);
  // One that does not exist until it is saved.
  ConsumerGroup(MessageStream& stream, BytesView name) : ConsumerGroup(stream, name, {}) {}

  BytesView name() const { return name_; }
  const GroupState& state() const { return state_; }
  // How many messages are yet to be delivered, if that can be told.
  std::optional<uint64_t> Lag() const;
  // In the order of their names, as they were last saved.
  void VisitConsumers(const std::function<void(BytesView, const ConsumerState&)>& visit) const;
  std::optional<Delivery> FindPending(MessageId id) const;
  std::optional<MessageId> FirstPending(ScanOrder order) const;
  // In order: those of one consumer, or of all.
  void VisitPending(std::optional<BytesView> consumer, MessageRange range,
                    const PendingVisitor& visit) const;

  void SetPlace(MessageId last_delivered, std::optional<uint64_t> read);
  // Moves its place to the next message, which has this id.
  void Advance(MessageId id);
  bool HasConsumer(BytesView consumer);
  // Makes the consumer if need be.
  void NoteSeen(BytesView consumer, WallMs now_ms);
  // Yields how many messages it had pending.
  uint64_t DeleteConsumer(BytesView consumer);
  // `old` is what FindPending gives. The consumer exists.
  void SetPending(MessageId id, const std::optional<Delivery>& old, const Delivery& delivery);
  void DeletePending(MessageId id, BytesView consumer);
  void Save();
  // In place of saving it.
  void Destroy();

 private:
  struct Consumer {
    ConsumerState state;
    Bytes stored;
  };

  ConsumerGroup(MessageStream& stream, BytesView name, BytesView stored);

  Bytes OwnedPrefix(BytesView consumer) const { return prefix_ + GroupPrefix(consumer); }
  // Whether it knows how many messages it has read, and none after those has been removed.
  bool KeepsCount() const;
  // Null if there is none.
  ConsumerState* FindConsumer(BytesView consumer);
  ConsumerState& OwnerNamed(BytesView consumer);
  void ScanIds(MemberKind member, const Bytes& prefix, MessageRange range,
               const Transaction::FieldVisitor& visit,
               ScanOrder order = ScanOrder::kAscending) const;

  MessageStream* stream_;
  Bytes name_;
  Bytes prefix_;
  Bytes stored_;
  GroupState state_;
  std::map<Bytes, Consumer, std::less<>> consumers_;  // Those that this command has used.
};

}  // namespace harbor
