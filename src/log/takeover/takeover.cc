#include "log/takeover/takeover.h"

#include "cluster/members/records/levels.h"
#include "log/directory/loss.h"
#include "log/takeover/decision.h"
#include "log/takeover/new_term.h"
#include "log/takeover/recovered_streams.h"
#include "log/takeover/witnesses.h"

namespace harbor {
namespace {

using Writer = std::unique_ptr<ExtentWriter>;

Task<> NextView(Cluster& cluster) { co_await cluster.changed().Wait(); }

// The level cannot wait for the other settings, which a log that has a grant or opens for reads
// binds only later.
Task<Inheritance> InheritAtFloor(LogContext& context, Intent intent, AskPeers ask_peers) {
  Inheritance found = co_await InheritUnlessInDoubt(context, intent, std::move(ask_peers));
  const FormatLevel floor =
      std::min(context.cluster.settings().level, FloorOf(FormatLevel::kNewest));
  found.state.settings.level = std::max(found.state.settings.level, floor);
  co_return found;
}

// Waits for the operator's consent to empty such a log, or for another role.
Task<> AwaitConsentIfUnfilled(LogContext& context, DirectoryState& state) {
  while (IsPromotedUnfilled(context, state, state.SealedEnd().position)) {
    if (Decide(Finding::kNeverSeeded, context.consent().loss) == Decision::kEmpty) {
      state.rewind_to = 0;
      break;
    }
    NoteLoss(context, {Loss::Kind::kNeverSeeded});
    co_await FirstOf(context.AwaitConsent(), NextView(context.cluster));
  }
  context.standing.TakeBackLoss();
}

// Null if too few nodes take one.
Task<Writer> FirstExtent(LogContext& context, Gather<Writer>& opening) {
  if (!context.FullWidth()) co_return nullptr;
  if (auto early = co_await opening.Next(); early && early->result.ok()) {
    co_return std::move(*early->result);
  }
  if (context.LacksNodes()) co_return nullptr;
  auto opened = co_await Try(OpenEmptyExtent(context));
  if (opened.Is(Fault::kUnavailable)) co_return nullptr;
  co_return std::move(*opened);
}

}  // namespace

std::optional<Pointer> EndsOfUnfinishedTakeover(const LogContext& context) {
  const auto* establishing = context.standing.As<Standing::Establishing>();
  if (establishing == nullptr || context.claim.pointer().empty()) return std::nullopt;
  auto pointer = UnpackMeta<Pointer>(context.claim.pointer());
  if (pointer.directory.id.epoch != context.claim.epoch()) return std::nullopt;
  pointer.ends = {.directory = {establishing->directory_length},
                  .open = {establishing->open_length}};
  return pointer;
}

std::set<Incarnation> LiveProcesses(const View& view) {
  std::set<Incarnation> live;
  for (const auto& [id, member] : view.members) {
    if (member.Alive()) live.insert(member.incarnation);
  }
  return live;
}

Task<TakenOver> TakeOver(LogContext& context, AskPeers ask_peers,
                         std::function<void(const Inheritance&)> on_found) {
  // The next extent opens while the last is read. Not on a retry, where each would be garbage.
  Gather<Writer> opening;
  if (context.claim.is_seized()) opening.Add(0, OpenEmptyExtent(context));
  const Intent hoped_for = context.FullWidth() ? Intent::kWrite : Intent::kReadOnly;
  std::set<Incarnation> asked = LiveProcesses(context.cluster.view());
  Inheritance found = co_await InheritAtFloor(context, hoped_for, ask_peers);
  co_await AwaitConsentIfUnfilled(context, found.state);
  if (on_found && hoped_for == Intent::kWrite) on_found(found);
  if (Writer first = co_await FirstExtent(context, opening)) {
    if (!found.streams_write && IsJustRecovered(*found.pointer, context.claim.epoch())) {
      Fail(Fault::kUnavailable, "its landing streams serve only reads so far");
    }
    co_return co_await OpenForWrites(context, std::move(found), std::move(first));
  }
  if (hoped_for == Intent::kWrite) {
    found = co_await InheritAtFloor(context, Intent::kReadOnly, ask_peers);
  }
  co_return co_await OpenForReads(context, std::move(found), std::move(asked));
}

}  // namespace harbor
