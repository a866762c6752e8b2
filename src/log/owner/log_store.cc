#include "log/owner/log_store.h"

#include "cluster/members/placement/domains.h"
#include "core/runtime/ticks.h"
#include "log/format/landed_ends.h"
#include "log/takeover/recovered_streams.h"
#include "log/takeover/witnesses.h"

namespace harbor {
namespace {

constexpr Duration kNewNodeInterval = 500ms;
// Nodes that only restart are back sooner, and a rest costs a new directory.
constexpr Duration kRestAfter = 2s;
constexpr Duration kLookInterval = 250ms;

// Those that drain count too, since the extents that they hold still take writes.
bool HasTooFewNodes(const View& view) {
  std::set<NodeId> alive;
  for (const auto& [id, member] : view.members) {
    if (member.Alive()) alive.insert(alive.end(), id);
  }
  return !MayHoldAStripe(view, alive);
}

}  // namespace

LogStore::LogStore(LogContext& own_context, TakenOver& taken, Repairer& repairer,
                   std::function<Position()> last_change)
    : context(own_context),
      directory(std::move(taken.directory)),
      writer(std::move(taken.writer)),
      catalog(context, *directory, writer.get()),
      repair(repairer.Adopt(catalog)),
      proof(context, *directory, writer.get()),
      upkeep_(context.CloseOnError()) {
  HARBOR_CHECK(context.writable() == (writer != nullptr));
  // The sweep would take minutes to find them all, and starts afresh with each owner.
  context.Release(std::move(taken.inherited));
  context.SetRepair(repair.get());
  upkeep_.Spawn(VetNewcomers(context, state()));
  upkeep_.Spawn(CloseOnDoubtedStream(context, state().ancestors));
  upkeep_.Spawn(context.writable() ? KeepMark(std::move(last_change)) : CloseOnceWritable());
  if (!taken.asked.empty()) upkeep_.Spawn(CloseOnceANodeStarts(std::move(taken.asked)));
  if (context.writable()) upkeep_.Spawn(RestBelowFullWidth());
}

LogStore::~LogStore() { context.SetRepair(nullptr); }

// NOLINTNEXTLINE(readability-make-member-function-const): it stops the directory.
std::optional<Pointer> LogStore::Freeze() {
  const std::optional<uint64_t> length = directory->Freeze();
  if (!length) return std::nullopt;
  return PointerWithEnds(*length);
}

Pointer LogStore::PointerWithEnds(uint64_t directory_length) const {
  auto pointer = UnpackMeta<Pointer>(context.claim.pointer());
  pointer.ends = {.directory = {directory_length}, .open = {writer->LengthOf(*state().open)}};
  if (state().spare) pointer.ends->spare = {writer->LengthOf(*state().spare)};
  if (add_landed) add_landed(*pointer.ends);
  // Those entries follow on only if the log's own are all found.
  if (HasLanded(*pointer.ends)) pointer.committed = directory->Mark();
  return pointer;
}

// Otherwise the few nodes that are left could not find its ends again, once one has restarted.
Task<> LogStore::RestBelowFullWidth() {
  // The standing comes first, since counting nodes is too dear for each log of a large site.
  const auto is_due = [this] {
    return context.standing.IsHeldUp() && HasTooFewNodes(context.cluster.view());
  };
  for (Instant had_nodes_at = Now();;) {
    co_await SleepUntil(NextTick(kLookInterval));
    if (!is_due()) had_nodes_at = Now();
    if (Now() < had_nodes_at + kRestAfter) continue;
    if (!directory->MayRest() || writer->is_committing()) continue;
    Pointer pointer = PointerWithEnds(directory->NamedLength());
    pointer.committed = directory->Mark();
    co_await directory->Rest(std::move(pointer));
  }
}

Task<> LogStore::KeepMark(std::function<Position()> last_change) {
  for (Position marked = 0;;) {
    co_await SleepUntil(JointCommits::NextRound(context.cluster));
    if (std::exchange(marked, last_change()) != last_change()) co_await directory->RecordMark();
  }
}

Task<> LogStore::CloseOnceWritable() {
  co_await context.AwaitNodes();
  Fail(Fault::kNotOwner, "enough nodes are back to write again");
}

// Its disk may have the last stripe, even if it takes no writes.
Task<> LogStore::CloseOnceANodeStarts(std::set<Incarnation> asked) {
  do {
    co_await Sleep(kNewNodeInterval);
  } while (std::ranges::includes(asked, LiveProcesses(context.cluster.view())));
  Fail(Fault::kNotOwner, "a node has started that may have the last stripe");
}

}  // namespace harbor
