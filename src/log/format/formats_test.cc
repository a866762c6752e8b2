// What earlier releases stored is read, and what later ones might is refused.

#include "core/base/checksum.h"
#include "testkit/fakes/log_rig.h"
#include "testkit/fakes/sample_edits.h"
#include "testkit/fakes/test_errors.h"

namespace harbor {
namespace {

Bytes InOneStripe(BytesView record, std::optional<Extent> self = {}) {
  return TakeDirectoryStripe({}, record, kMiB, std::move(self)).bytes();
}

Bytes FromHex(const std::string& text) {
  Bytes bytes;
  for (size_t at = 0; at < text.size(); at += 2) {
    bytes += static_cast<char>(std::stoi(text.substr(at, 2), nullptr, 16));
  }
  return bytes;
}

TEST(EarlierReleases, DirectoryEdits) {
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
  const Bytes record = UnpackStripe<DirectoryStripe>({}, stripe).part;
  EXPECT_EQ(Pack(UnpackWhole<std::vector<Edit>>("edits", record)), Pack(SampleEdits()));
}

TEST(EarlierReleases, DirectoryEditsOfRelease3) {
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
  const Bytes record = UnpackStripe<DirectoryStripe>({}, stripe).part;
  EXPECT_EQ(Pack(UnpackWhole<std::vector<Edit>>("edits", record)), Pack(SampleEdits()));
}

TEST(EarlierReleases, DirectorySnapshot) {
  const DirectoryState state = SampleState();
  const Bytes stripe = InOneStripe(PackSnapshot(state), SampleExtent(5, StreamKind::kDirectory));
  const std::vector<Stripe> stripes = {{0, 1, stripe}};
  EXPECT_EQ(PackSnapshot(ReplayDirectory({}, stripes).state), PackSnapshot(state));
  // As earlier releases wrote it.
  const Bytes earlier = FromHex(
      "0193d9ebc0019e9d0100a2647292010200000100900000930000000091919801212201912300000093a1"
      "7091a3683a319191a16b96c22301a1720c21920a63919594070201020b1464659a940702020292010192"
      "93cd012c9407020202059309940702020206281801009000c29a94070203029201019293cd012c940702"
      "0302059309940702030206281801009000c282a16293a091940702040318a16d93a27879900291940a92"
      "0c646683a16193a091940702040318a162c0a16dc00fc00093920000009003ac02090807020102080101"
      "0028180100020702040312010101281801000503010403020108070605c29a94070205019201019293cd"
      "012c9407020501059309940702050106281801009000c2");
  EXPECT_EQ(PackSnapshot(ReplayDirectory({}, std::vector<Stripe>{{0, 1, earlier}}).state),
            PackSnapshot(state));
}

TEST(EarlierReleases, Grant) {
  EXPECT_EQ(Unpack<Grant>(FromHex("939203010991cd4e20")),
            (Grant{{Epoch{3}, 1}, TermId{9}, {LogId{20000}}}));
}

TEST(EarlierReleases, Pointer) {
  const Pointer pointer{SampleExtent(5, StreamKind::kDirectory),
                        Pointer::Ends{{40, 0}, {50, 30, "z"}, {20, 0}}};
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
  Append(open_, PackStripe({}, LogStripe{}).bytes(), 2);
  ExpectRefusal("a block");
}

TEST_F(UnknownVersion, OfBlocksIsNotReportedAsDamageByAReader) {
  Append(open_, PackStripe({}, LogStripe{}).bytes(), 2);
  const uint64_t offset = std::exchange(open_.length, 2 * open_.length);
  const DamageReport report = [](const CopyId&, const Holder&) { ADD_FAILURE(); };
  const auto read =
      rig_.world.Attempt(ReadStripes(rig_.cluster, open_, offset, kMiB, Priority::kRead, report));
  EXPECT_TRUE(FailedWith(read, Fault::kUnavailable, "format version 2"));
}

}  // namespace
}  // namespace harbor
