#include "cli/chaos/checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "cli/load/clock.h"

namespace harbor::load {
namespace {

// The highest value that anything finished before a given time had seen.
template <class Value>
class Floor {
 public:
  explicit Floor(Value least) : steps_{{Instant::min(), least}} {}

  void Add(Instant end, Value value) {
    auto step = steps_.upper_bound(end);
    if (std::prev(step)->second >= value) return;
    while (step != steps_.end() && step->second <= value) {
      step = steps_.erase(step);
    }
    steps_[end] = value;
  }

  // When it was first seen, and the value.
  std::pair<Instant, Value> Before(Instant time) const {
    const auto step = steps_.lower_bound(time);
    return step == steps_.begin() ? *step : *std::prev(step);
  }

 private:
  std::map<Instant, Value> steps_;
};

Floor<uint64_t> FloorOf(const std::vector<Operation>& operations) {
  Floor<uint64_t> floor(0);
  for (const Operation& operation : operations) {
    if (operation.done()) floor.Add(operation.span.end, operation.state.version);
  }
  return floor;
}

std::string CheckRealTime(const std::vector<Operation>& operations) {
  const Floor<uint64_t> floor = FloorOf(operations);
  for (const Operation& operation : operations) {
    const auto [when, least] = floor.Before(operation.span.start);
    if (operation.done() && operation.state.version < least + operation.is_write()) {
      return fmt::format("{}, though version {} was seen at {}", Describe(operation), least,
                         TimeOfDay(when));
    }
  }
  return "";
}

// For each version, the time by which it certainly existed.
std::vector<Instant> Deadlines(const std::vector<Operation>& operations, uint64_t highest) {
  std::vector<Instant> deadlines(highest + 1, Instant::max());
  for (const Operation& operation : operations) {
    if (!operation.done()) continue;
    Instant& deadline = deadlines[operation.state.version];
    deadline = std::min(deadline, operation.span.end);
  }
  for (uint64_t version = highest; version > 0; --version) {
    deadlines[version - 1] = std::min(deadlines[version - 1], deadlines[version]);
  }
  return deadlines;
}

// Each version needs a write of its own. Those that no reply claims go to the earliest unknown
// ones.
std::string CheckWriters(const std::vector<Operation>& operations,
                         const std::vector<Instant>& deadlines) {
  std::vector<bool> claimed(deadlines.size());
  std::multiset<Instant> unknown;
  for (const Operation& operation : operations) {
    if (operation.outcome == Outcome::kUnknown) unknown.insert(operation.span.start);
    if (!operation.is_write() || !operation.done()) continue;
    if (claimed[operation.state.version]) return Describe(operation) + ", as did another write";
    claimed[operation.state.version] = true;
  }
  for (uint64_t version = 1; version < deadlines.size(); ++version) {
    if (claimed[version]) continue;
    if (unknown.empty() || *unknown.begin() > deadlines[version]) {
      return fmt::format("version {} existed at {}, but no write can have made it", version,
                         TimeOfDay(deadlines[version]));
    }
    unknown.erase(unknown.begin());
  }
  return "";
}

std::string CheckTokens(const std::vector<Operation>& operations,
                        const std::vector<Instant>& deadlines) {
  std::vector<Token> longest;
  std::map<Token, const Operation*> unused;
  for (const Operation& operation : operations) {
    if (operation.is_write()) unused[operation.token] = &operation;
    const std::vector<Token>& tokens = operation.state.tokens;
    const auto [own, other] = std::ranges::mismatch(tokens, longest);
    if (own != tokens.end() && other != longest.end()) {
      return fmt::format("{} with {:08x} where another read had {:08x}", Describe(operation), *own,
                         *other);
    }
    longest.insert(longest.end(), own, tokens.end());
  }
  for (uint64_t version = 1; version <= longest.size(); ++version) {
    const Token token = longest[version - 1];
    const auto found = unused.extract(token);
    if (!found) return fmt::format("{:08x} appears more often than it was written", token);
    const Operation& write = *found.mapped();
    const bool possible =
        write.done() ? write.state.version == version
                     : write.outcome == Outcome::kUnknown && write.span.start <= deadlines[version];
    if (!possible) return fmt::format("{}, but was read as version {}", Describe(write), version);
  }
  for (const auto& [token, write] : unused) {
    if (write->done() && write->state.version <= longest.size()) {
      return Describe(*write) + ", but reads show another write there";
    }
  }
  return "";
}

// All that touched one value of a register. If one ended before another began, the register held
// the value in between. Otherwise it did at some moment that all of them share.
struct Zone {
  Token token;
  Instant first_end;
  Instant last_start;
  bool forward() const { return first_end < last_start; }
};

std::string CheckZones(std::vector<Zone> zones) {
  std::ranges::sort(zones, {}, &Zone::first_end);
  std::vector<Zone> held;
  for (const Zone& zone : zones) {
    const auto clashes = [&](const Zone& other) {
      return other.first_end < zone.last_start && zone.first_end < other.last_start;
    };
    // Those held so far are disjoint, and began no later, so only the last can reach this far.
    if (!held.empty() && clashes(held.back())) {
      return fmt::format("{:08x} was in the register from {} to {}, and so was {:08x}",
                         held.back().token, TimeOfDay(held.back().first_end),
                         TimeOfDay(held.back().last_start), zone.token);
    }
    if (zone.forward()) held.push_back(zone);
  }
  return "";
}

// A snapshot is a prefix, so it holds all that was done before any write in it began.
Instant PrefixTime(const Snapshot& snapshot, const Group& group) {
  Instant latest = Instant::min();
  for (size_t object = 0; object < kVersionedObjects; ++object) {
    for (const Operation& write : group.operations[object]) {
      if (write.is_write() && write.done() &&
          write.state.version <= snapshot.states[object].version) {
        latest = std::max(latest, write.span.start);
      }
    }
  }
  return latest;
}

std::string CheckSnapshots(const Group& group, size_t object, const Floor<Instant>& covered) {
  const Floor<uint64_t> source = FloorOf(group.operations[object]);
  Floor<uint64_t> standby(0);
  for (const Snapshot& snapshot : group.snapshots) {
    standby.Add(snapshot.span.end, snapshot.states[object].version);
  }
  for (const Snapshot& snapshot : group.snapshots) {
    const uint64_t version = snapshot.states[object].version;
    const std::pair<uint64_t, std::string_view> demands[] = {
        {standby.Before(snapshot.span.start).second, "went back from"},
        {source.Before(covered.Before(snapshot.span.start).second).second, "lacks the covered"},
        {source.Before(PrefixTime(snapshot, group)).second, "has later writes, but not"}};
    for (const auto& [least, complaint] : demands) {
      if (version >= least) continue;
      return fmt::format("{} the standby showed version {}: it {} version {}",
                         Describe(snapshot.span), version, complaint, least);
    }
  }
  return "";
}

}  // namespace

std::string CheckVersioned(const std::vector<Operation>& operations, bool has_tokens) {
  const uint64_t highest = FloorOf(operations).Before(Instant::max()).second;
  if (highest > operations.size()) {
    return fmt::format("version {} is more than the number of writes", highest);
  }
  const std::vector<Instant> deadlines = Deadlines(operations, highest);
  std::string problem = CheckRealTime(operations);
  if (problem.empty()) problem = CheckWriters(operations, deadlines);
  if (problem.empty() && has_tokens) problem = CheckTokens(operations, deadlines);
  return problem;
}

std::string CheckRegister(const std::vector<Operation>& operations) {
  std::map<uint64_t, Zone> zones = {{0, {0, Instant::min(), Instant::min()}}};
  std::map<uint64_t, Instant> written_from = {{0, Instant::min()}};
  for (const Operation& write : operations) {
    if (!write.is_write() || write.outcome == Outcome::kRefused) continue;
    const Instant end = write.done() ? write.span.end : Instant::max();
    zones[write.token] = {write.token, end, write.span.start};
    written_from[write.token] = write.span.start;
  }
  for (const Operation& read : operations) {
    if (read.is_write()) continue;
    const auto written = written_from.find(read.state.version);
    if (written == written_from.end() || read.span.end < written->second) {
      return Describe(read) + ", which nothing had written";
    }
    Zone& zone = zones[read.state.version];
    zone.first_end = std::min(zone.first_end, read.span.end);
    zone.last_start = std::max(zone.last_start, read.span.start);
  }
  std::vector<Zone> listed;
  for (const auto& [token, zone] : zones) {
    listed.push_back(zone);
  }
  return CheckZones(std::move(listed));
}

std::string CheckGroup(const Group& group, const std::vector<Span>& covers) {
  Floor<Instant> covered(Instant::min());
  for (const Span& cover : covers) {
    covered.Add(cover.end, cover.start);
  }
  for (size_t object = 0; object < kVersionedObjects; ++object) {
    // What the standby shows is a state that the source had at some time before.
    std::vector<Operation> operations = group.operations[object];
    for (const Snapshot& snapshot : group.snapshots) {
      operations.push_back(
          {.span = {Instant::min(), snapshot.span.end}, .state = snapshot.states[object]});
    }
    std::string problem = CheckVersioned(operations, object != kCounter);
    if (problem.empty()) problem = CheckSnapshots(group, object, covered);
    if (!problem.empty()) return fmt::format("{}: {}", kObjectNames[object], problem);
  }
  const std::string problem = CheckRegister(group.operations[kRegister]);
  return problem.empty() ? "" : "register: " + problem;
}

std::string CheckReadings(const std::vector<Reading>& readings) {
  using enum Gauge;
  constexpr std::string_view kNames[] = {"the source's last position", "the watermark",
                                         "the standby's last position", "the trimmed position"};
  // No reading of the second is below an earlier one of the first.
  constexpr std::pair<Gauge, Gauge> kOrders[] = {
      {kSourceLast, kSourceLast},     {kWatermark, kWatermark},    {kStandbyLast, kStandbyLast},
      {kWatermark, kStandbyLast},     {kStandbyLast, kSourceLast}, {kTrimmedThrough, kWatermark},
      {kTrimmedThrough, kStandbyLast}};
  for (const auto& [earlier, later] : kOrders) {
    Floor<Position> floor(0);
    for (const Reading& reading : readings) {
      if (reading.gauge == earlier) floor.Add(reading.span.end, reading.position);
    }
    for (const Reading& reading : readings) {
      const auto [when, least] = floor.Before(reading.span.start);
      if (reading.gauge != later || reading.position >= least) continue;
      return fmt::format("{} {} was {}, but at {} {} was {}", Describe(reading.span),
                         kNames[Raw(later)], reading.position, TimeOfDay(when),
                         kNames[Raw(earlier)], least);
    }
  }
  return "";
}

std::string CheckEntries(const std::vector<SeenEntry>& entries) {
  std::map<Position, uint64_t> digests;
  for (const SeenEntry& entry : entries) {
    if (digests.emplace(entry.position, entry.digest).first->second != entry.digest) {
      return fmt::format("two reads of position {} gave different entries", entry.position);
    }
  }
  return "";
}

std::string Describe(Span span) {
  return fmt::format("[{} to {}]", TimeOfDay(span.start), TimeOfDay(span.end));
}

std::string Describe(const Operation& operation) {
  const std::string span = Describe(operation.span);
  if (!operation.is_write()) return fmt::format("{} a read saw {}", span, operation.state.version);
  const std::string write = fmt::format("{} write {:08x}", span, operation.token);
  if (operation.done()) return fmt::format("{} made {}", write, operation.state.version);
  return write + (operation.outcome == Outcome::kRefused ? " was refused" : " got no answer");
}

}  // namespace harbor::load
