#pragma once

// A branch is a writable copy of a cluster at one moment. For each of the cluster's logs, its
// *parent*, it has a log of its own, which begins with the tables that the parent has pinned.
//
// Invariants, which testkit/model/branches.pml checks:
// 1. A number is given once, and log ids follow from it. So no copy, pin or message of one branch
//    can pass for another's. A parent binds the number before it pins, so `recover` keeps it taken.
// 2. Only the parent repairs and deletes what it lends. It releases a pin, and nodes delete a
//    branch's own copies, only once settings show that the branch has ended.
// 3. A branch's log takes writes only while it has bound kOpen. A branch that has been open ends
//    only after its logs and a parent have bound kClosing. So no former owner answers afterwards,
//    and `recover` does not bring it back.
// 4. A branch's log binds settings with no peer and no reign, and those never become the cluster's.

#include <vector>

#include "core/base/pack.h"
#include "core/base/slots.h"

namespace harbor {

constexpr uint32_t kMostBranches = 4;
// Above the ids of all logs and streams.
constexpr uint32_t kFirstBranchLog = 65536;

inline bool IsBranchLog(LogId log) { return Raw(log) >= kFirstBranchLog; }
inline uint32_t BranchNumberOf(LogId log) { return (Raw(log) - kFirstBranchLog) / kSlots; }
inline LogId ParentOf(LogId log) { return LogId{(Raw(log) - kFirstBranchLog) % kSlots}; }
// The id in the keys of a log's records in etcd. Branches take turns at these, so that etcd does
// not grow with each drill.
inline LogId RecordIdOf(LogId log) {
  if (!IsBranchLog(log)) return log;
  return LogId{kFirstBranchLog + (Raw(log) - kFirstBranchLog) % (kMostBranches * kSlots)};
}

struct Branch {
  // A branch only goes forward. It may end from any stage but kOpen.
  enum class Stage : uint8_t {
    kPinning = 1,  // It has no logs yet.
    kFilling = 2,  // Its logs replay their parents' entries, and then stand at the moment.
    kOpen = 3,
    kClosing = 4,
  };

  uint32_t number = 0;
  std::string name;
  Stage stage = Stage::kPinning;
  WallMs moment_ms = 0;      // The date of the state that it began with.
  uint16_t port_offset = 0;  // From each node's client port. With 0 it has no ports.
  // Of the reign against which a reseed exported what this has. Stored from kSafeguards on.
  // Invariant: only a copy from that reign, or one with all its entries, takes its place.
  Added<uint64_t> source_stamp;

  bool HasLogs() const { return stage != Stage::kPinning; }
  bool HasPorts() const {
    return port_offset != 0 && (stage == Stage::kFilling || stage == Stage::kOpen);
  }
  LogId LogFor(LogId parent) const {
    return LogId{kFirstBranchLog + number * kSlots + Raw(parent)};
  }
  // Where it is served by the node that has this "host:port" for clients.
  std::string AddressBeside(std::string_view client_address) const;
  HARBOR_FIELDS(number, name, stage, moment_ms, port_offset, source_stamp);
};

// Those of one cluster.
struct Branches {
  std::vector<Branch> all;
  uint32_t next_number = 0;  // No branch has had this number, or a later one.

  // These yield null if there is none.
  const Branch* Named(std::string_view name) const;
  const Branch* Numbered(uint32_t number) const;
  const Branch* Of(LogId log) const;
  // A number that is yet to be given has not ended, so older settings never rule a branch out.
  bool HasEnded(uint32_t number) const { return number < next_number && !Numbered(number); }
  bool HasEnded(LogId log) const { return IsBranchLog(log) && HasEnded(BranchNumberOf(log)); }
  // The logs that exist, in a cluster with so many of its own.
  std::vector<LogId> Logs(uint32_t parents) const;

  // Gives it a number. Throws kRefused if its name is taken, or there are too many.
  const Branch& Add(Branch branch, uint32_t parents);
  void Advance(uint32_t number, Branch::Stage stage);
  void End(uint32_t number);

  HARBOR_FIELDS(all, next_number);
};

}  // namespace harbor
