#include "node/fencing/heir_desk.h"

#include "mirror/wire/own_settings.h"
#include "node/fencing/messages.h"
#include "node/requests/bound_settings.h"

namespace harbor {
namespace {

// The view may be stale, and a restored etcd may have forgotten a promotion, so both must agree.
Task<Renewal> Renew(Cluster& cluster, HeirRuns& runs, Pact pact) {
  RequireHeir(cluster.settings(), pact);
  const MetaStore::Outcome read = co_await cluster.Commit({.get = {SettingsKey()}});
  RequireHeir(UnpackMeta<Settings>(read.got[0].value), pact);
  const Settings& own = cluster.settings();
  RequireHeir(own, pact);
  Renewal renewal{.has_ended = Reaches(own.ended_pact, pact.number), .run = runs.Latest()};
  if (own.witness && own.awaited) renewal.word = own.awaited->ruled;
  co_return renewal;
}

Task<Empty> End(Cluster& cluster, Pact pact) {
  RequireHeir(cluster.settings(), pact);
  co_await ChangeOwnSettings(cluster, [pact](Settings& settings) { EndAsHeir(settings, pact); });
  if (Reaches((co_await BoundBySomeLog(cluster)).ended_pact, pact.number)) co_return {};
  Fail(Fault::kUnavailable, "its logs cannot store the end of the pact");
}

}  // namespace

void ServeAsHeir(RpcServer& server, Cluster& cluster, HeirRuns& runs) {
  server.Handle<RenewLease>(
      [&cluster, &runs](RenewLease request) { return Renew(cluster, runs, request.pact); });
  server.Handle<EndPact>([&cluster](EndPact request) { return End(cluster, request.pact); });
  server.Handle<ConsultWitness>([&cluster](const ConsultWitness& request) {
    return CallWitness(cluster.network(), request.witness, request.question);
  });
}

}  // namespace harbor
