#pragma once

// For tests only.

#include "log/format/formats.h"

namespace harbor {

inline Extent SampleExtent(uint64_t serial, StreamKind kind) {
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

inline Segment SampleSegment() { return {SampleExtent(1, StreamKind::kLog).id, 11, 20, 100, 101}; }

// Each part of an edit, in an order that is valid.
inline std::vector<Edit> SampleEdits() {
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

inline DirectoryState SampleState() {
  DirectoryState state;
  for (const Edit& edit : SampleEdits()) {
    state.Apply(edit);
  }
  return state;
}

}  // namespace harbor
