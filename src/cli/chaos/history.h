#pragma once

// What clients sent to one log and got back, while one site was its source and the other its
// standby. Linearizability is local, so a log has it if each of its objects does.

#include <array>
#include <map>
#include <vector>

#include "core/base/types.h"

namespace harbor::load {

struct Span {
  Instant start;
  Instant end;
};

// Names a write. Never 0.
using Token = uint32_t;

// Each write to one of the first three makes its next version, and the reply tells which.
enum Object : uint8_t {
  kCounter,   // INCR, or SET under WATCH.
  kList,      // APPEND of a token.
  kLedger,    // A transaction that appends a token and moves a sum between two other keys.
  kRegister,  // SET of a token.
};
constexpr size_t kVersionedObjects = 3;
constexpr std::array<std::string_view, 4> kObjectNames = {"counter", "list", "ledger", "register"};

struct State {
  uint64_t version = 0;       // Of a register: its token, or 0.
  std::vector<Token> tokens;  // Only in reads of a list or ledger.
};

enum class Outcome : uint8_t { kDone, kRefused, kUnknown };

struct Operation {
  Span span;
  Token token = 0;  // 0 for a read.
  Outcome outcome = Outcome::kDone;
  State state;  // If done: what a read saw, or a write made.

  bool is_write() const { return token != 0; }
  bool done() const { return outcome == Outcome::kDone; }
};

// One atomic read of the standby.
struct Snapshot {
  Span span;
  std::array<State, kVersionedObjects> states;
};

// One object of each kind. Clients move on to a new group before its lists grow long.
struct Group {
  std::array<std::vector<Operation>, kObjectNames.size()> operations;
  std::vector<Snapshot> snapshots;
};

enum class Gauge : uint8_t { kSourceLast, kWatermark, kStandbyLast, kTrimmedThrough };

struct Reading {
  Span span;
  Gauge gauge;
  Position position;
};

struct SeenEntry {
  Position position;
  uint64_t digest;
};

struct LogHistory {
  std::map<uint32_t, Group> groups;
  // By its end, the standby held all that was done at the source before its start.
  std::vector<Span> covers;
  std::vector<Reading> readings;
  std::vector<SeenEntry> entries;  // From either site.
};

}  // namespace harbor::load
