// Measures what three members' gateways deliver to many clients:
//   ninja -C build etcd_bench && build/etcd_bench

#include "cluster/etcd/etcd_store.h"
#include "core/runtime/future.h"
#include "testkit/fakes/test_etcd.h"

namespace harbor {
namespace {

constexpr size_t kClients = 300;
constexpr size_t kKeys = 1500;
constexpr size_t kChanges = 200;

using Clients = std::vector<std::unique_ptr<EtcdStore>>;

Task<MetaStore::Revision> Put(MetaStore& store, size_t count) {
  MetaStore::Revision last = 0;
  for (size_t key = 0; key < count;) {
    MetaStore::Transaction put{.put = {{fmt::format("view/log/{:05}", key), Bytes(100, 'x')}}};
    auto outcome = co_await Try(store.Commit(std::move(put)));
    if (outcome.ok()) {
      last = outcome->revision;
      ++key;
    } else {
      co_await Sleep(100ms);
    }
  }
  co_return last;
}

Task<> WatchThrough(MetaStore& store, MetaStore::Revision since, MetaStore::Revision last) {
  while (since < last) {
    since = (co_await store.Watch("view/", since)).through;
  }
}

Task<> Get(MetaStore& store, size_t count) {
  for (size_t round = 0; round < count; ++round) {
    co_await store.Commit({.get = {"view/log/00000"}});
  }
}

// Runs `step` on every client at once, and prints how many things a second they got.
Task<> Report(std::string things, size_t each, Clients& clients,
              std::function<Task<>(MetaStore&)> step) {
  const Instant start = Now();
  const std::clock_t cpu_start = std::clock();
  Gather<> all;
  for (const auto& client : clients) {
    all.Add(0, step(*client));
  }
  size_t failed = 0;
  while (auto finished = co_await all.Next()) {
    failed += !finished->result.ok();
  }
  const double seconds = (Now() - start) / 1.0s;
  fmt::print("{:.0f} {} a second; {:.1f} s, {:.1f} s of client CPU, {} clients failed\n",
             each * (clients.size() - failed) / seconds, things, seconds,
             1.0 * (std::clock() - cpu_start) / CLOCKS_PER_SEC, failed);
}

Task<> MeasureAll(MetaStore& writer, Clients& clients) {
  const MetaStore::Revision filled = co_await Put(writer, kKeys);
  co_await Report("records in full reads", kKeys, clients,
                  [&](MetaStore& store) { return WatchThrough(store, 0, filled); });
  Gather<MetaStore::Revision> writing;
  writing.Add(0, Put(writer, kChanges));
  co_await Report("watch events", kChanges, clients,
                  [&](MetaStore& store) { return WatchThrough(store, filled, filled + kChanges); });
  co_await Report("linearizable reads", 50, clients,
                  [](MetaStore& store) { return Get(store, 50); });
}

}  // namespace
}  // namespace harbor

int main() {
  using namespace harbor;
  AsioLoop loop;
  const TestAuthority authority;
  const TestEtcd etcd(loop, authority.Issue("etcd", CertificateUse::kEtcd), 3);
  TlsCredentials credentials(authority.Issue("node"));
  EtcdStore writer(loop, credentials, etcd.endpoints());
  Clients clients(kClients);
  for (auto& client : clients) {
    client = std::make_unique<EtcdStore>(loop, credentials, etcd.endpoints());
  }
  loop.Run(MeasureAll(writer, clients));
}
