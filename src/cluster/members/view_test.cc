#include "cluster/members/view.h"

#include "testkit/fakes/test_bytes.h"
#include "testkit/fakes/test_errors.h"

namespace harbor {
namespace {

Bytes FromHex(const std::string& text) {
  Bytes bytes;
  for (size_t at = 0; at < text.size(); at += 2) {
    bytes += static_cast<char>(std::stoi(text.substr(at, 2), nullptr, 16));
  }
  return bytes;
}

// Running clusters depend on these. If one must change, so must the version and docs/formats.md.
TEST(EtcdRecords, GoldenKeys) {
  EXPECT_EQ(SettingsKey(), "harbor/view/settings");
  EXPECT_EQ(LineageKey({.id = ClusterId{0xab}, .generation = 2}),
            "harbor/view/lineage/00000000000000ab/2");
  EXPECT_EQ(MemberKey("n1"), "harbor/view/member/n1");
  EXPECT_EQ(OwnerKey(LogId{7}), "harbor/view/owner/7");
  EXPECT_EQ(CompleteKey(), "harbor/view/complete");
  EXPECT_EQ(PointerKey(LogId{7}), "harbor/pointer/7");
  EXPECT_EQ(NodeIdOf("123456789"), NodeId{0xe3069283});
}

TEST(EtcdRecords, GoldenBytes) {
  const Peer peer{"dr", {"h:1"}, {{"k"}}, 7, true};
  Settings settings{3, ClusterId{4}, "p", {10, 4}, 400, 5, Role::kPrimary, 6, {peer}, 9};
  settings.followed = {ClusterId{10}, 6, 11};
  // As 0.3.0 wrote it, and as earlier releases did, without the peer's id and the last four fields.
  for (const char* earlier :
       {"01dc00110304a170920a04cd01900502069196a2647291a3683a319191a16b07c3000809930a060b0090c0900"
        "0",
        "019d0304a170920a04cd01900502069195a2647291a3683a319191a16b07c30809930a060b00"}) {
    EXPECT_EQ(PackMeta(UnpackMeta<Settings>(FromHex(earlier))), PackMeta(settings));
  }
  const auto cutting = UnpackMeta<Settings>(
      FromHex("019d0304a170920a04cd01900503069195a2647291a3683a319191a16b07c30809930a060b00"));
  EXPECT_EQ(cutting.role.name(), "cutting");
  EXPECT_EQ(cutting.role.cut_ms(), 8);
  settings.role = RoleState(roles::GoingBack{8}, {ClusterId{10}, 7, 12});
  settings.leader = "l";
  EXPECT_EQ(Hex(PackMeta(settings)),
            "01dc00160304a170920a04cd01900503069196a2647291a3683a319191a16b07c3000809930a060b0090c0"
            "900093089108930a070ca16cc092900002");
  EXPECT_EQ(Hex(Pack(Branches{{{4, "b", Branch::Stage::kOpen, 5, 20}}, 6})),
            "92919504a16203051406");
  const Member member{"n",
                      "r",
                      "a",
                      "l",
                      "c",
                      "h",
                      Incarnation{9},
                      true,
                      5,
                      false,
                      Fullness::kExhausted,
                      Duty::kDraining};
  EXPECT_EQ(Hex(PackMeta(member)),
            "01dc0019a16ea172a161a16ca163a16809c305c20302c201c2000000c2a090a0c20000");
  Member on_machine = member;
  on_machine.machine = "m";
  EXPECT_TRUE(Hex(PackMeta(on_machine)).ends_with("c2a090a16dc20000"));
  // As an earlier release wrote it, without the last twelve fields.
  Bytes earlier = PackMeta(member);
  earlier.resize(earlier.size() - 12);
  earlier.replace(1, 3, "\x9d");
  EXPECT_EQ(Hex(earlier), "019da16ea172a161a16ca163a16809c305c20302c2");
  EXPECT_EQ(PackMeta(UnpackMeta<Member>(earlier)), PackMeta(member));
  EXPECT_EQ(Hex(PackMeta(Owner{NodeId{300}, Epoch{2}})), "0192cd012c02");
  EXPECT_EQ(Hex(PackMeta(WallMs{300})), "01cd012c");
}

TEST(EtcdRecords, OfAnUnknownVersionAreRefusedAndLeaveTheViewAsItWas) {
  for (const auto& key : {SettingsKey(), MemberKey("n"), OwnerKey(LogId{0}), CompleteKey()}) {
    View view;
    EXPECT_TRUE(FailedWith(Attempt([&] { view.Merge({key, PackVersioned(2, Empty{}), 1}); }),
                           Fault::kRefused, "format version 2; this build reads version 1"));
    EXPECT_TRUE(view.records().empty());
  }
}

}  // namespace
}  // namespace harbor
