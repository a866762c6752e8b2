#include "node/fencing/pact_keeper.h"

#include <spdlog/spdlog.h>

#include "core/runtime/for_each.h"
#include "core/runtime/promise.h"
#include "mirror/sites/reign_news.h"
#include "mirror/wire/own_settings.h"
#include "node/fencing/start_check.h"
#include "node/messages/log_messages.h"

namespace harbor {
namespace {

constexpr Duration kStepInterval = 1s;
constexpr Duration kLongestWaitForClearing = 2s;
constexpr Duration kSteadyPact = 10min;

template <class T>
std::string ProblemOf(std::string_view party, const Result<T>& answer) {
  if (answer.ok()) return "";
  return fmt::format("{} {}: {}", party, answer.Is(Fault::kRefused) ? "refuses" : "does not answer",
                     answer.error().what());
}

Bytes RoleAndPactOf(const Settings& own) {
  return Pack(std::tuple(own.role, own.followed, own.witness, own.pact));
}

void Forget(Settings& settings, const Pact& ended) {
  if (settings.pact == ended) settings.pact.reset();
  if (settings.broken_pact && settings.broken_pact->pact == ended) settings.broken_pact.reset();
}

std::string TheWitness(const Settings& own) { return "the witness at " + own.witness->address; }
std::string TheHeir(const Settings& own) { return "the heir " + own.witness->HeirOf(own.name); }

}  // namespace

Contact PactKeeper::Watch::Note(std::string problem) {
  if (std::exchange(is_well_, problem.empty()) != problem.empty() || !since_) since_ = Now();
  return {std::move(problem), Now() - *since_};
}

PactKeeper::PactKeeper(Cluster& cluster, RpcServer& server, HeirRuns& runs)
    : cluster_(cluster), runs_(runs) {
  server.Handle<LeavePact>([this](LeavePact) { return Leave(); });
  scope_.Spawn(Run());
  scope_.Spawn(KeepEndingBrokenPact());
}

Added<FenceStatus> PactKeeper::status() const {
  if (!cluster_.settings().witness) return {};
  FenceStatus status{cluster_.lease().HasLapsed()};
  if (const Added<TimeAlone>& alone = cluster_.settings().alone) {
    status.alone_ms = std::max<int64_t>(cluster_.clock().Civil() - alone->began_ms, 1);
  }
  if (charge_ && charge_->obstacle_is_of == RoleAndPactOf(cluster_.settings())) {
    status.obstacle = charge_->obstacle;
  }
  return status;
}

Task<> PactKeeper::Run() {
  while (true) {
    NoteEndedPact();
    if (!cluster_.settings().witness || !IsInCharge(cluster_)) {
      charge_.reset();
      co_await cluster_.changed().Wait();
      continue;
    }
    if (!charge_) charge_.emplace(cluster_.network());
    const Instant next = Now() + kStepInterval;
    // What fails is tried again in the next step.
    std::ignore = co_await Try(Step(cluster_.settings()));
    co_await SleepUntil(next);
  }
}

void PactKeeper::NoteEndedPact() {
  const Settings& own = cluster_.settings();
  if (Pack(own.pact) != Pack(last_pact_)) {
    if (last_pact_ && Now() >= pact_seen_at_ + kSteadyPact) rests_.Reset();
    if (last_pact_) rest_ends_at_ = Now() + rests_.Next();
    last_pact_ = own.pact;
    pact_seen_at_ = Now();
  }
  // An operator's change is no flapping.
  if (Pack(own.witness) != Pack(last_witness_) || (own.witness && !WhyNoPact(own).empty())) {
    last_witness_ = own.witness;
    rests_.Reset();
    rest_ends_at_ = {};
  }
}

Task<> PactKeeper::Step(Settings own) {
  std::string obstacle = WhyNoPact(own);
  if (obstacle.empty()) co_return co_await StepAsPrimary(std::move(own));
  charge_->witness = charge_->heir = {};
  Result<WitnessReport> report = co_await Try(SwapNews(own));
  if (!Reigns(own)) {
    obstacle = report.ok() ? WhyNoGrant(own, report->ledger) : ProblemOf(TheWitness(own), report);
  }
  bool wants_new_pact = false;
  if (obstacle.empty()) {
    Result<bool> recalls = co_await Try(runs_.Recall(report->ledger.armed->heir_run));
    obstacle = WhyInDoubt(own, recalls);
    const Contact run = charge_->run.Note(recalls.ok() ? obstacle : "");
    // With no primary to make one, the old pact is kept for a node that may wake and remember.
    wants_new_pact =
        !run.problem.empty() && run.lasted > WitnessReport::kSilence && report->hears_primary;
  }
  charge_->obstacle = std::move(obstacle);
  charge_->obstacle_is_of = RoleAndPactOf(own);
  if (report.ok()) co_await charge_->duties.Settle(cluster_, report->ledger, wants_new_pact);
}

Task<WitnessReport> PactKeeper::SwapNews(Settings own) {
  const ReignNews news = NewsOf(own);
  WitnessReport report = co_await CallWitness(
      cluster_.network(), *own.witness, AskWitness{news.latest, news.leader, own.TakesWrites()});
  const PactLedger& ledger = report.ledger;
  scope_.Spawn(TellIfNoPact(cluster_, ledger));
  if (ledger.latest.Supersedes(news.latest) && !cluster_.network().IsReceiver(ledger.leader)) {
    std::ignore = co_await Try(NoteReign(cluster_, ledger.latest, ledger.leader));
  }
  co_return report;
}

Task<> PactKeeper::StepAsPrimary(Settings own) {
  Scope calls;
  const Future<Renewal> from_heir =
      Start(calls, charge_->line.Call(own, RenewLease{own.pact.value_or(NextPact(own, 0, 0))}));
  Result<WitnessReport> report = co_await Try(SwapNews(own));
  Result<Renewal> renewal = co_await from_heir.Outcome();
  const bool is_granted =
      report.ok() && own.pact && Reaches(report->ledger.granted, own.pact->number);
  const PactFacts facts{
      .witness = charge_->witness.Note(is_granted ? "the witness has granted a promotion"
                                                  : ProblemOf(TheWitness(own), report)),
      .heir = charge_->heir.Note(ProblemOf(TheHeir(own), renewal)),
      .ledger = report.ok() ? report->ledger : PactLedger{},
      .renewal = renewal.ok() ? *renewal : Renewal{},
      .is_resting = Now() < rest_ends_at_,
      .heir_only_receives = cluster_.network().IsReceiver(own.witness->HeirOf(own.name))};
  const PactPlan plan = PlanPact(own, facts);
  charge_->obstacle = plan.obstacle;
  charge_->obstacle_is_of = RoleAndPactOf(own);
  if (cluster_.lease().presumed() && plan.step != PactPlan::Step::kArm) co_return;
  if (plan.step == PactPlan::Step::kMake) co_await Make(own, facts.ledger.run, facts.renewal.run);
  if (plan.step == PactPlan::Step::kArm) co_await Arm(own);
  if (plan.step == PactPlan::Step::kEnd) {
    co_await End(own, report.ok(), renewal.ok());
    spdlog::warn("this cluster has ended its pact, and cannot be fenced: {}", plan.obstacle);
  }
}

// The heir has the word of this version, and might lack a later one.
Task<> PactKeeper::Make(Settings own, uint64_t witness_run, uint64_t heir_run) {
  co_await NoteInOwnSettings(cluster_, [own, witness_run, heir_run](Settings& settings) {
    if (settings.generation != own.generation || settings.version != own.version) return;
    settings.pact = NextPact(own, witness_run, heir_run);
  });
}

Task<> PactKeeper::Arm(Settings own) {
  const Pact& pact = *own.pact;
  if (std::exchange(charge_->bound_pact, pact.number) != pact.number) charge_->bound.clear();
  Gather<LogDescription> logs;
  for (uint32_t number = 0; number < cluster_.view().log_count(); ++number) {
    const LogId log{number};
    if (charge_->bound.contains(log)) continue;
    logs.Add(number,
             cluster_.Call(cluster_.view().OwnerOf(log).node, DescribeLog{log, pact.number.version},
                           {.timeout = kPactCall.timeout}));
  }
  while (auto log = co_await logs.Next()) {
    if (log->result.ok() && log->result->settings.pact == pact) {
      charge_->bound.insert(static_cast<LogId>(log->tag));
    }
  }
  if (charge_->bound.size() < cluster_.view().log_count()) co_return;
  co_await CallWitness(cluster_.network(), *own.witness, ArmPact{pact});
  spdlog::info("this cluster serves on a lease, so a promotion can fence it");
}

// The witness comes first, since the heir must change its settings, which disturbs shipping.
Task<> PactKeeper::End(Settings own, bool ask_witness, bool ask_heir) {
  const EndPact request{*own.pact};
  Result<Empty> by_witness = Error(Fault::kUnreachable, "it is silent");
  Result<Empty> by_heir = by_witness;
  if (ask_witness)
    by_witness = co_await Try(CallWitness(cluster_.network(), *own.witness, request));
  if (ask_heir && !by_witness.ok()) {
    HeirLine line(cluster_.network());
    by_heir = co_await Try(line.Call(own, request, {kPactCall.priority}));
  }
  if (!by_witness.ok() && !by_heir.ok()) {
    Fail(Fault::kUnavailable, "{}; {}", ProblemOf(TheWitness(own), by_witness),
         ProblemOf(TheHeir(own), by_heir));
  }
  co_await ChangeOwnSettings(cluster_,
                             [pact = request.pact](Settings& settings) { Forget(settings, pact); });
}

Task<> PactKeeper::KeepEndingBrokenPact() {
  while (true) {
    while (!cluster_.settings().broken_pact || !IsInCharge(cluster_)) {
      co_await cluster_.changed().Wait();
    }
    std::ignore = co_await Try(EndBrokenPact(cluster_.settings()));
    co_await Sleep(kStepInterval);
  }
}

// If the pact has been used, the witness may at least tell of that promotion.
Task<> PactKeeper::EndBrokenPact(Settings own) {
  own.pact = own.broken_pact->pact;
  own.witness = own.broken_pact->witness;
  Result<WitnessReport> report = co_await Try(SwapNews(own));
  if (report.ok() && report->ledger.run != own.pact->witness_run) {
    co_await ChangeOwnSettings(cluster_,
                               [pact = *own.pact](Settings& settings) { Forget(settings, pact); });
  } else {
    co_await End(own, report.ok(), own.FindPeer(own.witness->HeirOf(own.name)) != nullptr);
  }
  spdlog::info("no promotion can use the pact that was dropped by force");
}

Task<Empty> PactKeeper::Leave() {
  for (const Instant give_up = Now() + kLongestWaitForClearing; cluster_.lease().presumed();) {
    if (co_await cluster_.changed().Wait(give_up)) continue;
    Fail(
        Fault::kUnavailable,
        "all its nodes have restarted, and the witness has yet to confirm that they have forgotten "
        "no pact");
  }
  co_await cluster_.Commit({.get = {SettingsKey()}});
  if (cluster_.settings().pact) co_await End(cluster_.settings(), true, true);
  co_return {};
}

}  // namespace harbor
