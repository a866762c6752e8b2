#include <gtest/gtest.h>

#include <set>

#include "log/state/entry_json.h"
#include "log/state/members.h"
#include "log/state/rows.h"
#include "log/state/workspace.h"
#include "testkit/fakes/sample_effect.h"

namespace harbor {
namespace {

using enum EffectKind;

TEST(Kinds, AreAllDecodedAsTheyWereEncoded) {
  for (const KindTraits& traits : kEffectKinds) {
    const SampleEffect sample(traits);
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
    const SampleEffect sample(traits);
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
    EXPECT_EQ(SampleEffect(TraitsOf(kind)).Exported(), R"([{"op":)" + text + "}]");
  }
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
