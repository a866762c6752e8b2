#include "cli/operate/role_change.h"

#include <algorithm>

#include "cluster/members/records/change_signature.h"
#include "cluster/members/upkeep/record_upkeep.h"

namespace harbor {
namespace {

constexpr Duration kRetryPause = 100ms;

[[noreturn]] void FailAsChanged(const Settings& now) {
  Fail(Fault::kRefused,
       "another command or a promotion has changed {} meanwhile, so this one has stopped; see "
       "`harbor status` before you run it again",
       now.name);
}

}  // namespace

void RequireSameStanding(const Settings& checked, const Settings& now) {
  const auto standing = [](const Settings& of) {
    return std::tuple(of.id, of.generation, of.role.shown(), of.era, of.demotions, of.followed);
  };
  if (standing(checked) != standing(now)) FailAsChanged(now);
}

RoleChange::RoleChange(Site& site) : site_(site), known_{.settings = site.settings()} {
  const auto& records = site.view().records();
  if (const auto found = records.find(ChangeKey()); found != records.end()) {
    known_ = StateOf(site.settings(), found->second.value);
  }
}

RoleChange::State RoleChange::StateOf(Settings settings, BytesView record) {
  State state{std::move(settings), record.empty() ? Record{} : UnpackMeta<Record>(record)};
  const Note& note = state.record.note;
  RoleState& role = state.settings.role;
  if (role != Role::kDeposed || (!note.going_back && note.heirs_reign.empty())) return state;

  // An earlier release wrote it. After a `recover`, the pause that it tells of may be long over.
  const bool is_paused = !note.heir.empty() && note.paused == state.settings.followed &&
                         state.record.generation == state.settings.generation;
  RoleState::State found = roles::Deposed{};
  if (is_paused) found = roles::Pausing{note.heir};
  if (role.cut_ms() != 0) found = roles::Cutting{role.cut_ms()};
  if (note.going_back) found = roles::GoingBack{role.cut_ms()};
  role = RoleState(std::move(found), note.heirs_reign);
  return state;
}

// A transaction expects what it replaces, so it is safe to send again.
Task<MetaStore::Outcome> RoleChange::Exchange(MetaStore::Transaction transaction) {
  transaction.get = {SettingsKey(), ChangeKey()};
  for (const Instant give_up = Now() + Site::kPatience;; co_await Sleep(kRetryPause)) {
    auto outcome = co_await Try(site_.Commit(transaction));
    const bool may_pass = outcome.Is(Fault::kUnreachable) || outcome.Is(Fault::kTimeout);
    if (!may_pass || Now() >= give_up) co_return std::move(*outcome);
  }
}

void RoleChange::Accept(const MetaStore::Outcome& read) {
  if (read.got[0].value.empty()) FailAsChanged(known_.settings);
  State now = StateOf(UnpackMeta<Settings>(read.got[0].value), read.got[1].value);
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
    allowed = Transition(allowed, role_events::Hear{*expected_});
    allowed = Transition(allowed, role_events::Replace{.reign = *expected_});
    allowed = Transition(allowed, role_events::Join{*expected_});
  }
  RequireSameStanding(allowed, now.settings);
  known_ = std::move(now);
}

RoleChange::State RoleChange::After(const Step& step, const Moment& moment) const {
  State next = known_;
  ChangeSettings(next.settings, [&](Settings& settings) {
    step(settings);
    ++settings.version;
  });
  next.record.note = {.moment = next.settings.role.cut_ms() != 0 ? moment : Moment{}};
  next.record.signature = Random() | 1;
  next.record.generation = next.settings.generation;
  return next;
}

Task<> RoleChange::Check() { Accept(co_await Exchange({})); }

Task<> RoleChange::Commit(RoleEvent event, Step also) {
  return Sign([event = std::move(event), also = std::move(also)](Settings& settings) {
    settings = Transition(settings, event);
    if (also) also(settings);
  });
}

Task<> RoleChange::CommitCut(Moment moment) {
  const role_events::ChooseCut event{moment.steady_ms};
  return Write([event](Settings& settings) { settings = Transition(settings, event); },
               std::move(moment));
}

Task<> RoleChange::Sign(Step step) { return Write(std::move(step), moment()); }

Task<> RoleChange::Write(Step step, Moment moment) {
  MetaStore::Outcome read = co_await Exchange({});
  RequireUpgraded(site_.view());
  Accept(read);
  for (const uint64_t before = known_.record.signature; known_.record.signature == before;) {
    const State next = After(step, moment);
    MetaStore::Transaction transaction{
        .expect = {{SettingsKey(), read.got[0].revision}, {ChangeKey(), read.got[1].revision}},
        .put = {{SettingsKey(), PackMeta(next.settings)}, {ChangeKey(), PackMeta(next.record)}}};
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
