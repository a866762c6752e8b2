#include "cli/operate/site.h"

#include "cluster/members/records/levels.h"
#include "cluster/members/records/record_check.h"
#include "cluster/members/site/old_etcd.h"
#include "cluster/members/upkeep/record_upkeep.h"
#include "core/runtime/promise.h"

namespace harbor {
namespace {

constexpr Duration kRetryPause = 100ms;
constexpr Duration kOwnerCheckInterval = 500ms;
constexpr Duration kLongestAnswer = 4s;

bool MayPassWithAHandoff(Fault fault) {
  return fault == Fault::kNotOwner || fault == Fault::kUnreachable || fault == Fault::kTimeout ||
         fault == Fault::kUnavailable || fault == Fault::kFenced || fault == Fault::kUnknownOutcome;
}

Task<> Receive(Future<Bytes> call, Result<Bytes>& reply) { reply = co_await call.Outcome(); }

// Whether etcd must have gone back, if it once had `seen` and now has `stored`.
bool IsAheadOf(const Settings& seen, const Settings& stored) {
  return seen.version >= stored.version && Pack(seen) != Pack(stored);
}

}  // namespace

Task<> Site::Refresh() {
  const Instant began = Now();
  View view = co_await ReadView(meta_);
  if (view.settings.version == 0) {
    Fail(Fault::kUnavailable,
         "etcd has no cluster '{}': start its nodes, or run 'harbor recover' if etcd lost its data",
         name_);
  }
  RequireCeiling(ceiling_, view.settings);
  RequireFloor(ceiling_, view.settings);
  if (began < view_read_at_) co_return;
  view_ = std::move(view);
  view_read_at_ = began;
}

Task<bool> Site::IsEtcdOld() {
  Duration limit = 1s;
  for (const Instant give_up = Now() + kPatience;; limit = std::min(2 * limit, kLongestAnswer)) {
    // A command that was suspended has timed out without asking anyone.
    const bool is_last_try = Now() >= give_up;
    co_await Refresh();
    const Truth is_old = co_await FindWhetherEtcdIsOld(network_, meta_, view_, limit);
    if (is_old != Truth::kUnknown) co_return is_old == Truth::kYes;
    // Such nodes could never answer.
    RequireUpgraded(view_);
    if (is_last_try) Fail(Fault::kUnavailable, "no node of {} answers", name_);
    co_await Sleep(kRetryPause);
  }
}

Task<> Site::RefreshToChange() {
  if (co_await IsEtcdOld()) FailAsOld(name_);
}

Task<Settings> Site::Update(std::function<void(Settings&)> change) {
  co_await RefreshToChange();
  RequireUpgraded(view());
  Settings settings = co_await UpdateSettings(meta_, std::move(change));
  co_await Refresh();
  co_return settings;
}

Task<MetaStore::Outcome> Site::Commit(MetaStore::Transaction transaction) {
  const Settings before = settings();
  MetaStore::Outcome outcome = co_await meta_.Commit(std::move(transaction));
  for (const MetaStore::Record& record : outcome.got) {
    if (record.check == MetaStore::Check::kFailed) {
      throw Error(Fault::kCorrupt, DescribeDamage(record.key));
    }
    if (record.key == SettingsKey() && !record.value.empty()) {
      // The view would pass over older settings, and over every change made to them.
      const auto stored = UnpackMeta<Settings>(record.value);
      if (LineageKey(stored) == LineageKey(before) && IsAheadOf(before, stored)) FailAsOld(name_);
    }
    view_.Merge(record);
  }
  co_return outcome;
}

// Many calls fail together in a handoff, and one reading of the view serves them all.
Task<> Site::RefreshUnlessReadSince(Instant since) {
  const Mutex::Guard turn = co_await refreshing_.Lock();
  if (view_read_at_ <= since) co_await Refresh();
}

// A silent owner would otherwise cost a call's whole timeout.
Task<> Site::UntilOwnerChanges(LogId log, Epoch epoch) {
  while (view_.OwnerOf(log).epoch == epoch) {
    const Instant since = Now();
    co_await Sleep(kOwnerCheckInterval);
    std::ignore = co_await Try(RefreshUnlessReadSince(since));
  }
}

void Site::RequireLog(LogId log) const {
  if (Raw(log) >= view_.log_count() && view_.OwnerOf(log).epoch == Epoch{}) {
    Fail(Fault::kInvalid, "there is no log {}: {} has logs 0 to {}", Raw(log), name_,
         view_.log_count() - 1);
  }
}

Task<Bytes> Site::SendToOwner(LogId log, std::string_view method, Bytes body, CallOptions options,
                              Duration patience) {
  if (view_.settings.version == 0) co_await RefreshUnlessReadSince(Instant::min());
  RequireLog(log);

  std::optional<Instant> give_up_at;
  while (true) {
    if (settings().branches.HasEnded(log)) Fail(Fault::kRefused, "the branch has been dropped");
    Result<Bytes> reply = Error(Fault::kUnavailable, "no node serves it");
    if (const auto* founding = settings().role.As<roles::Founding>()) {
      reply = Error(Fault::kUnavailable, WaitOf(*founding) + ". " + RemedyFor(*founding));
    }
    const Instant sent_at = Now();
    const Owner owner = view_.OwnerOf(log);
    if (const Member* member = view_.Find(owner.node)) {
      co_await FirstOf(
          Receive(network_.Send(CalleeFor(view_, *member), method, body, options), reply),
          UntilOwnerChanges(log, owner.epoch));
    }
    if (reply.ok()) co_return std::move(*reply);

    const Instant failed_at = Now();
    // A long job, such as a scrub, may meet several handoffs with the log served in between.
    const bool was_served = failed_at - sent_at > patience && !reply.Is(Fault::kTimeout);
    if (!give_up_at || was_served) give_up_at = failed_at + patience;
    if (!MayPassWithAHandoff(reply.error().fault()) || failed_at >= *give_up_at) {
      Fail(reply.error().fault(), "log {}: {}", Raw(log), reply.error().what());
    }
    co_await Sleep(kRetryPause);
    // While etcd is down, the owner that we know may still answer.
    std::ignore = co_await Try(RefreshUnlessReadSince(failed_at));
  }
}

Task<std::vector<LogStatus>> Site::HeldLogs(Held which) {
  co_await Refresh();
  std::vector<Member> nodes;
  for (const auto& [id, member] : view_.members) {
    if (member.duty != Duty::kEvicted) nodes.push_back(member);
  }
  std::vector<LogStatus> logs;
  for (auto& status : co_await CallEach(nodes, GetNodeStatus{})) {
    if (!status.ok()) continue;
    std::ranges::move(status->logs, std::back_inserter(logs));
    std::ranges::move(status->streams, std::back_inserter(logs));
    if (which == Held::kWithBranches) {
      std::ranges::move(status->branch_logs, std::back_inserter(logs));
    }
  }
  co_return logs;
}

Task<LogDescription> Site::Describe(LogId log, uint64_t version, Duration patience) {
  LogDescription description = co_await CallOwner(DescribeLog{log, version}, {}, patience);
  if (IsAheadOf(description.settings, settings())) co_await RefreshUnlessReadSince(Now());
  if (IsAheadOf(description.settings, settings())) FailAsOld(name_);
  co_return description;
}

Task<std::vector<LogDescription>> Site::DescribeLogs(Duration patience) {
  return ForEachLog<LogDescription>([this, patience, version = settings().version](LogId log) {
    return Describe(log, version, patience);
  });
}

uint64_t LatestEra(std::span<const LogDescription> logs) {
  uint64_t era = 0;
  for (const LogDescription& log : logs) {
    era = std::max(era, log.settings.era);
    if (const Term* term = log.history.At(log.end.position)) era = std::max(era, term->era);
  }
  return era;
}

bool Related(std::span<const LogDescription> ours, std::span<const LogDescription> theirs) {
  for (size_t log = 0; log < std::min(ours.size(), theirs.size()); ++log) {
    const auto& our_terms = ours[log].history.terms;
    const auto& their_terms = theirs[log].history.terms;
    if (our_terms.empty() || their_terms.empty()) continue;
    if (our_terms.back().founder == their_terms.back().founder) return true;
  }
  return false;
}

}  // namespace harbor
