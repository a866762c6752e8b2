// Other nodes depend on these. If one must change, so must the wire's version.

#include "storage/blocks/messages.h"

#include "storage/blocks/complete_copy.h"
#include "testkit/fakes/pinned_message.h"

namespace harbor {
namespace {

const CopyId kCopy{.log = LogId{7}, .epoch = Epoch{8}, .serial = 9, .kind = StreamKind::kLog};
constexpr Incarnation kIncarnation{11};

TEST(GoldenMessages, Writes) {
  ExpectPinned("blocks.append",
               AppendBlocks{.copy = kCopy,
                            .incarnation = kIncarnation,
                            .offset = 300,
                            .priority = Priority::kRepair,
                            .bytes = "ab"},
               R"([[7,8,9,2], 11, 300, 4, "ab"])");
  ExpectPinned("blocks.complete",
               CompleteCopy{.epoch = Epoch{5}, .copy = kCopy, .offset = 300, .bytes = "ab"},
               R"([5, [7,8,9,2], 300, "ab"])");
  ExpectPinned("blocks.delete", DeleteCopies{.epoch = Epoch{5}, .copies = {kCopy}},
               "[5, [[7,8,9,2]]]");
}

TEST(GoldenMessages, Fences) {
  ExpectPinned("blocks.fence", FenceLog{.epoch = Epoch{5}, .copy = kCopy}, "[5, [7,8,9,2]]");
  ExpectPinned(FenceReply{.incarnation = kIncarnation, .length = 0, .committed = 3}, "[11, 0, 3]");
  ExpectPinned(FenceReply{.incarnation = kIncarnation}, "[11, null, 0]");
  ExpectPinned("blocks.committed", NoteCommitted{.copy = kCopy, .length = 3}, "[[7,8,9,2], 3]");
  ExpectPinned("blocks.vouch",
               VouchForOwner{.log = LogId{7}, .epoch = Epoch{5}, .incarnation = kIncarnation},
               "[7, 5, 11]");
}

TEST(GoldenMessages, Reads) {
  const ByteRange range{.offset = 30, .size = 40};
  const CellSum sum{.format = {.extent = kCopy, .block = 3, .cell_bytes = 4096}, .factors = {}};
  ExpectPinned("blocks.read",
               ReadBlocks{.copy = kCopy, .offset = 30, .size = 40, .priority = Priority::kScrub},
               "[[7,8,9,2], 30, 40, 5]");
  ExpectPinned(
      "blocks.ranges",
      ReadRanges{.copy = kCopy, .ranges = {range}, .priority = Priority::kFlush, .sum = sum},
      R"([[7,8,9,2], [[30,40]], 2, [[[7,8,9,2], 3, 4096], ""]])");
  ExpectPinned("blocks.copies", ReadCopies{.reads = {{.copy = kCopy, .range = range}}},
               "[[[[7,8,9,2], [30,40]]]]");
  ExpectPinned("blocks.salvage", SalvageBlocks{.copy = kCopy, .offset = 30, .size = 40},
               "[[7,8,9,2], 30, 40]");
  ExpectPinned(Salvaged{.bytes = "ab", .unreadable_until = 30}, R"(["ab", 30])");
  ExpectPinned("blocks.list", ListCopies{.log = LogId{7}}, "[7]");
  ExpectPinned(
      CopyList{
          .incarnation = kIncarnation, .copies = {{.id = kCopy, .length = 40}}, .table_bytes = 50},
      "[11, [[[7,8,9,2], 40]], 50]");
}

}  // namespace
}  // namespace harbor
