#pragma once

// How lists, sets, sorted sets and streams lie in rows. Each has a header with its count and a
// *summary*, and members, which have a kind, a name and a value.
//
//   type        summary        kind        name                        value
//   list        ListBounds     kElement    place                       the element
//   set                        kSetMember  the member                  place, as a varint
//                              kPlaced     place                       the member
//   sorted set  ScoreBounds    kScore      the member                  score
//                              kOrder      score, the member
//   stream      StreamSummary  kMessage    id                          fields and values, each
//   sized
//                              kGroup      the group                   GroupState
//                              kConsumer   sized group, the consumer   ConsumerState
//                              kPending    sized group, id             Delivery
//                              kOwned      sized group, sized consumer, id
//
// Places, scores and ids sort as their bytes do. Whatever decodes throws kCorrupt.

#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "core/base/types.h"

namespace harbor {

constexpr size_t kScoreBytes = 8;
// Of a set or a sorted set. With a score it is as long as a name may be.
constexpr size_t kMaxMemberBytes = kMaxKeyBytes - kScoreBytes;
// Of the name of a group or a consumer.
constexpr size_t kMaxGroupNameBytes = 16 * kKiB;

Bytes EncodePlace(int64_t place);
int64_t DecodePlace(BytesView name);

// Every element's place is in [head, tail). A place between them is empty only if an element was
// removed from the middle.
struct ListBounds {
  int64_t head = 0;
  int64_t tail = 0;

  Bytes Encode() const;
  static ListBounds Decode(BytesView summary);
};

// `score` is a number, and -0 is stored as 0.
Bytes EncodeScore(double score);
// Of the score at the front.
double DecodeScore(BytesView bytes);
// As Redis 7.0 shows it.
std::string ScoreText(double score);

// No member's score is outside these. They keep scans from the rows that pops have deleted.
struct ScoreBounds {
  double low = std::numeric_limits<double>::infinity();
  double high = -std::numeric_limits<double>::infinity();

  Bytes Encode() const { return EncodeScore(low) + EncodeScore(high); }
  static ScoreBounds Decode(BytesView summary);
};

// Redis calls a stream's messages entries. Here that word is the log's.
struct MessageId {
  uint64_t ms = 0;
  uint64_t sequence = 0;

  static constexpr MessageId Last() { return {UINT64_MAX, UINT64_MAX}; }
  auto operator<=>(const MessageId&) const = default;
  bool zero() const { return *this == MessageId(); }
  // Nothing past the ends.
  std::optional<MessageId> Next() const;
  std::optional<MessageId> Previous() const;
  std::string Text() const;

  Bytes Encode() const;
  // Of the id at the end.
  static MessageId Decode(BytesView name);
};

struct StreamSummary {
  MessageId first;         // Of the messages that it has. Zero if there is none.
  MessageId last;          // Of all that were added.
  MessageId last_deleted;  // The highest that XDEL took.
  uint64_t added = 0;

  Bytes Encode() const;
  static StreamSummary Decode(BytesView summary);
};

// Fields and values in turn.
Bytes EncodeMessage(std::span<const BytesView> words);
std::vector<BytesView> DecodeMessage(BytesView value);

// What the names of a group's consumers and pending messages start with.
Bytes GroupPrefix(BytesView group);
// Takes that off the front, and yields the group.
BytesView TakeGroup(BytesView& name);

struct GroupState {
  MessageId last_delivered;
  std::optional<uint64_t> read;  // How many messages were added up to that one, if it is known.
  uint64_t pending = 0;
  uint64_t consumers = 0;
  // No pending id is outside these, so a new message is delivered without a lookup.
  MessageId least_pending;
  MessageId most_pending;

  Bytes Encode() const;
  static GroupState Decode(BytesView value);
};

// Times here are the log's.
struct ConsumerState {
  WallMs seen_ms = 0;
  uint64_t pending = 0;

  Bytes Encode() const;
  static ConsumerState Decode(BytesView value);
};

// The last one of a message that is not acknowledged.
struct Delivery {
  Bytes consumer;
  WallMs at_ms = 0;
  uint64_t count = 0;

  Bytes Encode() const;
  static Delivery Decode(BytesView value);
};

}  // namespace harbor
