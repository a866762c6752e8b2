// Measures the real loop and network, with both ends on loopback in this process:
//   ninja -C build rpc_bench && build/rpc_bench

#include <algorithm>
#include <future>

#include "core/system/asio_loop.h"
#include "core/system/tls_network.h"
#include "testkit/fakes/test_support.h"

namespace harbor {
namespace {

struct Store {
  using Reply = Empty;
  static constexpr std::string_view kMethod = "bench.store";
  Bytes payload;
  HARBOR_FIELDS(payload);
};

Task<Empty> Discard(Store /*request*/) { co_return Empty{}; }

// Prints the rate, latency and CPU time of steps that `workers` repeat side by side.
class Meter {
 public:
  using Step = std::function<Task<>()>;

  static Task<> Report(std::string name, size_t workers, Step step) {
    Meter meter;
    Gather<> all;
    for (size_t index = 0; index < workers; ++index) {
      all.Add(index, meter.Repeat(step));
    }
    while (auto finished = co_await all.Next()) {
      *finished->result;
    }
    meter.Print(name);
  }

 private:
  static constexpr Duration kLength = 2s;

  Task<> Repeat(Step step) {
    for (Instant begun = Now(); begun < start_ + kLength; begun = Now()) {
      co_await step();
      latencies_.push_back(Now() - begun);
    }
  }

  void Print(const std::string& name) {
    const double cpu_us = 1e6 * (std::clock() - cpu_start_) / CLOCKS_PER_SEC;
    const size_t count = latencies_.size();
    std::ranges::sort(latencies_);
    fmt::print("{:44} {:8}/s  p50 {:6} us  p99 {:6} us  CPU {:8.2f} us\n", name,
               count / (kLength / 1s), latencies_[count / 2].count(),
               latencies_[count * 99 / 100].count(), cpu_us / count);
  }

  const Instant start_ = Now();
  const std::clock_t cpu_start_ = std::clock();
  std::vector<Duration> latencies_;
};

Task<> CallOnce(Network& network, const Address& to, const Store& request, Priority priority) {
  co_await network.Call(AnyoneAt(to), request, {priority});
}

Task<> ConnectAndCall(AsioLoop& loop, TlsCredentials& credentials, const Address& to) {
  TlsNetwork network(loop, credentials);
  co_await network.Call(AnyoneAt(to), Store{});
}

Task<> WakeOnce() {
  Signal signal;
  Loop::current->Post([&signal] { signal.Notify(); });
  co_await signal.WaitFor(5s);
}

Task<> OffloadOnce() {
  co_await Blocking([] {});
}

Task<> Flood(Meter::Step step) {
  while (true) {
    co_await step();
  }
}

Task<> MeasureAll(AsioLoop& loop, TlsCredentials& credentials, Address to) {
  TlsNetwork network(loop, credentials);
  const auto call = [&](size_t bytes, Priority priority) -> Meter::Step {
    return [&, priority, request = Store{Bytes(bytes, 'x')}] {
      return CallOnce(network, to, request, priority);
    };
  };
  co_await Meter::Report("post, wake, set and cancel a timer", 1000, WakeOnce);
  co_await Meter::Report("offload", 1, OffloadOnce);
  co_await Meter::Report("connect and call", 1,
                         [&] { return ConnectAndCall(loop, credentials, to); });
  co_await Meter::Report("200 B, 1 at a time", 1, call(200, Priority::kCommit));
  co_await Meter::Report("200 B, 64 at a time", 64, call(200, Priority::kCommit));
  co_await Meter::Report("16 KiB, 1 at a time", 1, call(16 * kKiB, Priority::kCommit));
  co_await Meter::Report("1 MiB, 4 at a time", 4, call(kMiB, Priority::kRepair));
  Scope flood;
  for (int worker = 0; worker < 16; ++worker) {
    flood.Spawn(Flood(call(kMiB, Priority::kRepair)));
  }
  co_await Meter::Report("200 B commit beside 16 MiB of repair", 1, call(200, Priority::kCommit));
  co_await Meter::Report("200 B flush beside 16 MiB of repair", 1, call(200, Priority::kFlush));
  co_await Meter::Report("200 B repair behind 16 MiB of repair", 1, call(200, Priority::kRepair));
}

void ServeUntil(const std::atomic<bool>& stop, const TlsFiles& files,
                std::promise<uint16_t>& port) {
  AsioLoop loop;
  TlsCredentials credentials(files);
  RpcServer server;
  server.Handle<Store>(Discard);
  TlsNetwork network(loop, credentials);
  network.Serve(&server);
  port.set_value(network.Listen("127.0.0.1:0"));
  loop.Run(Until([&] { return stop.load(); }, /*every=*/100ms));
}

}  // namespace
}  // namespace harbor

int main() {
  using namespace harbor;
  const TestAuthority authority;
  const TlsFiles files = authority.Issue("node");
  std::atomic<bool> stop = false;
  std::promise<uint16_t> port;
  const std::jthread server([&] { ServeUntil(stop, files, port); });
  AsioLoop loop;
  TlsCredentials credentials(files);
  loop.Run(MeasureAll(loop, credentials, fmt::format("127.0.0.1:{}", port.get_future().get())));
  stop = true;
}
