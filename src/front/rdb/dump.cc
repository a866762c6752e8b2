#include "front/rdb/dump.h"

#include <bit>
#include <cmath>

#include "front/rdb/stream_node.h"
#include "front/rdb/value_writer.h"

namespace harbor::rdb {
namespace {

using enum MemberKind;

// As many as one request can set. Each takes memory until its entry is applied.
constexpr size_t kMostItems = 512 * kKiB;
// A version that other servers refuse, for a dump that some would restore and then crash on.
constexpr uint16_t kOnlyForHarbor = UINT16_MAX;

// No count is trusted: every turn of a loop takes bytes from the input.
class BodyParser {
 public:
  BodyParser(BytesView key, BytesView body) : in_(body), part_{.key = Bytes(key)} {}

  KeyPart Parse() {
    part_.type = TypeOf(TakeBytes(in_, 1)[0]);
    if (part_.type == KeyType::kString) {
      part_.value = TakeString(in_);
    } else {
      for (uint64_t left = TakeNumber(in_); left > 0; --left) {
        TakeElement();
      }
    }
    if (part_.type == KeyType::kStream) TakeStreamState();
    if (!in_.empty()) Fail(Fault::kCorrupt, "bytes follow its value");
    return std::move(part_);
  }

 private:
  Bytes TakeOwned() { return Bytes(TakeString(in_)); }
  MessageId TakeId() { return {TakeNumber(in_), TakeNumber(in_)}; }

  Bytes TakeScore() {
    const auto score = std::bit_cast<double>(TakeLittle<uint64_t>(in_));
    if (std::isnan(score)) Fail(Fault::kCorrupt, "a score is not a number");
    return EncodeScore(score);
  }

  void TakeElement() {
    if (part_.type == KeyType::kHash) return Add({kField, TakeOwned(), TakeOwned()});
    if (part_.type == KeyType::kList) return Add({kElement, {}, TakeOwned()});
    if (part_.type == KeyType::kSet) return Add({kSetMember, TakeOwned()});
    if (part_.type == KeyType::kSortedSet) return Add({kScore, TakeOwned(), TakeScore()});
    TakeNode(in_, std::bind_front(&BodyParser::Add, this));
  }

  void TakeStreamState() {
    if (TakeNumber(in_) != part_.items.size()) Fail(Fault::kCorrupt, "a stream's length is wrong");
    StreamSummary summary{.last = TakeId()};
    TakeId();  // The first, which the messages show.
    summary.last_deleted = TakeId();
    summary.added = TakeNumber(in_);
    part_.value = summary.Encode();
    for (uint64_t left = TakeNumber(in_); left > 0; --left) {
      TakeConsumerGroup(summary.added);
    }
  }

  void TakeConsumerGroup(uint64_t added) {
    const Bytes name = TakeOwned();
    const Bytes prefix = GroupPrefix(name);
    GroupState state{TakeId(), TakeNumber(in_)};
    if (state.read > uint64_t{INT64_MAX}) state.read.reset();
    if (state.read > added) state.read = added;
    Add({kGroup, name, state.Encode()});
    std::map<BytesView, Delivery> unowned;
    const uint64_t pending = TakeNumber(in_);
    RequireRoom(pending);
    for (uint64_t i = 0; i < pending; ++i) {
      Delivery& delivery = unowned[TakeBytes(in_, sizeof(MessageId))];
      delivery = {.at_ms = TakeLittle<WallMs>(in_), .count = TakeNumber(in_)};
    }
    for (uint64_t left = TakeNumber(in_); left > 0; --left) {
      const Bytes consumer = TakeOwned();
      Add({kConsumer, prefix + consumer, ConsumerState{TakeLittle<WallMs>(in_)}.Encode()});
      for (uint64_t owned = TakeNumber(in_); owned > 0; --owned) {
        auto message = unowned.extract(TakeBytes(in_, sizeof(MessageId)));
        if (!message) Fail(Fault::kCorrupt, "a consumer owns a message that is not pending");
        message.mapped().consumer = consumer;
        Add({kPending, prefix + Bytes(message.key()), message.mapped().Encode()});
      }
    }
    if (!unowned.empty()) Fail(Fault::kCorrupt, "a pending message has no consumer");
  }

  // Items repeat names that the dump has once, so they may be far larger than it.
  void Add(KeyItem item) {
    bytes_ += part_.key.size() + item.name.size() + item.value.size();
    RequireRoom(1);
    part_.items.push_back(std::move(item));
  }

  void RequireRoom(uint64_t items) const {
    if (items <= kMostItems - part_.items.size() && bytes_ <= kMaxEntryBytes) return;
    Fail(Fault::kInvalid, "a dump may hold at most {} elements and {} MiB", kMostItems,
         kMaxEntryBytes / kMiB);
  }

  BytesView in_;
  KeyPart part_;
  size_t bytes_ = 0;
};

}  // namespace

std::optional<Bytes> Dump(Transaction& data, BytesView key,
                          const std::function<void(size_t)>& reserve) {
  Bytes dump;
  ValueWriter writer;
  PartCursor cursor;
  do {
    // An item is held twice: as it was read, and as it is written.
    const KeyPart part =
        ReadPart(data, key, cursor, [&](size_t bytes) { reserve(dump.size() + 2 * bytes); });
    if (part.type == KeyType::kNone) return std::nullopt;
    if (part.first) dump += CodeOf(part.type);
    writer.Append(dump, part);
    if (part.last) {
      if (!part.first) std::ranges::copy(writer.FinalCount(), dump.begin() + 1);
      AppendLittle(dump, writer.is_disputed() ? kOnlyForHarbor : kRdbNumber);
      AppendLittle(dump, Checksum(dump));
    }
    if (dump.size() > kMaxValueBytes) {
      Fail(Fault::kInvalid, "the dump would be over the limit of {} MiB; use 'harbor export'",
           kMaxValueBytes / kMiB);
    }
  } while (cursor.kind);
  return dump;
}

std::optional<BytesView> BodyOf(BytesView dump) {
  if (dump.size() < sizeof kRdbNumber + sizeof(uint64_t)) return std::nullopt;
  const BytesView checked = TakeBytes(dump, dump.size() - sizeof(uint64_t));
  if (TakeLittle<uint64_t>(dump) != Checksum(checked)) return std::nullopt;
  return checked.substr(0, checked.size() - sizeof kRdbNumber);
}

KeyPart ParseBody(BytesView key, BytesView body) { return BodyParser(key, body).Parse(); }

}  // namespace harbor::rdb
