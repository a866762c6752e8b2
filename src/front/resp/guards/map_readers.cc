#include "front/resp/guards/map_readers.h"

#include <algorithm>

#include "front/resp/guards/begun_scans.h"

namespace harbor::resp {
namespace {

constexpr size_t kMostReaders = 65'536;

}  // namespace

MapReaders::Reader& MapReaders::ReaderOf(uint64_t sender) {
  if (readers_.size() == kMostReaders && !readers_.contains(sender)) readers_.clear();
  return readers_[sender];
}

const MapReaders::Owners& MapReaders::PresentOwners() {
  if (owners_) return owners_;
  std::set<NodeId> owners;
  for (uint32_t log = 0; log < router_.view().settings.logs; ++log) {
    owners.insert(router_.view().OwnerOf(LogId{log}).node);
  }
  owners.erase(NodeId{});
  return owners_ = std::make_shared<const std::set<NodeId>>(std::move(owners));
}

void MapReaders::NoteRead(uint64_t sender) {
  Reader& reader = ReaderOf(sender);
  reader.owners = PresentOwners();
  reader.read_at = Now();
}

void MapReaders::NoteRead(uint64_t sender, std::set<NodeId> owners) {
  NoteRead(sender);
  ReaderOf(sender).owners = std::make_shared<const std::set<NodeId>>(std::move(owners));
}

LastVisits MapReaders::VisitsOf(uint64_t sender) const {
  LastVisits visits;
  visits.span_ms = (Now() - started_) / 1ms;
  const auto found = readers_.find(sender);
  if (found == readers_.end()) return visits;
  const Reader& reader = found->second;
  if (reader.owners) {
    visits.map_age_ms = (Now() - reader.read_at) / 1ms;
    visits.owners = *reader.owners;
  }
  if (reader.scanned_at) visits.scan_age_ms = (Now() - *reader.scanned_at) / 1ms;
  return visits;
}

Task<bool> MapReaders::AskAll(uint64_t sender, std::map<NodeId, LastVisits>& visits) {
  visits[router_.self()] = VisitsOf(sender);
  Gather<LastVisits> calls;
  for (const auto& [node, member] : router_.view().members) {
    if (member.up && node != router_.self()) calls.Add(Raw(node), ask_(node, sender));
  }
  bool all_answered = true;
  while (auto call = co_await calls.Next()) {
    all_answered &= call->result.ok();
    if (call->result.ok()) visits[static_cast<NodeId>(call->tag)] = std::move(*call->result);
  }
  co_return all_answered;
}

Task<MapReaders::Verdict> MapReaders::Judge(uint64_t sender, bool knows_past) {
  const Instant move = last_move_;
  const Instant asked_at = Now();
  ReaderOf(sender).scanned_at = asked_at;
  if (!ask_ || ReaderOf(sender).cleared_of == move) co_return Verdict::kSound;
  std::map<NodeId, LastVisits> visits;
  const bool all_answered = co_await AskAll(sender, visits);

  LastVisits latest;
  for (const auto& [node, at_node] : visits) {
    if (at_node.map_age_ms.value_or(UINT64_MAX) < latest.map_age_ms.value_or(UINT64_MAX)) {
      latest = {at_node.map_age_ms, at_node.owners, latest.scan_age_ms};
    }
    if (node != router_.self() && at_node.scan_age_ms) {
      latest.scan_age_ms = std::min(*at_node.scan_age_ms, latest.scan_age_ms.value_or(UINT64_MAX));
    }
  }
  // A program may also know a node by other means.
  const auto is_known = [&](NodeId owner) {
    const std::optional<uint64_t> scanned = visits[owner].scan_age_ms;
    return latest.owners.contains(owner) || (scanned && scanned <= latest.map_age_ms);
  };
  const bool lacks_owner = latest.map_age_ms && !std::ranges::all_of(*PresentOwners(), is_known);
  const auto may_have_forgotten = [&](const auto& at_node) {
    return latest.owners.contains(at_node.first) && at_node.second.span_ms < latest.map_age_ms;
  };
  if (lacks_owner && all_answered && std::ranges::none_of(visits, may_have_forgotten)) {
    co_return Verdict::kLacksOwner;
  }

  const auto is_between = [&](std::optional<uint64_t> age_ms, Instant from, Instant to) {
    const Instant at = asked_at - std::chrono::milliseconds(age_ms.value_or(0));
    return age_ms && from < at && at < to;
  };
  const Instant long_ago = asked_at - BegunScans::kLongestScan;
  const bool may_have_begun = lacks_owner || is_between(latest.map_age_ms, long_ago, move) ||
                              (!knows_past && is_between(latest.scan_age_ms, long_ago, started_));
  Reader& reader = ReaderOf(sender);
  if (all_answered) reader.cleared_of = move;
  const bool is_first = std::exchange(reader.warned_of, move) != move;
  co_return may_have_begun&& is_first ? Verdict::kMayBeOvertaken : Verdict::kSound;
}

}  // namespace harbor::resp
