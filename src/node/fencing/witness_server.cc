#include "node/fencing/witness_server.h"

#include <spdlog/spdlog.h>

#include "core/runtime/ready.h"

namespace harbor {
namespace {

constexpr size_t kMostHistories = 1024;

}  // namespace

WitnessServer::WitnessServer(Network& network) : network_(network) {
  server_.Handle<RenewLease>([this](const RenewLease& request) {
    LedgerFor(request.pact).Renew(request.pact);
    return Ready(Renewal{});
  });
  server_.Handle<ArmPact>([this](const ArmPact& request) {
    LedgerFor(request.pact).Arm(request.pact);
    spdlog::info("pact {} is armed", request.pact.number.version);
    return Ready(Empty{});
  });
  server_.Handle<EndPact>([this](const EndPact& request) {
    HistoryOf(request.pact.number.reign, "", !request.is_from_heir.has_value())
        .ledger.End(request.pact);
    spdlog::info("pact {} has ended", request.pact.number.version);
    return Ready(Empty{});
  });
  server_.Handle<ReturnGrant>([this](const ReturnGrant& request) {
    HistoryOf(request.grant.pact.number.reign, "", false).ledger.TakeBack(request.grant);
    spdlog::info("the heir has given back its grant of pact {}", request.grant.pact.number.version);
    return Ready(Empty{});
  });
  server_.Handle<CheckStart>([this](const CheckStart& check) {
    return Ready(HistoryOf(check.reign, "", true).ledger.CheckStart(check.reign, check.pact));
  });
  server_.Handle<NoteNoPact>([this](const NoteNoPact& note) {
    if (note.witness_run == run_) HistoryOf(note.reign, "", true).ledger.NoteKnown(note.reign);
    return Ready(Empty{});
  });
  server_.Handle<AskWitness>([this](const AskWitness& request) { return Ready(Answer(request)); });
  network_.Serve(&server_);
}

WitnessServer::History& WitnessServer::HistoryOf(const Reign& reign, const std::string& leader,
                                                 bool is_from_primary) {
  if (histories_.size() == kMostHistories && !histories_.contains(reign.founder)) {
    Fail(Fault::kRefused, "the witness knows too many primaries; restart it");
  }
  History& history = histories_.try_emplace(reign.founder, PactLedger{run_}).first->second;
  // A reign may be renounced, so only news that some site still gives is passed on.
  if (Now() >= history.told_at + WitnessReport::kSilence) history.ledger.latest = {};
  if (reign.Supersedes(history.ledger.latest)) history.heard_at.reset();
  history.ledger.Hear(reign, leader);
  if (reign != history.ledger.latest) return history;
  history.told_at = Now();
  if (is_from_primary) history.heard_at = Now();
  return history;
}

WitnessReport WitnessServer::Answer(const AskWitness& question) {
  auto& [ledger, heard_at, told_at, forecast, forecast_at] =
      HistoryOf(question.latest, question.leader, question.is_primary);
  if (question.forecast) std::tie(forecast, forecast_at) = std::pair(question.forecast, Now());
  if (Now() >= forecast_at + WitnessReport::kSilence) forecast.reset();
  const bool hears_primary = heard_at && Now() < *heard_at + WitnessReport::kSilence;
  if (question.claim) ledger.NoteClaim();
  if (question.claim && (question.force || !hears_primary) && ledger.Grant(*question.claim)) {
    spdlog::warn("pact {} is granted for a promotion", question.claim->number.version);
  }
  return {ledger, hears_primary, forecast};
}

}  // namespace harbor
