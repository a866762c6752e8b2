#pragma once

// Which logs a cluster has, and which of them owns each slot. See journal/log-map.md.
//
// 1. Every slot has exactly one log. The logs with which the cluster was created, its *first*
//    logs, divide the slots into equal runs. A *child* then takes some from an earlier log.
// 2. The ids are those below `size()`, with no holes. A log may have no slots.
// 3. The map is a function of the number of first logs and of each child's latest record, so the
//    order in which a node hears of children does not matter.

#include <map>
#include <memory>
#include <vector>

#include "core/base/pack.h"
#include "core/base/slots.h"

namespace harbor {

struct SlotRun {
  uint32_t first = 0;
  uint32_t end = 0;  // One past the last.

  bool operator==(const SlotRun&) const = default;
  HARBOR_FIELDS(first, end);
};

// A log that is made by splitting another.
struct ChildLog {
  LogId parent{};
  std::vector<SlotRun> slots;  // In order, and apart.
  bool has_taken = false;      // Until then the slots are still the parent's.

  bool operator==(const ChildLog&) const = default;
  HARBOR_FIELDS(parent, slots, has_taken);
};

// All the children of one cluster. A copy is cheap, and does not change with its original.
class Splits {
 public:
  using Children = std::map<LogId, ChildLog>;

  // Adds or replaces a child. Throws kCorrupt, and changes nothing, if no split could make it.
  void Set(LogId id, ChildLog child);
  const Children& children() const;

  LogId LogOf(uint16_t slot, uint32_t first_logs) const {
    if (table_ != nullptr && table_->takers[slot] != 0) return LogId{table_->takers[slot]};
    return LogId{slot * first_logs / kSlots};
  }
  uint32_t CountLogs(uint32_t first_logs) const {
    return table_ != nullptr && table_->end_id > first_logs ? table_->end_id : first_logs;
  }

  bool operator==(const Splits& other) const { return children() == other.children(); }

  template <class Packer>
  void msgpack_pack(Packer& packer) const {
    packer.pack(children());
  }
  void msgpack_unpack(const msgpack::object& packed);

 private:
  struct Table {
    Children children;
    uint32_t end_id = 0;
    // By slot, the last child to have taken it, or 0.
    std::vector<uint16_t> takers = std::vector<uint16_t>(kSlots);

    void NoteTaken(LogId id, const ChildLog& child);
  };

  std::shared_ptr<Table> table_;  // Null if there is no child.
};

struct LogMap {
  struct Run {
    SlotRun slots;
    LogId log{};

    bool operator==(const Run&) const = default;
  };

  uint32_t first_logs = 0;
  Splits splits;

  uint32_t size() const { return splits.CountLogs(first_logs); }
  LogId LogOf(uint16_t slot) const { return splits.LogOf(slot, first_logs); }
  // Its lowest, unless it has none.
  std::optional<uint16_t> FirstSlotOf(LogId log) const;
  // All slots in order, in runs that are as long as they can be.
  std::vector<Run> Runs() const;
  // For a record that has the number of logs, which says all until one has a child.
  Added<LogMap> IfSplit() const;

  bool operator==(const LogMap&) const = default;
  HARBOR_FIELDS(first_logs, splits);
};

}  // namespace harbor
