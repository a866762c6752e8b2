#pragma once

#include "log/collections/collection.h"

namespace harbor {

// The ids from `first` to `last`, both included.
struct MessageRange {
  MessageId first;
  MessageId last = MessageId::Last();
};

// What Redis calls a stream. Its header has its first id, so no scan meets what was trimmed.
class MessageStream : public Collection {
 public:
  static constexpr KeyType kType = KeyType::kStream;

  // `message` is for DecodeMessage. Return false to stop.
  using MessageVisitor = std::function<bool(MessageId id, BytesView message)>;

  MessageStream(Transaction& data, BytesView key, Transaction::Key found);

  const StreamSummary& state() const { return state_; }
  std::optional<Bytes> Find(MessageId id) const;
  void Visit(MessageRange range, ScanOrder order, const MessageVisitor& visit) const;
  // How many messages had been added up to this id, if that can be told.
  std::optional<uint64_t> AddedThrough(MessageId id) const;
  // Whether XDEL may have taken a message from this id on.
  bool HasHolesFrom(MessageId id) const;

  // `id` is above the last.
  void Add(MessageId id, std::span<const BytesView> words);
  // For a write that is made again, if the last id was lower when it was first made.
  void PutBelowLast(MessageId id, BytesView message);
  bool Delete(MessageId id);
  // Removes the first messages, at most `most` and all below `below`. Yields how many.
  uint64_t Trim(uint64_t most, std::optional<MessageId> below);
  // As XSETID does.
  void SetHistory(MessageId last, uint64_t added, MessageId last_deleted);
  // Makes the stream, if it does not exist.
  void Save() { SaveHeader(state_.Encode()); }

 private:
  friend class ConsumerGroup;

  bool HasGroups() const;

  StreamSummary state_;
};

}  // namespace harbor
