// Stored data depends on these bytes. If one must change, so must its version and docs/formats.md.

#include "core/base/checksum.h"
#include "testkit/fakes/log_rig.h"
#include "testkit/fakes/test_errors.h"

namespace harbor {
namespace {

Extent SampleExtent(uint64_t serial, StreamKind kind) {
  const CopyId id{LogId{7}, Epoch{2}, serial, kind};
  Extent extent{id, {1, 1}, {{NodeId{300}, id, Incarnation{5}}, {NodeId{9}, id, Incarnation{6}}}};
  extent.length = 40;
  extent.payload_bytes = 24;
  extent.stripes = 1;
  if (kind == StreamKind::kTable) {
    extent.layout = Layout::kPlainCells;
    extent.checksums = {0x01020304, 0x05060708};
  }
  return extent;
}

Segment SampleSegment() { return {SampleExtent(1, StreamKind::kLog).id, 11, 20, 100, 101}; }

// Each part of an edit, in an order that is valid.
std::vector<Edit> SampleEdits() {
  const Extent table = SampleExtent(4, StreamKind::kTable);
  const Holder rebuilt{NodeId{8}, {LogId{7}, Epoch{3}, 1, StreamKind::kTable}};
  return {
      {.settings = Settings{.version = 1, .name = "dr"},
       .term = Term{1, TermId{33}, ClusterId{34}, 1, {ClusterId{35}}},
       .origin = Origin{"p", {"h:1"}, {{"k"}}},
       .start_after = Applied{10, 99},
       .seed = Seed{false, ClusterId{35}, 1, "r", 12, TermId{33}}},
      {.roll = Edit::Roll{SampleExtent(1, StreamKind::kLog), SampleSegment(),
                          SampleExtent(2, StreamKind::kLog), SampleExtent(3, StreamKind::kLog)},
       .write_file = Edit::WriteFile{.name = "a", .extents = {table}},
       .checkpoint = Checkpoint{10, {12, 100}, 102}},
      {.write_file = Edit::WriteFile{"m", "xy", true},
       .move_file = Edit::MoveFile{"a", "b"},
       .replace_holder = Edit::ReplaceHolder{table.id, 1, rebuilt},
       .trim = Edit::Trim{1, 0, 10},
       .rewind_to = 15},
  };
}

Bytes InOneStripe(BytesView record, std::optional<Extent> self = {}) {
  return TakeDirectoryStripe(record, kMiB, std::move(self));
}

TEST(GoldenBytes, DirectoryEdits) {
  EXPECT_EQ(
      Hex(InOneStripe(Pack(SampleEdits()))),
      "0193da018593dc0020dc00160100a2647292010200000100900000930000000090c0900093009093000000a0c092"
      "9000029e012122019123000000009400000000c0c09500900000c200c0c0c0c0c0c093a17091a3683a319191a16b"
      "920a6396c22301a1720c21c000c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0dc0020c0c0949a94070201029201"
      "019293cd012c9407020102059309940702010206281801009000c29594070201020b1464659a9407020202920101"
      "9293cd012c9407020202059309940702020206281801009000c29a94070203029201019293cd012c940702030205"
      "9309940702030206281801009000c294a161a0c2919a94070204039201019293cd012c9407020403059309940702"
      "0403062818010192ce01020304ce0506070800c2c0c0940a920c646680c0c0c0c0c000c0c0c0c0c0c0c0c0c0c0c0"
      "c0c0c0c0c0c0c0c0dc0020c0c0c094a16da27879c39092a161a162939407020403019308940703010300c0940100"
      "0ac0c0c0c00f00c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c0c2c0");
  EXPECT_EQ(Hex(Pack(Edit::Narrow{SampleSegment().extent, 0b1101})), "9294070201020d");
}

Bytes FromHex(const std::string& text) {
  Bytes bytes;
  for (size_t at = 0; at < text.size(); at += 2) {
    bytes += static_cast<char>(std::stoi(text.substr(at, 2), nullptr, 16));
  }
  return bytes;
}

TEST(GoldenBytes, DirectoryEditsOfEarlierReleases) {
  const Stripe stripe{
      .payload = FromHex(
          "0193da0126939e9d0100a2647292010200000100900000930000000098012122019123000000c0c0c0c0"
          "c0c093a17091a3683a319191a16b920a6396c22301a1720c21c000c09ec0c0949a940702010292010192"
          "93cd012c9407020102059309940702010206281801009000c29594070201020b1464659a940702020292"
          "01019293cd012c9407020202059309940702020206281801009000c29a94070203029201019293cd012c"
          "9407020302059309940702030206281801009000c294a161a0c2919a94070204039201019293cd012c94"
          "070204030593099407020403062818010192ce01020304ce0506070800c2c0c0940a920c646680c0c0c0"
          "c0c000c09ec0c0c094a16da27879c39092a161a162939407020403019308940703010300c09301000ac0"
          "c0c00f00c0c2c0")};
  const Bytes record = UnpackStripe<DirectoryStripe>(stripe).part;
  EXPECT_EQ(Pack(UnpackWhole<std::vector<Edit>>("edits", record)), Pack(SampleEdits()));
}

TEST(GoldenBytes, DirectoryEditsOfRelease3) {
  const Stripe stripe{
      .payload = FromHex(
          "0193da015d93dc001adc00110100a2647292010200000100900000930000000090c090009c0121220191"
          "230000000093000000c200c0c0c0c0c0c093a17091a3683a319191a16b920a6396c22301a1720c21c000"
          "c0c0c0c0c0c0c0c0c0c0c0c0c0dc001ac0c0949a94070201029201019293cd012c940702010205930994"
          "0702010206281801009000c29594070201020b1464659a94070202029201019293cd012c940702020205"
          "9309940702020206281801009000c29a94070203029201019293cd012c94070203020593099407020302"
          "06281801009000c294a161a0c2919a94070204039201019293cd012c9407020403059309940702040306"
          "2818010192ce01020304ce0506070800c2c0c0940a920c646680c0c0c0c0c000c0c0c0c0c0c0c0c0c0c0"
          "c0c0c0dc001ac0c0c094a16da27879c39092a161a162939407020403019308940703010300c09301000a"
          "c0c0c00f00c0c0c0c0c0c0c0c0c0c0c0c0c0c2c0")};
  const Bytes record = UnpackStripe<DirectoryStripe>(stripe).part;
  EXPECT_EQ(Pack(UnpackWhole<std::vector<Edit>>("edits", record)), Pack(SampleEdits()));
}

TEST(GoldenBytes, DirectorySnapshot) {
  DirectoryState state;
  for (const Edit& edit : SampleEdits()) {
    state.Apply(edit);
  }
  const Bytes stripe = InOneStripe(PackSnapshot(state), SampleExtent(5, StreamKind::kDirectory));
  EXPECT_EQ(
      Hex(stripe),
      "0193da01338802dc0020dc00160100a2647292010200000100900000930000000090c0900093009093000000a0c0"
      "9290000291919e012122019123000000009400000000c0c09500900000c20093a17091a3683a319191a16b96c223"
      "01a1720c21920a63919594070201020b1464659a94070202029201019293cd012c94070202020593099407020202"
      "06281801009000c29a94070203029201019293cd012c9407020302059309940702030206281801009000c282a162"
      "93a091940702040318a16d93a27879900291940a920c646683a16193a091940702040318a162c0a16dc00fc00094"
      "9200000090909080c00000c0c0c0c0c0c0c092909092940000000090909490908093000000920000c003ac020908"
      "070201020801010028180100020702040312010101281801000503010403020108070605c29a9407020501920101"
      "9293cd012c9407020501059309940702050106281801009000c2");
  const std::vector<Stripe> stripes = {{0, 1, stripe}};
  EXPECT_EQ(PackSnapshot(ReplayDirectory(stripes).state), PackSnapshot(state));
  // As earlier releases wrote it.
  const Bytes earlier = FromHex(
      "0193d9ebc0019e9d0100a2647292010200000100900000930000000091919801212201912300000093a1"
      "7091a3683a319191a16b96c22301a1720c21920a63919594070201020b1464659a940702020292010192"
      "93cd012c9407020202059309940702020206281801009000c29a94070203029201019293cd012c940702"
      "0302059309940702030206281801009000c282a16293a091940702040318a16d93a27879900291940a92"
      "0c646683a16193a091940702040318a162c0a16dc00fc00093920000009003ac02090807020102080101"
      "0028180100020702040312010101281801000503010403020108070605c29a94070205019201019293cd"
      "012c9407020501059309940702050106281801009000c2");
  EXPECT_EQ(PackSnapshot(ReplayDirectory(std::vector<Stripe>{{0, 1, earlier}}).state),
            PackSnapshot(state));
}

TEST(GoldenBytes, LogStripe) {
  Bytes effects;
  AppendEffect(effects, {.kind = EffectKind::kPutString, .key = "k", .value = "v", .deadline = 9});
  AppendEffect(effects, {.kind = EffectKind::kPutHash, .key = "h", .field_count = 1});
  AppendEffect(effects, {.kind = EffectKind::kPutField, .key = "h", .field = "f", .value = "w"});
  Bytes entries;
  AppendEntry(entries, 300, effects);
  const LogStripe stripe{{PlainChunk(ParseRun(21, entries))},
                         LogStripe::Predecessor{SampleSegment(), 40, 24, 1, 0b101},
                         0b11};
  EXPECT_EQ(Hex(PackStripe(stripe)),
            "019391961515cd012ccd012cc2b4ac021181016b0176090301680105016801660177959594070201020b"
            "1464652818010503");
}

TEST(GoldenBytes, GrantsAndMishaps) {
  const Grant own{{Epoch{3}, 1}, TermId{}, {LogId{20000}}, {Epoch{5}}};
  EXPECT_EQ(Hex(Pack(own)), "949203010091cd4e209105");
  EXPECT_EQ(Hex(Pack(Mishaps{.lost_in = Epoch{6}, .doubted_in = Epoch{7}})), "920607");
  // As earlier releases wrote it.
  EXPECT_EQ(Unpack<Grant>(FromHex("939203010991cd4e20")), (Grant{own.id, TermId{9}, own.streams}));
}

TEST(GoldenBytes, Pointer) {
  const Pointer pointer{SampleExtent(5, StreamKind::kDirectory),
                        Pointer::Ends{{40, 0}, {50, 30, "z"}, {20, 0}}};
  EXPECT_EQ(Hex(PackMeta(pointer)),
            "01949a94070205019201019293cd012c9407020501059309940702050106281801009000c293942800c0"
            "c294321ea17ac2941400c0c200c0");
  // As earlier releases wrote it.
  const Bytes earlier = FromHex(
      "01939a94070205019201019293cd012c9407020501059309940702050106281801009000c293932800c0"
      "93321ea17a931400c000");
  EXPECT_EQ(PackMeta(UnpackMeta<Pointer>(earlier)), PackMeta(pointer));
}

// A log as a later build might have left it.
class UnknownVersion : public testing::Test {
 protected:
  UnknownVersion() {
    context_ = rig_.Win();
    const TakenOver taken = rig_.world.Run(TakeOver(*context_));
    rig_.world.RunFor(1s);
    directory_ = taken.directory->extents().back();
    open_ = taken.writer->open();
  }

  void Append(const Extent& extent, BytesView payload, uint8_t block_version = 1) {
    const StripeId place{extent.id, extent.length};
    std::vector<Bytes> blocks = EncodeStripe(extent.code, place, payload);
    for (Bytes& block : blocks) {
      block[4] = static_cast<char>(block_version);
      const uint32_t checksum = Crc32c(BytesView(block).substr(4), ChecksumSeed(place));
      std::memcpy(block.data(), &checksum, sizeof checksum);
    }
    rig_.world.Run(
        AppendToHolders(rig_.cluster, extent, extent.length, blocks, Priority::kCommit, 1s));
  }

  void ExpectRefusal(std::string_view what) {
    context_ = rig_.Win();
    const Bytes pointer = context_->claim.pointer();
    EXPECT_TRUE(
        FailedWith(rig_.world.Attempt(TakeOver(*context_)), Fault::kRefused,
                   fmt::format("{} has format version 2; this build reads version 1", what)));
    EXPECT_EQ(rig_.world.etcd().Get(PointerKey(LogRig::kLog)).value, pointer);
  }

  LogRig rig_{{2, 2}, 4};
  std::unique_ptr<LogContext> context_;
  Extent directory_;
  Extent open_;
};

TEST_F(UnknownVersion, OfThePointerIsRefused) {
  rig_.world.Run(context_->claim.MovePointer(PackVersioned(2, Pointer{directory_})));
  ExpectRefusal("a record in etcd");
}

TEST_F(UnknownVersion, OfADirectoryStripeIsRefused) {
  Append(directory_, PackVersioned(2, DirectoryStripe{}));
  ExpectRefusal("a log or directory stripe");
}

TEST_F(UnknownVersion, OfALogStripeIsRefused) {
  Append(open_, PackVersioned(2, LogStripe{}));
  ExpectRefusal("a log or directory stripe");
}

TEST_F(UnknownVersion, OfBlocksIsRefusedAndNotDroppedAsATornTail) {
  Append(open_, PackStripe(LogStripe{}), 2);
  ExpectRefusal("a block");
}

TEST_F(UnknownVersion, OfBlocksIsNotReportedAsDamageByAReader) {
  Append(open_, PackStripe(LogStripe{}), 2);
  const uint64_t offset = std::exchange(open_.length, 2 * open_.length);
  const DamageReport report = [](const CopyId&, const Holder&) { ADD_FAILURE(); };
  const auto read =
      rig_.world.Attempt(ReadStripes(rig_.cluster, open_, offset, kMiB, Priority::kRead, report));
  EXPECT_TRUE(FailedWith(read, Fault::kUnavailable, "format version 2"));
}

}  // namespace
}  // namespace harbor
