#include "cli/operate/role_change.h"

#include <algorithm>

#include "cluster/members/record_upkeep.h"

namespace harbor {
namespace {

constexpr Duration kRetryPause = 100ms;

// Among the watched keys, so that it is read with the settings, and mended like them.
std::string RecordKey() { return fmt::format("{}change", kViewPrefix); }

[[noreturn]] void FailAsChanged(const Settings& now) {
  Fail(Fault::kRefused,
       "another command or a promotion has changed {} meanwhile, so this one has stopped; see "
       "`harbor status` before you run it again",
       now.name);
}

}  // namespace

void RequireSameStanding(const Settings& checked, const Settings& now) {
  const auto standing = [](const Settings& of) {
    return std::tie(of.id, of.generation, of.role, of.era, of.demotions, of.followed);
  };
  if (standing(checked) != standing(now)) FailAsChanged(now);
}

RoleChange::RoleChange(Site& site) : site_(site), known_{.settings = site.settings()} {
  const auto& records = site.view().records();
  if (const auto found = records.find(RecordKey()); found != records.end()) {
    known_.record = RecordIn(found->second.value, site.settings());
  }
}

RoleChange::Record RoleChange::RecordIn(BytesView stored, const Settings& settings) {
  if (stored.empty()) return {};
  auto record = UnpackMeta<Record>(stored);
  // It may be from a backup of etcd, and the pause that it tells of long over.
  if (record.generation != settings.generation) record.unfinished.heir.clear();
  return record;
}

// A transaction expects what it replaces, so it is safe to send again.
Task<MetaStore::Outcome> RoleChange::Exchange(MetaStore::Transaction transaction) {
  transaction.get = {SettingsKey(), RecordKey()};
  for (const Instant give_up = Now() + Site::kPatience;; co_await Sleep(kRetryPause)) {
    auto outcome = co_await Try(site_.Commit(transaction));
    const bool may_pass = outcome.Is(Fault::kUnreachable) || outcome.Is(Fault::kTimeout);
    if (!may_pass || Now() >= give_up) co_return std::move(*outcome);
  }
}

void RoleChange::Accept(const MetaStore::Outcome& read) {
  if (read.got[0].value.empty()) FailAsChanged(known_.settings);
  State now{.settings = UnpackMeta<Settings>(read.got[0].value)};
  now.record = RecordIn(read.got[1].value, now.settings);
  if (now.record.signature != known_.record.signature) {
    // All that was sent expects the record that is gone.
    const std::vector<State> sent = std::exchange(sent_, {});
    const auto own = std::ranges::find(sent, now.record.signature,
                                       [](const State& state) { return state.record.signature; });
    if (own == sent.end()) FailAsChanged(now.settings);
    known_ = *own;
  }
  Settings allowed = known_.settings;
  if (now.settings.followed != allowed.followed && now.settings.followed == expected_) {
    allowed.followed = *expected_;
    if (allowed.TakesWrites()) allowed.role = Role::kDeposed;
  }
  RequireSameStanding(allowed, now.settings);
  known_ = std::move(now);
}

RoleChange::State RoleChange::After(const Step& step) const {
  State next = known_;
  ChangeSettings(next.settings, [&](Settings& settings) {
    // Earlier releases left it behind on a standby.
    if (!settings.IsFrozen()) settings.cut_ms = 0;
    step(settings, next.record.unfinished);
    ++settings.version;
  });
  if (!next.settings.IsFrozen()) {
    next.settings.cut_ms = 0;
    next.record.unfinished = {};
  }
  next.record.signature = Random() | 1;
  next.record.generation = next.settings.generation;
  return next;
}

Task<> RoleChange::Check() { Accept(co_await Exchange({})); }

Task<> RoleChange::Commit(Step step) {
  MetaStore::Outcome read = co_await Exchange({});
  RequireUpgraded(site_.view());
  Accept(read);
  for (const uint64_t before = known_.record.signature; known_.record.signature == before;) {
    const State next = After(step);
    MetaStore::Transaction transaction{
        .expect = {{SettingsKey(), read.got[0].revision}, {RecordKey(), read.got[1].revision}},
        .put = {{SettingsKey(), PackMeta(next.settings)}, {RecordKey(), PackMeta(next.record)}}};
    if (!known_.settings.TakesEntries() && next.settings.TakesEntries()) {
      // Its logs may now end before the time through which they were once complete.
      transaction.put.emplace_back(CompleteKey(), PackMeta(WallMs{0}));
    }
    sent_.push_back(next);
    read = co_await Exchange(std::move(transaction));
    Accept(read);
    sent_.clear();
  }
}

}  // namespace harbor
