#include "node/fencing/failover_keeper.h"

#include <spdlog/spdlog.h>

#include "cluster/members/records/audit_trail.h"
#include "cluster/members/records/change_signature.h"
#include "core/runtime/promise.h"
#include "core/runtime/racers.h"
#include "mirror/sites/reign_news.h"
#include "mirror/wire/own_settings.h"

namespace harbor {
namespace {

using Mode = FailoverPolicy::Mode;

constexpr Duration kPollInterval = 500ms;
// A forecast asks every log, so it is rare.
constexpr Duration kForecastInterval = 5s;
constexpr Duration kLongestForecast = 8s;
// Several times as long as a command that runs takes from Close to Crown.
constexpr Duration kAbandonedAfter = 20s;

Mode ModeOf(const Settings& own) {
  return own.witness ? own.witness->failover.mode : Mode::kManual;
}

// Without a witness, a primary needs nothing from a standby that has closed.
const roles::Promoting* PromotionToWatch(const Settings& own) {
  const auto* promoting = own.role.As<roles::Promoting>();
  return promoting != nullptr && (own.witness || promoting->by) ? promoting : nullptr;
}

// A refusal gives its reason, and then advice that is for an operator who ran the command.
std::string ReasonIn(const Error& refusal) {
  const std::string text = refusal.what();
  return text.substr(0, std::min(text.find(". "), text.find('\n')));
}

std::string_view DeedOf(Unattended run) {
  if (run == Unattended::kReport) return "would have failed over, but only reports";
  return run == Unattended::kFinish ? "finished an interrupted promotion" : "failed over";
}

}  // namespace

FailoverKeeper::FailoverKeeper(Cluster& cluster, PromoteUnattended promote)
    : cluster_(cluster), promote_(std::move(promote)) {
  scope_.Spawn(Run());
}

void FailoverKeeper::AddTo(FenceStatus& status) const {
  const Settings& own = cluster_.settings();
  status.failovers_reported = reported_;
  if (ModeOf(own) == Mode::kManual || !charge_ || !status.obstacle) return;
  const std::optional<FailoverForecast>& forecast = charge_->forecast;
  if (!status.obstacle->empty()) {
    status.failover_obstacle = status.obstacle;
  } else if (own.pact) {
    const bool has_heard = forecast && forecast->pact == own.pact->number;
    status.failover_obstacle =
        has_heard ? forecast->obstacle : "the witness has no word from the heir";
  } else if (forecast && forecast->pact == charge_->pact) {
    status.failover_obstacle = forecast->obstacle;
  }
}

Task<> FailoverKeeper::Run() {
  while (true) {
    const Settings& own = cluster_.settings();
    if ((!own.witness && PromotionToWatch(own) == nullptr) || !IsInCharge(cluster_)) {
      co_await cluster_.changed().Wait();
      continue;
    }
    charge_ = Charge{};
    // A run that is cut short leaves the rest to the next node, which need not wait for it.
    co_await FirstOf(KeepWatching(), KeepForecasting(), UntilChargeIsLost());
    charge_.reset();
  }
}

Task<> FailoverKeeper::UntilChargeIsLost() {
  while (IsInCharge(cluster_)) {
    co_await cluster_.changed().Wait();
  }
}

Task<> FailoverKeeper::KeepWatching() {
  while (true) {
    const Instant next = Now() + kPollInterval;
    const Settings& own = cluster_.settings();
    if (const roles::Promoting* promoting = PromotionToWatch(own)) {
      if (promoting->by == roles::Promoting::By::kFailover) {
        co_await Attempt(Unattended::kFailover);
      } else if (IsAbandoned()) {
        co_await Attempt(Unattended::kFinish);
      }
    } else if (ModeOf(own) != Mode::kManual) {
      std::ignore = co_await Try(AskWitnessOnce(own));
    } else {
      charge_ = Charge{};
      co_await cluster_.changed().Wait();
      continue;
    }
    co_await SleepUntil(next);
  }
}

Task<> FailoverKeeper::AskWitnessOnce(Settings own) {
  const ReignNews news = NewsOf(own);
  const bool is_standby = own.role.Is<roles::Standby>();
  AskWitness question{.latest = news.latest, .leader = news.leader};
  if (is_standby && charge_->pact) question.forecast = charge_->forecast;
  const WitnessReport report = co_await CallWitness(cluster_.network(), *own.witness, question);
  charge_->pact.reset();
  if (!is_standby) charge_->forecast = report.forecast;
  const bool has_pact = is_standby && WhyNoGrant(own, report.ledger).empty();
  if (has_pact) charge_->pact = report.ledger.armed->number;
  if (has_pact && !report.Renews(*charge_->pact)) {
    co_return co_await Attempt(ModeOf(own) == Mode::kReport ? Unattended::kReport
                                                            : Unattended::kFailover);
  }
  charge_->retries.Reset();
  charge_->retry_at = {};
  charge_->refusal.clear();
}

bool FailoverKeeper::IsAbandoned() {
  const auto& records = cluster_.view().records();
  const auto found = records.find(ChangeKey());
  // `recover` keeps the role, and loses the signature.
  const Bytes signature = found != records.end() ? found->second.value : "none";
  if (std::exchange(charge_->signature, signature) != signature) {
    charge_->signed_at = charge_->retry_at = Now();
  }
  return Now() >= charge_->signed_at + kAbandonedAfter;
}

Task<> FailoverKeeper::Attempt(Unattended run) {
  if (Now() < charge_->retry_at) co_return;
  const Result<> ended = co_await Try(promote_(cluster_, run));
  if (!ended.ok()) {
    charge_->retry_at = Now() + charge_->retries.Next();
    const std::string reason = ReasonIn(ended.error());
    if (std::exchange(charge_->refusal, reason) != reason) {
      spdlog::warn("this cluster does not promote itself: {}", reason);
    }
    co_return;
  }
  if (run == Unattended::kReport) {
    ++reported_;
    charge_->retry_at = kNever;  // One report for each outage.
  }
  spdlog::warn("this cluster {}", DeedOf(run));
  AuditEvent event{.run = Random(),
                   .time_ms = cluster_.clock().Civil(),
                   .operator_name = cluster_.NameOf(cluster_.self()),
                   .command = std::string(DeedOf(run)),
                   .result = "ok"};
  std::ignore = co_await Try(AppendToTrail(cluster_.meta(), std::move(event)));
}

Task<> FailoverKeeper::KeepForecasting() {
  for (Instant due{};; co_await Sleep(kPollInterval)) {
    while (ModeOf(cluster_.settings()) == Mode::kManual) {
      co_await cluster_.changed().Wait();
    }
    const std::optional<Ruling> pact = charge_->pact;
    if (!pact || (Now() < due && charge_->forecast && charge_->forecast->pact == pact)) continue;
    const Result<> ended = co_await Try(
        FirstOf(promote_(cluster_, Unattended::kForecast),
                FailAfter(kLongestForecast, Fault::kTimeout,
                          "some of the heir's logs do not answer, or its etcd does not")));
    charge_->forecast = {*pact, ended.ok() ? "" : ReasonIn(ended.error())};
    due = Now() + kForecastInterval;
  }
}

}  // namespace harbor
