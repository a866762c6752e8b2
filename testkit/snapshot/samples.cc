// Prints the snapshot's lines for the formats that are packed by hand: a sample of each. A sample
// that has been released must stay as it is, so give a new form a new one.

#include "cluster/members/records/record_check.h"
#include "core/cipher/keyring.h"
#include "core/erasure/overlap.h"
#include "core/erasure/table_layout.h"
#include "core/system/frames.h"
#include "log/format/directory_format.h"
#include "node/joining/identity.h"
#include "storage/blocks/journal_format.h"
#include "testkit/fakes/sample_edits.h"
#include "testkit/fakes/sample_effect.h"
#include "testkit/fakes/test_bytes.h"

namespace harbor {
namespace {

constexpr Code kWide{10, 4};

void Show(std::string_view name, BytesView bytes) {
  fmt::print("bytes {} = {}\n", name, Hex(bytes));
}

// The parity was also worked out without ISA-L.
void ShowBlocks() {
  const StripeId stripe{{LogId{3}, Epoch{7}, 11, StreamKind::kLog}, 4096};
  const std::vector<Bytes> blocks = EncodeStripe(kWide, stripe, "abcdefghijklmnopqrst");
  for (size_t i = kWide.k - 1; i < kWide.width(); ++i) {
    Show(fmt::format("block {}", i), blocks[i]);
  }
  Show("block-that-overlaps", EncodeOverlapping(kWide, stripe, "abcdefghij", 2, 3).back());
}

void ShowEncrypted() {
  const CipherKey key = CipherKey::FromText(std::string(64, 'a'), "the sample", 3);
  Keyring ring([&key] { return DataKeys{.live = {{key.id(), key}}}; },
               [] { return Bytes(kSaltBytes, 's'); });
  ring.Reload();
  ring.Use(key.id());
  Show("encrypted-payload", ring.Seal("abcdefghij"));
  Bytes table = "abcdefghij";
  ring.BeginTable()->cipher.Apply(4099, table);
  Show("encrypted-table", table);
}

void ShowTables() {
  constexpr size_t kSize = 200'000;
  for (const Layout kind :
       {Layout::kPlainCells, Layout::kPiggybackedCells, Layout::kLayeredCells}) {
    const TableLayout layout({LogId{3}, Epoch{7}, 11, StreamKind::kTable}, kWide, kind, kSize);
    sim::Rng rng(kSize);
    uint32_t checksum = 0;
    for (const Bytes& copy : layout.Encode(RandomBytes(rng, kSize))) {
      checksum = layout.CopyChecksum(copy, checksum);
    }
    fmt::print("checksum table-layout {} = {}\n", Raw(kind), checksum);
  }
}

void ShowFiles() {
  const std::vector<JournalRecord> records = {
      {.copy = {LogId{7}, Epoch{8}, 9, StreamKind::kLog}, .offset = 300, .bytes = "ab"},
      {.copy = {LogId{7}, Epoch{8}, 10, StreamKind::kDirectory}, .deletes = true}};
  Show("journal-group", EncodeGroup(0x1122334455667788, records));
  Show("identity-file", PackIdentity({ClusterId{4}, "n", 2}));
  fmt::print("name label = {}\n", PathOf(BlocksLabel{ClusterId{4}, NodeId{5}}));
}

void ShowSealedExtents() {
  Bytes bytes;
  SampleState().extents.AppendTo(bytes);
  Show("sealed-extents", bytes);
}

void ShowEntries() {
  Bytes effects;
  AppendEffect(effects, {.kind = EffectKind::kPutString, .key = "k", .value = "v", .deadline = 9});
  AppendEffect(effects, {.kind = EffectKind::kPutHash, .key = "h", .field_count = 1});
  AppendEffect(effects, {.kind = EffectKind::kPutField, .key = "h", .field = "f", .value = "w"});
  Bytes entry;
  AppendEntry(entry, 300, effects);
  Show("entry", entry);

  effects.clear();
  AppendEffect(effects, {.kind = EffectKind::kPutHash,
                         .key = "h",
                         .field_count = 1,
                         .deadline = {300, 7},
                         .names = "\1f"});
  Show("effect-with-names-and-gaps", effects);

  Show("rows-of-a-seed", Pack(Rows{{"k", "v"}}));

  for (const KindTraits& traits : kEffectKinds) {
    const SampleEffect sample(traits);
    fmt::print("effect {} = level {} bytes {} row {}:{}\n", Raw(traits.kind), Raw(traits.level),
               Hex(sample.encoded), Hex(sample.change.key), Hex(sample.row_value));
  }
}

void ShowEtcd() {
  Show("etcd-seal", SealRecord(CompleteKey(), PackMeta(WallMs{300})));
  fmt::print("name etcd-keys = {} {} {} {} {} {}\n", SettingsKey(),
             LineageKey({.id = ClusterId{0xab}, .generation = 2}), MemberKey("n1"),
             OwnerKey(LogId{7}), CompleteKey(), PointerKey(LogId{7}));
  fmt::print("name node-id = {:08x}\n", Raw(NodeIdOf("123456789")));
}

void ShowFrames() {
  const Envelope envelope{{ClusterId{1}, NodeId{2}, Incarnation{3}},
                          {ClusterId{4}, NodeId{5}, Incarnation{6}}};
  FrameWriter writer;
  const auto take = [&writer](size_t limit = SIZE_MAX) {
    Bytes out;
    writer.Fill(out, limit);
    return out;
  };
  Show("wire-preface", take());
  writer.Push({FrameKind::kRequest, Priority::kRepair, {}, 0x12, "method.18", "ab", envelope});
  Show("wire-envelope-request", take());
  writer.Push({FrameKind::kFailure, Priority::kRead, Fault::kFenced, 0x13, "", "no", envelope});
  writer.PushSignal(FrameKind::kPing);
  writer.PushSignal(FrameKind::kPong);
  Show("wire-ping-pong-failure", take());
  writer.Push({FrameKind::kReply, Priority::kCommit, {}, 0x14, "", Bytes(kKiB + 1, 'x'), envelope});
  Show("wire-reply-header", take(1).substr(0, sizeof(FrameHeader)));
  Show("wire-more", take());
}

}  // namespace
}  // namespace harbor

int main() {
  fmt::print("ceiling = {}\n", Raw(harbor::BuildCeiling()));
  harbor::ShowBlocks();
  harbor::ShowEncrypted();
  harbor::ShowTables();
  harbor::ShowFiles();
  harbor::ShowSealedExtents();
  harbor::ShowEntries();
  harbor::ShowEtcd();
  harbor::ShowFrames();
}
