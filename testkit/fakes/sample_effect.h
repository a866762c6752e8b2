#pragma once

// For tests only.

#include <map>

#include "log/state/entry_json.h"
#include "log/state/members.h"
#include "log/state/rows.h"

namespace harbor {

// An effect of any kind, with the bytes that it points to.
struct SampleEffect {
  explicit SampleEffect(const KindTraits& traits) {
    const MessageId id{5, 6};
    using enum MemberKind;
    const std::map<MemberKind, std::pair<Bytes, Bytes>> members = {
        {kField, {"f", "v"}},
        {kElement, {EncodePlace(-1), "v"}},
        {kSetMember, {"m", "\3"}},
        {kPlaced, {EncodePlace(3), "m"}},
        {kScore, {"m", EncodeScore(1.5)}},
        {kOrder, {EncodeScore(1.5) + "m", ""}},
        {kMessage, {id.Encode(), EncodeMessage(std::array<BytesView, 2>{"f", "v"})}},
        {kGroup, {"g", GroupState{id, 7, 1, 1, id, id}.Encode()}},
        {kConsumer, {GroupPrefix("g") + "c", ConsumerState{9, 1}.Encode()}},
        {kPending, {GroupPrefix("g") + id.Encode(), Delivery{"c", 9, 2}.Encode()}},
        {kOwned, {GroupPrefix("g") + GroupPrefix("c") + id.Encode(), ""}}};
    std::tie(name, value) = members.at(traits.member);
    if (traits.type == KeyType::kList) summary = ListBounds{-1, 1}.Encode();
    if (traits.type == KeyType::kSortedSet) summary = ScoreBounds{-2, 1.5}.Encode();
    if (traits.type == KeyType::kStream) summary = StreamSummary{{1, 2}, id, {3, 4}, 7}.Encode();
    effect = {.kind = traits.kind,
              .key = "k",
              .field = name,
              .value = value,
              .field_count = 2,
              .size = 9,
              .due_ms = 1000,
              .summary = summary};
    AppendEffect(encoded, effect);
    change.Assign(effect);
    row_value = change.value_head + Bytes(change.value_tail);
  }

  std::string Exported() const { return EntryToJson(1, {.effects = encoded})["effects"].dump(); }

  Bytes name;
  Bytes value;
  Bytes summary;
  Effect effect;
  Bytes encoded;
  RowChange change;
  Bytes row_value;
};

}  // namespace harbor
