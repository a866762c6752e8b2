#pragma once

// Whole keys for tests, and a state in memory to store them in.

#include "log/collections/key_parts.h"
#include "log/state/overlay.h"
#include "log/state/row_map.h"
#include "log/state/workspace.h"

namespace harbor {

inline constexpr KeyType kAllKeyTypes[] = {KeyType::kString, KeyType::kHash,      KeyType::kList,
                                           KeyType::kSet,    KeyType::kSortedSet, KeyType::kStream};

// In one part, however large, and with its items in the order in which a log gives them.
inline KeyPart SampleKey(BytesView key, KeyType type, uint64_t elements, BytesView value = "v") {
  using enum MemberKind;
  KeyPart part{.key = Bytes(key), .type = type};
  if (type == KeyType::kString) part.value = value;
  for (uint64_t i = 1; i <= elements; ++i) {
    const Bytes name = fmt::format("{}{:08}", value, i);
    if (type == KeyType::kHash) part.items.push_back({kField, name, Bytes(value)});
    if (type == KeyType::kList) part.items.push_back({kElement, "", name});
    if (type == KeyType::kSet) part.items.push_back({kSetMember, name});
    if (type == KeyType::kSortedSet) {
      part.items.push_back({kScore, name, EncodeScore(1 / static_cast<double>(i))});
    }
    if (type == KeyType::kStream) {
      const BytesView words[] = {name, value};
      part.items.push_back({kMessage, MessageId{i, 1}.Encode(), EncodeMessage(words)});
    }
  }
  if (type != KeyType::kStream) return part;
  const MessageId first{1, 1};
  part.items.push_back({kGroup, "idle", GroupState{}.Encode()});
  part.items.push_back({kGroup, "work", GroupState{first, 1}.Encode()});
  part.items.push_back({kConsumer, GroupPrefix("work") + "ann", ConsumerState{70}.Encode()});
  part.items.push_back(
      {kPending, GroupPrefix("work") + first.Encode(), Delivery{"ann", 60, 3}.Encode()});
  part.value = StreamSummary{{}, {elements + 9, 0}, {elements + 8, 0}, elements + 2}.Encode();
  return part;
}

struct KeysInMemory {
  static constexpr WallMs kDateMs = 1'000'000;

  // The log's time is not the date, so that mixing them up shows.
  static LogTime Time() {
    LogTime time(kDateMs + 5000);
    time.ahead_of_date_ms = 5000;
    return time;
  }

  std::vector<KeyPart> PartsOf(BytesView key) {
    std::vector<KeyPart> parts;
    for (PartCursor cursor; parts.empty() || !parts.back().last;) {
      parts.push_back(ReadPart(data, key, cursor));
    }
    return parts;
  }

  void Store(const KeyPart& part) {
    StorePart(data, part);
    data.EndEntry();
  }

  std::unique_ptr<Workspace> workspace = Workspace::Create(*EmptySnapshot());
  Transaction& data = workspace->Begin(EmptySnapshot(), Time());
};

}  // namespace harbor
