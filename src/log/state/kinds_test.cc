#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>
#include <set>

#include "log/state/entry_json.h"
#include "log/state/members.h"
#include "log/state/rows.h"
#include "log/state/workspace.h"

namespace harbor {
namespace {

using enum EffectKind;

// An effect of any kind, with the bytes that it points to.
struct Sample {
  explicit Sample(const KindTraits& traits) {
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

TEST(Kinds, AreAllDecodedAsTheyWereEncoded) {
  for (const KindTraits& traits : kEffectKinds) {
    const Sample sample(traits);
    BytesView rest = sample.encoded;
    Bytes again;
    AppendEffect(again, TakeEffect(rest).value());
    EXPECT_EQ(again, sample.encoded) << int{Raw(traits.kind)};
    EXPECT_EQ(rest, "");
  }
}

TEST(Kinds, ThatUsersSeeAreExportedAlikeFromEntriesAndFromRows) {
  std::set<std::string_view> names;
  std::set<std::string_view> words;
  for (const KindTraits& traits : kEffectKinds) {
    const Sample sample(traits);
    ASSERT_EQ(sample.Exported() == "[]", IsBookkeeping(traits.kind));
    if (IsBookkeeping(traits.kind)) continue;
    EXPECT_TRUE(names.insert(traits.export_name).second && words.insert(traits.log_word).second);
    if (traits.op != RowOp::kPut) continue;
    const Row row = ParseRow(sample.change.key, sample.row_value);
    ASSERT_FALSE(IsBookkeeping(row)) << traits.export_name;
    Bytes from_row;
    AppendEffect(from_row, EffectThatPuts(row));
    EXPECT_EQ(from_row, sample.encoded) << traits.export_name;
    RowChange deletion;
    deletion.Assign(EffectThatDeletes(row));
    EXPECT_EQ(std::pair(deletion.op, deletion.key), std::pair(RowOp::kDelete, sample.change.key));
  }
}

TEST(Kinds, OfCollectionsAreExportedInUsersTerms) {
  const std::pair<EffectKind, std::string> expected[] = {
      {kPutList, R"("set_list","key":"k","count":2)"},
      {kPutStream, R"("set_stream","key":"k","last_id":"5-6","count":2)"},
      {kPutElement, R"("set_element","key":"k","place":-1,"value":"v")"},
      {kPutSetMember, R"("set_member","key":"k","member":"m")"},
      {kPutScore, R"("set_score","key":"k","member":"m","score":"1.5")"},
      {kPutMessage, R"("set_message","key":"k","id":"5-6","fields":["f","v"])"},
      {kPutGroup, R"("set_group","key":"k","group":"g","last_id":"5-6")"},
      {kPutConsumer, R"("set_consumer","key":"k","group":"g","consumer":"c","seen_ms":9)"},
      {kPutPending, R"("set_pending","key":"k","group":"g","id":"5-6","consumer":"c",)"
                    R"("delivered_ms":9,"deliveries":2)"},
      {kDeletePending, R"("delete_pending","key":"k","group":"g","id":"5-6")"}};
  for (const auto& [kind, text] : expected) {
    EXPECT_EQ(Sample(TraitsOf(kind)).Exported(), R"([{"op":)" + text + "}]");
  }
}

TEST(Kinds, OfCollectionsKeepTheirStoredBytes) {
  std::string stored;
  for (const KindTraits& traits : kEffectKinds) {
    if (traits.level != FormatLevel::kCollections || traits.op != RowOp::kPut) continue;
    const Sample sample(traits);
    using boost::algorithm::hex_lower;
    stored += fmt::format("{} {} {}\n", Raw(traits.kind), hex_lower(sample.change.key),
                          hex_lower(sample.row_value));
  }
  EXPECT_EQ(stored,
            "14 686b 000003020102\n"
            "15 686b 00000402\n"
            "16 686b 000005023fffffffffffffffbff8000000000000\n"
            "17 686b 0000060201020506030407\n"
            "20 668000016b6c7fffffffffffffff 76\n"
            "22 668000016b736d 03\n"
            "24 668000016b7a6d bff8000000000000\n"
            "26 668000016b6fbff80000000000006d \n"
            "28 668000016b7800000000000000050000000000000006 01660176\n"
            "30 668000016b6767 050608010105060506\n"
            "32 668000016b63016763 1201\n"
            "34 668000016b70016700000000000000050000000000000006 120263\n"
            "36 668000016b710167016300000000000000050000000000000006 \n"
            "38 668000016b6e8000000000000003 6d\n"
            "40 668000016b736d 03\n");
  EXPECT_EQ(boost::algorithm::hex_lower(Sample(TraitsOf(kPutList)).encoded), "0e016b02020102");
}

TEST(Kinds, AboveALogsLevelAreNotWritten) {
  const auto workspace = Workspace::Create(*EmptySnapshot());
  workspace->SetLevel(FormatLevel::kStringsAndHashes);
  Transaction& data = workspace->Begin(EmptySnapshot(), 1);
  data.PutHeader("stream", {.type = KeyType::kStream});
  EXPECT_THROW(data.EndEntry(), Error);
  EXPECT_THROW(data.ChangeMembers({kPutElement, "list"}), Error);
  data.AbandonEntry();
  data.SetField("hash", "f", "v");
  data.EndEntry();
  EXPECT_EQ(workspace->last(), 1);
  EXPECT_FALSE(MayWrite(kPutLife, FormatLevel::kNewest));
}

}  // namespace
}  // namespace harbor
