#include "log/takeover/witnesses.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "cluster/members/placement/former_owners.h"
#include "cluster/members/placement/landing_streams.h"
#include "cluster/members/records/record_check.h"
#include "cluster/members/site/etcd_memory.h"
#include "core/runtime/backoff.h"
#include "core/runtime/promise.h"
#include "log/takeover/census.h"
#include "log/takeover/census_tree.h"
#include "log/takeover/decision.h"
#include "log/takeover/directory_remains.h"
#include "log/takeover/later_copies.h"
#include "log/takeover/newcomers.h"
#include "log/takeover/recovered_streams.h"
#include "storage/blocks/directory_listing.h"

namespace harbor {
namespace {

using Cause = Standing::Stale::Cause;

constexpr size_t kAncestorsKept = 64;
constexpr Duration kHolderPatience = 200ms;
constexpr Duration kLookAgainInterval = 2s;
// At a large site's restart all searches are slow, and more looks would only make them slower.
constexpr Duration kWatchPerLog = 5ms;
constexpr Duration kEtcdRetryPause = 100ms;
constexpr Duration kLongestEtcdRetryPause = 2s;

Ancestor OwnDirectories(const CopyIds& ids) {
  return {{ids.log(), ids.epoch(), ids.serial(), StreamKind::kDirectory}, ids.start()};
}

// With the directories that `recover` has passed over, which makes them garbage.
Lineage WithPassedOver(Lineage lineage, const Pointer& pointer) {
  for (const CopyId& directory : pointer.passed_over.value_or(std::vector<CopyId>{})) {
    lineage.push_back({directory});
  }
  return lineage;
}

Lineage LineageOf(const Pointer& pointer, const Lineage& stored) {
  return WithPassedOver(LineageThrough(stored, pointer.directory.id), pointer);
}

// Only a claim with a directory writes tables, so this one's may be on a node that is down.
bool HintsAtWitness(const CopyId& copy, const Lineage& ancestors) {
  const Ancestor& own = ancestors.back();
  const auto may_have_written = [&](const Ancestor& one) {
    return copy.epoch == one.last.epoch && copy.serial >= one.first_serial &&
           (&one != &own || own.Has(copy));
  };
  return copy.kind == StreamKind::kTable && copy.epoch > ancestors.front().last.epoch &&
         std::ranges::none_of(ancestors, may_have_written);
}

bool AnyNodeIsDown(const View& view) {
  return std::ranges::any_of(view.members, [](const auto& one) {
    return !one.second.up && one.second.duty != Duty::kEvicted;
  });
}

// An owner that moves on deletes its directory. So if more than m holders have run ever since, and
// still have it, there is no later one, and the other nodes need not be asked.
Task<bool> HoldersVouchFor(LogContext& context, Extent directory) {
  if (GenerationOf(directory.id.epoch) != GenerationOf(context.claim.epoch())) co_return false;
  Cluster& cluster = context.cluster;
  Gather<CopyList> lists;
  for (const Holder& holder : directory.holders) {
    if (!cluster.StillRuns(holder.node, holder.incarnation)) continue;
    lists.Add(0, cluster.Call(holder.node, ListDirectories{context.claim.log()}));
  }
  const Instant give_up = Now() + kHolderPatience;
  size_t vouching = 0;
  while (auto list = co_await lists.Next(give_up)) {
    if (!list->result.ok() || list->result->copies.empty()) continue;
    const CopyId& latest = list->result->copies.back().id;
    if (latest > directory.id) break;
    if (latest == directory.id && ++vouching > cluster.settings().code.m) co_return true;
  }
  co_return false;
}

// Throws if there is none, but a holder that may have one did not answer. Fills in `only_begun`.
Task<std::optional<Pointer::Doubt>> FindWitness(LogContext& context, Census& census) {
  Cluster& cluster = context.cluster;
  DirectoryHolders directories;
  for (const auto& [extent, nodes] : census.strangers) {
    for (const NodeId node : nodes) {
      if (cluster.view().Find(node) == nullptr) continue;
      directories[extent].push_back(AnyProcessOf(cluster, node));
    }
  }
  const auto shows_old_etcd = [&](const CopyId& extent) {
    return GenerationOf(extent.epoch) >= GenerationOf(context.claim.epoch());
  };
  const auto is_witness = [&](const DirectoryRemains& remains) {
    if (remains.replay.records() == 1 && !remains.broken_off) {
      census.only_begun.insert(remains.extent);
    }
    // This owner may have begun it since the nodes were asked.
    if (!remains.established() || OwnDirectories(context.ids).Has(remains.extent)) return false;
    if (remains.replay.directory().state.settings.id != cluster.settings().id) return false;
    // `recover` rightly passes over a second record that was never committed. A third shows it was.
    return shows_old_etcd(remains.extent) || remains.replay.records() >= 3;
  };
  const LatestDirectory found =
      co_await FindLatestDirectory(cluster.network(), cluster.stripe_keys(), directories,
                                   cluster.settings().code, is_witness, OfRetiredKey::kPassOver);
  if (!found.unread.empty()) census.only_begun.clear();
  if (!found.remains) {
    for (const auto& [node, error] : found.unread) {
      if (error.fault() != Fault::kIo) throw Error(error);
    }
    co_return std::nullopt;
  }
  const CopyId& extent = found.remains->extent;
  std::vector<std::string> names;
  for (const Callee& holder : directories.at(extent)) {
    names.push_back(cluster.NameOf(holder.party.node));
  }
  const bool etcd_is_old = shows_old_etcd(extent);
  co_return Pointer::Doubt{
      fmt::format("{}: another history of it is on {}",
                  etcd_is_old ? "etcd is older than the disks" : "`recover` missed some writes",
                  fmt::join(names, ", ")),
      etcd_is_old, extent};
}

// What the directories that `recover` took from the disks can account for.
std::vector<CopiesBeyond> RecoveredEnds(const Lineage& ancestors) {
  std::vector<CopiesBeyond> ends;
  for (size_t i = 0; i + 1 < ancestors.size(); ++i) {
    const Ancestor& taken = ancestors[i];
    if (taken.recovered_through == 0) continue;
    ends.push_back({{taken.last.log, taken.last.epoch, taken.recovered_through, StreamKind::kLog},
                    GenerationOf(ancestors[i + 1].last.epoch)});
  }
  return ends;
}

// `recover` judged only the nodes that it heard. Throws if there is none, but `node` did not
// answer.
Task<std::optional<Pointer::Doubt>> FindLaterBlocks(Cluster& cluster, const Lineage& ancestors,
                                                    NodeId node, const CopyList& list) {
  for (const auto& [known, before_generation] : RecoveredEnds(ancestors)) {
    for (const StoredCopy& copy : list.copies | std::views::reverse) {
      if (GenerationOf(copy.id.epoch) >= before_generation) continue;
      if (!IsBeyond(copy.id, known) || cluster.view().Find(node) == nullptr) continue;
      auto shows = co_await Try(
          ShowsLaterDirectory(cluster.network(), AnyProcessOf(cluster, node), copy.id, known));
      if (shows.Is(Fault::kIo) || !*shows) continue;
      co_return Pointer::Doubt{
          .reason = fmt::format("`recover` missed some writes: {} has blocks that are later than "
                                "the directory that it found",
                                cluster.NameOf(node)),
          .witness = copy.id};
    }
  }
  co_return std::nullopt;
}

Task<> StopOpening(LogContext& context, Pointer::Doubt doubt) {
  co_await StopLog(context, std::move(doubt));
  throw Error(*context.closed());
}

// Repair vets the nodes that do not answer now.
Task<> RequireNoLaterBlocks(LogContext& context, const Lineage& ancestors) {
  Questions questions{.beyond = RecoveredEnds(ancestors)};
  std::ranges::sort(questions.beyond);
  Tally tally = co_await context.node->census->Ask(std::move(questions));
  std::ranges::sort(tally.copies, {}, &Tally::Copy::id);
  std::map<NodeId, CopyList> lists;
  for (const auto& [node, copy] : tally.copies) {
    lists[node].copies.push_back({copy});
  }
  for (const auto& [node, list] : lists) {
    auto doubt = co_await Try(FindLaterBlocks(context.cluster, ancestors, node, list));
    if (doubt.ok() && *doubt) co_await StopOpening(context, std::move(**doubt));
  }
}

// A log binds only what etcd has held, so later settings show a backup even if no log has moved.
Task<> RequireSettingsAsLate(LogContext& context, const Settings& bound) {
  Cluster& cluster = context.cluster;
  if (bound.version == 0) co_return;
  const auto are_later = [&] {
    const Settings& own = cluster.settings();
    // Raising a restored etcd to the floor gives out the next version again.
    const bool is_rival = bound.version == own.version && bound.level != own.level;
    return bound.version > own.version || bound.level > own.level || is_rival;
  };
  // The former owner may have bound them since the claim.
  if (are_later()) co_await cluster.Commit({.get = {SettingsKey()}});
  if (!are_later()) co_return;
  co_await StopOpening(context, {"etcd is older than the disks: the log has later settings",
                                 /*etcd_is_old=*/true});
}

Task<> LookUpMemories(LogContext& context, const PooledMemories& memories) {
  const EtcdMemory own = context.node->census->Recall();
  for (Backoff backoff(kEtcdRetryPause, kLongestEtcdRetryPause);; co_await backoff.Wait()) {
    if ((co_await Try(context.node->census->LookUp(memories, own))).ok()) co_return;
  }
}

Task<Census> RequireNoWitness(LogContext& context, Lineage ancestors, bool patient = false) {
  Census census = co_await TakeCensus(context, ancestors, patient);
  if (auto doubt = co_await FindWitness(context, census)) {
    co_await StopOpening(context, std::move(*doubt));
  }
  co_await LookUpMemories(context, census.tally.memories);
  co_return census;
}

// Returns once enough nodes have answered to rule a witness out. Yields whether that took a wait.
Task<bool> RuleOutWitness(LogContext& context, const Lineage& ancestors, const Extent& directory,
                          const RollCall& roll_call) {
  for (bool waited = false;; waited = true) {
    const Census census = co_await RequireNoWitness(context, ancestors, /*patient=*/waited);
    if (co_await AwaitSilentNodes(context, census, directory, roll_call)) continue;
    context.standing.EndWait(Standing::Searching::Wait::kSilentNodes);
    co_return waited;
  }
}

void NoteStale(LogContext& context, Standing::Stale stale) {
  context.standing.Become(std::move(stale));
  spdlog::error("log {}: {}", Raw(context.claim.log()), context.standing.Describe());
}

// It goes on looking for a witness, by which `recover` tells two histories apart.
Task<> StayClosedIfMarked(LogContext& context, const Lineage& ancestors) {
  if (!IsMarkedAsRestored(context.cluster.view())) co_return;
  NoteStale(context,
            {Cause::kOldEtcd, "etcd is older than the disks: a node remembers more of it"});
  while (true) {
    co_await Sleep(kLookAgainInterval);
    co_await RequireNoWitness(context, ancestors);
  }
}

// It goes on looking too.
Task<> AwaitRecoveredStreams(LogContext& context, const Lineage& ancestors) {
  constexpr auto kWait = Standing::Searching::Wait::kStreams;
  while (const auto doubt = co_await FindDoubtedStream(context.cluster, ancestors)) {
    context.standing.Become(Standing::Searching{.wait = kWait, .reason = *doubt});
    co_await Sleep(kLookAgainInterval);
    co_await RequireNoWitness(context, ancestors);
  }
  context.standing.EndWait(kWait);
}

// A search that follows an old pointer may wait for ever, for blocks that were rightly deleted, or
// for streams whose pointers are as old. It fills in `ancestors` meanwhile.
Task<> WatchForWitness(LogContext& context, const Lineage& ancestors, const Pointer& pointer) {
  while (true) {
    co_await Sleep(std::max(kLookAgainInterval, kWatchPerLog * context.cluster.view().log_count()));
    auto looked = co_await Try(RequireNoWitness(context, LineageOf(pointer, ancestors)));
    if (context.closed()) *looked;
  }
}

// Never returns.
Task<> KeepGate(LossGate& gate, LogContext& context, const Lineage& ancestors,
                const Pointer& pointer) {
  co_await gate.UntilAsked();
  const Lineage known = LineageOf(pointer, ancestors);
  co_await RuleOutWitness(context, known, pointer.directory, RollCall{});
  co_await StayClosedIfMarked(context, known);
  gate.Open();
  co_await context.UntilClosed();
}

Task<> InheritInto(Inheritance& found, LogContext& context, Intent intent, AskPeers ask_peers,
                   LossGate& gate) {
  found = co_await Inherit(context, intent, std::move(ask_peers), gate, &found.state.ancestors);
}

// Of a pointer that is in doubt.
Task<Decision> AwaitDecision(LogContext& context, const Pointer& pointer) {
  const Pointer::Doubt& doubt = *pointer.doubt;
  // Later blocks are of the same history, unless the log has run on without them.
  const bool has_forked = doubt.witness && (doubt.witness->kind == StreamKind::kDirectory ||
                                            GenerationOf(doubt.witness->epoch) <
                                                GenerationOf(pointer.directory.id.epoch));
  Cause cause = has_forked ? Cause::kOtherHistory : Cause::kMissedWrites;
  if (doubt.etcd_is_old) cause = Cause::kOldEtcd;
  while (true) {
    const Decision decision = Decide(Examine(pointer), context.consent().loss);
    if (!Waits(decision)) {
      context.standing.Become(Standing::Searching{});
      co_return decision;
    }
    NoteStale(context, {cause, doubt.reason, RemedyFor(decision)});
    co_await context.AwaitConsent();
  }
}

}  // namespace

Task<Inheritance> InheritUnlessInDoubt(LogContext& context, Intent intent, AskPeers ask_peers) {
  const Bytes& packed = context.claim.pointer();
  const Pointer pointer = packed.empty() ? Pointer{} : UnpackMeta<Pointer>(packed);
  LossGate gate;
  if (pointer.doubt) {
    if (co_await AwaitDecision(context, pointer) == Decision::kEmpty) co_return {};
    gate.Open();
    Inheritance found = co_await Inherit(context, intent, std::move(ask_peers), gate);
    // That gives up all earlier directories.
    found.state.ancestors.clear();
    found.is_unbroken = false;
    co_return found;
  }

  Gather<bool> vouched;
  vouched.Add(0, HoldersVouchFor(context, pointer.directory));
  Inheritance found;
  co_await FirstOf(InheritInto(found, context, intent, ask_peers, gate),
                   KeepGate(gate, context, found.state.ancestors, pointer),
                   WatchForWitness(context, found.state.ancestors, pointer));
  Lineage ancestors = LineageThrough(found.state.ancestors, pointer.directory.id);
  if (ancestors.size() >= kAncestorsKept) ancestors.erase(ancestors.begin());
  const size_t taken = ancestors.size() - 1;
  ancestors = WithPassedOver(std::move(ancestors), pointer);
  // Only now, since the search may have waited for the nodes that know.
  const bool is_vouched = *(co_await vouched.Next())->result;
  if (!is_vouched &&
      co_await RuleOutWitness(context, ancestors, pointer.directory, found.state.roll_call)) {
    // The nodes that have come may know more of its end.
    gate.Open();
    found = co_await Inherit(context, intent, std::move(ask_peers), gate);
  }
  found.is_unbroken &= is_vouched;
  co_await RequireSettingsAsLate(context, found.state.settings);
  co_await StayClosedIfMarked(context, ancestors);
  co_await AwaitRecoveredStreams(context, ancestors);
  // An operator who accepts a loss gives up whatever went beyond.
  const bool may_have_missed =
      found.pointer && !context.consent() && IsJustRecovered(pointer, context.claim.epoch());
  if (may_have_missed) {
    ancestors[taken].recovered_through = found.last_extent.serial;
    ancestors[taken].recovered_streams = found.state.grant.streams;
  }
  ancestors.push_back(OwnDirectories(context.ids));
  if (may_have_missed) co_await RequireNoLaterBlocks(context, ancestors);
  // A log that an operator has emptied has given up all earlier directories.
  if (found.pointer || pointer.directory.holders.empty())
    found.state.ancestors = std::move(ancestors);
  co_return found;
}

Task<bool> VetCopies(LogContext& context, const DirectoryState& state, NodeId node,
                     const CopyList& list) {
  if (IsMarkedAsRestored(context.cluster.view())) co_return false;
  Lineage ancestors = state.ancestors;
  ancestors.push_back(OwnDirectories(context.ids));
  auto later = co_await Try(FindLaterBlocks(context.cluster, ancestors, node, list));
  if (later.ok() && *later) co_await StopLog(context, **later);
  if (!later.ok() || *later) co_return false;
  if (IsLandingStream(context.claim.log())) {
    auto keeps = co_await Try(MayBeOfReturnedDisk(context.cluster, ancestors, list));
    if (!keeps.ok() || *keeps) co_return false;
  }

  std::vector<CopyId> strangers;
  for (const StoredCopy& copy : list.copies) {
    if (IsStranger(copy.id, ancestors)) strangers.push_back(copy.id);
  }
  const auto hints = [&](const StoredCopy& copy) { return HintsAtWitness(copy.id, ancestors); };
  const bool has_hint = std::ranges::any_of(list.copies, hints);
  if (strangers.empty() && !has_hint) co_return true;
  // A later epoch's is most likely an heir's.
  const bool is_later = !strangers.empty() && strangers.back().epoch > context.claim.epoch();
  if (is_later && !(co_await Try(context.claim.Confirm())).ok()) co_return false;

  Census census = co_await TakeCensus(context, ancestors);
  for (const CopyId& copy : strangers) {
    census.strangers[copy].insert(node);
  }
  auto doubt = co_await Try(FindWitness(context, census));
  if (!doubt.ok()) co_return false;
  if (!*doubt) co_return !(has_hint && AnyNodeIsDown(context.cluster.view()));
  co_await StopLog(context, std::move(**doubt));
  co_return false;
}

Task<> VetNewcomers(LogContext& context, const DirectoryState& state) {
  while (true) {
    NewcomerDesk::Report report = co_await context.node->newcomers->Next(context.claim.log());
    if (co_await VetCopies(context, state, report.request.node, report.request.list)) {
      report.answer.Set(Empty{});
    } else {
      report.answer.Set(Error(Fault::kUnavailable, "its copies cannot be judged yet"));
    }
  }
}

Task<> RecordDoubt(Cluster& cluster, LogId log, Pointer::Doubt doubt, std::optional<Epoch> epoch) {
  MetaStore::Transaction record{.get = {OwnerKey(log), PointerKey(log)}};
  while (true) {
    const MetaStore::Outcome outcome = co_await cluster.Commit(record);
    const MetaStore::Record& claim = outcome.got.at(0);
    const MetaStore::Record& held = outcome.got.at(1);
    if (held.check == MetaStore::Check::kFailed)
      throw Error(Fault::kCorrupt, DescribeDamage(held.key));
    Pointer pointer = held.value.empty() ? Pointer{} : UnpackMeta<Pointer>(held.value);
    if (pointer.doubt) co_return;
    const Owner owner = claim.revision == 0 ? Owner{} : UnpackMeta<Owner>(claim.value);
    // What looks like a witness to a former owner is its heir's work.
    if (epoch && owner.epoch != *epoch) Fail(Fault::kFenced, "log {} has a later owner", Raw(log));
    pointer.doubt = doubt;
    record.expect = {{OwnerKey(log), claim.revision}, {PointerKey(log), held.revision}};
    // Ending the claim keeps the owner's next mark from wiping the doubt out.
    const Owner ended = NextOwner(cluster.view(), log, owner.node, Epoch{Raw(owner.epoch) + 1},
                                  cluster.revision_ages().HourOld());
    record.put = {{OwnerKey(log), PackMeta(ended)}, {PointerKey(log), PackMeta(pointer)}};
  }
}

Task<> StopLog(LogContext& context, Pointer::Doubt doubt) {
  const Result<> recorded =
      co_await Try(RecordDoubt(context.cluster, context.claim.log(), doubt, context.claim.epoch()));
  context.Close(recorded.ok() ? Error(Fault::kNotOwner, doubt.reason) : recorded.error());
}

}  // namespace harbor
