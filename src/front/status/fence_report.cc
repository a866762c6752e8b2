#include "front/status/fence_report.h"

#include "front/status/words.h"

namespace harbor {
namespace {

using Mode = FailoverPolicy::Mode;

// Two nodes may think that they are in charge, and the worse news counts.
void TakeWorse(const std::optional<std::string>& obstacle, std::optional<bool>& is_clear,
               std::optional<std::string>& reason) {
  if (!obstacle || reason) return;
  is_clear = obstacle->empty();
  if (!obstacle->empty()) reason = obstacle;
}

}  // namespace

std::optional<WitnessReading> ReportWitness(const Survey& survey) {
  const Settings& settings = survey.view.settings;
  if (!settings.witness) return std::nullopt;
  const std::string& leader = Reigns(settings) ? settings.name : settings.leader;
  WitnessReading witness{settings.witness->address, settings.witness->HeirOf(leader)};
  FailoverReading& failover = witness.failover = {settings.witness->failover};
  for (const auto& [id, reading] : survey.readings) {
    const Added<FenceStatus>& fence = reading.status.fence;
    if (!fence) continue;
    if (fence->lacks_lease) ++witness.nodes_without_lease;
    witness.alone_ms = std::max(witness.alone_ms, fence->alone_ms);
    TakeWorse(fence->obstacle, witness.fenced, witness.reason);
    TakeWorse(fence->failover_obstacle, failover.ready, failover.reason);
  }
  witness.confirms_again = settings.alone && settings.alone->is_ending;
  if (failover.policy.mode == Mode::kManual) failover = {failover.policy, false, "it is manual"};
  return witness;
}

std::optional<std::string> UnawareHeirOf(const Settings& primary) {
  if (!primary.broken_pact) return std::nullopt;
  const std::string& heir = primary.broken_pact->witness.HeirOf(primary.name);
  // An operator who has removed it takes it to be gone.
  return primary.FindPeer(heir) != nullptr ? std::optional(heir) : std::nullopt;
}

std::string_view NameOf(Mode mode) {
  return mode == Mode::kManual ? "manual" : mode == Mode::kReport ? "report-only" : "automatic";
}

std::string PolicyText(const FailoverPolicy& policy) {
  if (policy.mode == Mode::kManual) return std::string(NameOf(policy.mode));
  return fmt::format("{}, with a loss of at most {} s", NameOf(policy.mode),
                     policy.max_loss_ms / 1000);
}

std::string FailoverText(const WitnessReading& witness) {
  const auto& [policy, ready, reason] = witness.failover;
  if (policy.mode == Mode::kManual) return "manual; a disaster would need `harbor promote`";
  const char* verdict = !ready    ? "it is not known whether a disaster would promote"
                        : !*ready ? "a disaster would not promote"
                        : policy.mode == Mode::kReport
                            ? "in automatic mode, a disaster would promote"
                            : "a disaster would promote";
  return fmt::format("{}; {} {}", PolicyText(policy), verdict, witness.heir);
}

std::string WitnessText(const WitnessReading& witness) {
  const char* verdict = !witness.fenced   ? "it is not known whether a promotion would fence"
                        : *witness.fenced ? "a promotion would fence"
                                          : "a promotion would not fence";
  return fmt::format("{}, heir {}; {} the primary", witness.address, witness.heir, verdict);
}

std::list<Advice> AdviseOnWitness(const Report& report) {
  if (report.unaware_heir) {
    return {{Severity::kCritical, "witness",
             fmt::format("{} may still be promoted under the pact that was dropped by force.",
                         *report.unaware_heir),
             "Both sites would then take writes. Mend the way to it or to the witness, or stop the "
             "witness. If that cluster is gone for good, run `harbor peer remove`."}};
  }
  if (!report.witness) return {};
  const WitnessReading& witness = *report.witness;
  if (witness.nodes_without_lease > 0) {
    return {{Severity::kCritical, "lease",
             fmt::format("{} commands, for want of a lease from the witness or from {}.",
                         CountText(witness.nodes_without_lease, "node refuses", "nodes refuse"),
                         witness.heir),
             "Mend the way to either. If the standby was promoted, run `harbor rejoin` here. If "
             "both are gone, run `harbor witness remove --force`."}};
  }
  if (witness.alone_ms) {
    return {{Severity::kWarning, "alone",
             fmt::format("For {}, only this site has been sure to hold the writes of users that "
                         "confirm when available{}.",
                         SpanText(*witness.alone_ms),
                         witness.confirms_again ? "; they wait for peers again" : ""),
             "A disaster would lose them, and `harbor promote` needs --unfenced. Let every peer "
             "catch up, or pause a third site that is down."}};
  }
  // A standby that is not the heir never fences, and a frozen cluster has other advice.
  const bool is_concerned = report.role == Role::kPrimary ||
                            (report.role == Role::kStandby && witness.heir == report.cluster);
  if (!is_concerned) return {};
  const FailoverReading& failover = witness.failover;
  if (!witness.reason) {
    if (failover.policy.mode == Mode::kManual || !failover.reason) return {};
    return {{Severity::kWarning, "failover",
             fmt::format("A disaster would not promote the heir: {}.", *failover.reason),
             "Mend that. Until then, a disaster needs `harbor promote`."}};
  }
  return {{Severity::kWarning, "witness",
           fmt::format("A promotion would not fence the primary: {}.", *witness.reason),
           "Until the primary, its heir and the witness are all in touch, `harbor promote` needs "
           "--unfenced."}};
}

}  // namespace harbor
