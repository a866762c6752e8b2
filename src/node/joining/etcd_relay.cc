#include "node/joining/etcd_relay.h"

#include "cluster/members/records/record_check.h"
#include "core/runtime/backoff.h"
#include "core/runtime/promise.h"
#include "node/messages/identity_messages.h"

namespace harbor {
namespace {

using Record = MetaStore::Record;

// How long a round waits for more requests.
constexpr Duration kViewGathering = 100ms;
// Shorter, so that what a relay passes up joins the round that its fellows have begun at the root.
constexpr Duration kFirstGatheringBelowRoot = 20ms;
constexpr Duration kMemoryGathering = 250ms;
// When a site starts, a relay may be a moment behind. A refused connection costs next to nothing.
constexpr size_t kRelayTries = 8;
constexpr Duration kFirstPause = 20ms;
constexpr Duration kLongestPause = 400ms;
// After this, only a second relay is still tried.
constexpr Duration kTimeForTries = 3s;
// Once they have all failed, the rest of a join does not wait for them again.
constexpr Duration kTimeWithoutRelays = 3s;
constexpr Duration kLookInterval = 500ms;
constexpr Duration kLongestSilence = 2s;
constexpr Duration kFirstReminder = 3s;
constexpr Duration kLongestRound = 2min;

View ViewOf(const MetaStore::Changes& all) {
  View view;
  for (const Record& record : all.records) {
    view.Merge(record);
  }
  return view;
}

// A relay that has lost the request, as by a restart, looks like one whose etcd is slow. So it is
// asked again, ever more rarely. That adds nothing to etcd's work, since requests share rounds.
template <class Request>
Task<> KeepAsking(Network& network, Callee relay, Request request,
                  std::optional<typename Request::Reply>& reply) {
  Gather<typename Request::Reply> calls;
  for (Backoff backoff(kFirstReminder, kLongestRound); !reply;) {
    calls.Add(0, network.Call(relay, request, {.timeout = kLongestRound}));
    if (auto answer = co_await calls.Next(Now() + backoff.Next()))
      reply = std::move(*answer->result);
  }
}

}  // namespace

EtcdRelay::EtcdRelay(Cluster& cluster, Uplink& uplink, RpcServer& server)
    : cluster_(cluster),
      uplink_(uplink),
      view_rounds_([this] { return ReadForAll(); }, kViewGathering),
      memory_rounds_([this] { return ConfirmForAll(); }, kMemoryGathering) {
  server.Handle<ReadViewAfresh>([this](ReadViewAfresh request) { return Answer(request); });
  server.Handle<ConfirmMemory>([this](auto request) { return Answer(std::move(request)); });
}

template <class Request>
Task<typename Request::Reply> EtcdRelay::Ask(Callee relay, Request request) {
  std::optional<typename Request::Reply> reply;
  const Result<> asked = co_await Try(
      FirstOf(KeepAsking(cluster_.network(), relay, request, reply), FailOnceSilent(relay)));
  if (reply) co_return std::move(*reply);
  uplink_.Leave(relay);
  throw Error(asked.error());
}

Task<> EtcdRelay::FailOnceSilent(Callee relay) {
  while (true) {
    co_await Sleep(kLookInterval);
    co_await cluster_.network().Call(relay, GetIdentity{}, {.timeout = kLongestSilence});
  }
}

Task<View> EtcdRelay::ReadView() {
  MetaStore& meta = cluster_.meta();
  if (uplink_.IsRoot()) co_return co_await harbor::ReadView(meta);
  // A relay's file may name another etcd than this node's.
  const MetaStore::Outcome own = co_await meta.Commit({.get = {SettingsKey()}});
  const View present = ViewOf({own.revision, own.got});
  const auto packed = present.settings.version == 0 ? std::nullopt : co_await AskRelaysForView();
  if (packed) {
    const auto all = Unpack<MetaStore::Changes>(*packed);
    View view = ViewOf(all);
    if (all.through >= own.revision && LineageKey(view.settings) == LineageKey(present.settings)) {
      meta.StartAfresh(std::string(kViewPrefix));
      co_return view;
    }
  }
  co_return co_await harbor::ReadView(meta);
}

Task<std::optional<Bytes>> EtcdRelay::AskRelaysForView() {
  if (Now() < relays_failed_at_ + kTimeWithoutRelays) co_return std::nullopt;
  const Instant give_up = Now() + kTimeForTries;
  Backoff backoff(kFirstPause, kLongestPause);
  for (size_t tries = 0; tries < kRelayTries && (tries < 2 || Now() < give_up); ++tries) {
    const std::optional<Callee> relay = uplink_.Relay();
    if (!relay) co_return std::nullopt;
    if (auto view = co_await Try(Ask(*relay, ReadViewAfresh{})); view.ok()) {
      co_return std::move(*view);
    }
    co_await backoff.Wait();
  }
  relays_failed_at_ = Now();
  co_return std::nullopt;
}

Task<Bytes> EtcdRelay::ReadFromEtcd() {
  const MetaStore::Changes all = co_await cluster_.meta().Read(std::string(kViewPrefix));
  for (const Record& record : all.records) {
    if (record.check == MetaStore::Check::kFailed) {
      throw Error(Fault::kCorrupt, DescribeDamage(record.key));
    }
  }
  co_return Pack(all);
}

Task<Bytes> EtcdRelay::Answer(ReadViewAfresh /*request*/) {
  ++readers_;
  const std::unique_ptr<EtcdRelay, void (*)(EtcdRelay*)> leave(this, [](EtcdRelay* relay) {
    if (--relay->readers_ == 0) Bytes().swap(relay->view_);
  });
  if (readers_ == 1 && !uplink_.IsRoot()) view_rounds_.set_gathering(kFirstGatheringBelowRoot);
  co_await view_rounds_.Join();
  co_return view_;
}

Task<> EtcdRelay::ReadForAll() {
  view_rounds_.set_gathering(kViewGathering);
  std::optional<Bytes> relayed = co_await AskRelaysForView();
  view_ = relayed ? std::move(*relayed) : co_await ReadFromEtcd();
}

Task<bool> EtcdRelay::HasForgotten(EtcdMemory memory) {
  if (!uplink_.IsRoot()) {
    auto confirmed = co_await Try(Answer(ConfirmMemory{memory}));
    if (confirmed.ok() && *confirmed) co_return false;
  }
  co_return co_await harbor::HasForgotten(cluster_.meta(), std::move(memory));
}

Task<bool> EtcdRelay::Answer(ConfirmMemory request) {
  EtcdMemory& memory = request.memory;
  if (gathered_.cluster == ClusterId{}) gathered_ = {memory.cluster, memory.generation};
  if (std::pair(memory.cluster, memory.generation) !=
      std::pair(gathered_.cluster, gathered_.generation)) {
    co_return false;
  }
  gathered_.through = std::max(gathered_.through, memory.through);
  for (Record& record : memory.records) {
    const auto is_same = [&](const Record& one) {
      return one.revision == record.revision && one.key == record.key && one.value == record.value;
    };
    if (std::ranges::none_of(gathered_.records, is_same)) {
      gathered_.records.push_back(std::move(record));
    }
  }
  const Result<> confirmed = co_await Try(memory_rounds_.Join());
  co_return confirmed.ok();
}

Task<> EtcdRelay::ConfirmForAll() {
  const EtcdMemory memory = std::exchange(gathered_, {});
  // The second try leaves a relay that has died.
  for (int tries = 0; tries < 2; ++tries) {
    const std::optional<Callee> relay = uplink_.Relay();
    if (!relay) break;
    auto confirmed = co_await Try(Ask(*relay, ConfirmMemory{memory}));
    if (!confirmed.ok()) continue;
    if (*confirmed) co_return;
    Fail(Fault::kUnavailable, "the relay cannot confirm it");
  }
  if (co_await harbor::HasForgotten(cluster_.meta(), memory)) {
    Fail(Fault::kUnavailable, "etcd has forgotten some of it");
  }
}

}  // namespace harbor
