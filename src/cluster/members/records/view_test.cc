#include "cluster/members/records/view.h"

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

TEST(EtcdRecords, OfEarlierReleasesAreRead) {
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
  const Bytes earlier = FromHex("019da16ea172a161a16ca163a16809c305c20302c2");
  EXPECT_EQ(PackMeta(UnpackMeta<Member>(earlier)), PackMeta(member));
}

// Settings and roles pack themselves, so the snapshot of formats has only these fields' names.
TEST(EtcdRecords, DerivedFieldsOfSettingsKeepTheirBytes) {
  const Peer peer{"dr", {"h:1"}, {{"k"}}, 7, true};
  Settings settings{3, ClusterId{4}, "p", {10, 4}, 400, 5, Role::kPrimary, 6, {peer}, 9};
  settings.followed = {ClusterId{10}, 6, 11};
  settings.role = RoleState(roles::GoingBack{8}, {ClusterId{10}, 7, 12});
  settings.leader = "l";
  settings.level = FormatLevel{1};
  EXPECT_EQ(Hex(PackMeta(settings)),
            "01dc00160304a170920a04cd01900503069196a2647291a3683a319191a16b07c3000809930a060b0090c0"
            "900093089108930a070ca16cc092900001");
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
