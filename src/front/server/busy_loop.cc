#include "front/server/busy_loop.h"

#include <pthread.h>

#include <mutex>
#include <thread>

#include "cluster/members/upkeep/detector.h"
#include "core/runtime/ticks.h"
#include "core/system/asio_loop.h"
#include "core/system/tls_network.h"

namespace harbor {
namespace {

constexpr Duration kBeat = 50ms;
constexpr Duration kLongestBeat = 100ms;
// A loop that gets less of a core is starved or blocked, and its logs are better off elsewhere.
constexpr int kLeastShareDivisor = 5;

class LoopWatch {
 public:
  explicit LoopWatch(const TlsFiles& files) : credentials_(files) {
    HARBOR_CHECK(pthread_getcpuclockid(pthread_self(), &cpu_clock_) == 0);
    NoteBeat();
    thread_ = std::jthread([this](std::stop_token stop) {
      AsioLoop loop;
      loop.Run(Watch(loop, std::move(stop)));
    });
  }

  void NoteBeat() {
    const std::scoped_lock lock(mutex_);
    shared_.beat_at = Now();
    shared_.cpu_time = CpuTimeOfLoop();
  }

  void SetWatchers(NodeId self, std::vector<Callee> watchers) {
    const std::scoped_lock lock(mutex_);
    shared_.self = self;
    shared_.watchers = std::move(watchers);
  }

 private:
  struct Shared {
    Instant beat_at;
    Duration cpu_time{};  // At that beat.
    NodeId self{};
    std::vector<Callee> watchers;
  };

  Duration CpuTimeOfLoop() const {
    timespec time{};
    clock_gettime(cpu_clock_, &time);
    return time.tv_sec * 1s + time.tv_nsec / 1000 * 1us;
  }

  Shared Read() {
    const std::scoped_lock lock(mutex_);
    return shared_;
  }

  Task<> Watch(AsioLoop& loop, std::stop_token stop) {
    TlsNetwork network(loop, credentials_);
    while (!stop.stop_requested()) {
      const Shared last = Read();
      const Duration silence = Now() - last.beat_at;
      if (silence < kLongestBeat) {
        co_await Sleep(kLongestBeat - silence);
        continue;
      }
      if (CpuTimeOfLoop() - last.cpu_time >= silence / kLeastShareDivisor) {
        for (const Callee& watcher : last.watchers) {
          // A call is sent at once. If it is lost, the next one follows.
          std::ignore = network.Call(watcher, StillWorking{last.self}, {Priority::kCommit});
        }
      }
      co_await Sleep(kBeat);
    }
  }

  TlsCredentials credentials_;  // Only the thread uses them.
  clockid_t cpu_clock_{};
  std::mutex mutex_;
  Shared shared_;
  std::jthread thread_;
};

}  // namespace

Task<> VouchForBusyLoop(const Cluster& cluster, TlsFiles files) {
  LoopWatch watch(files);
  for (uint64_t members = 0;; co_await SleepUntil(NextTick(kBeat))) {
    watch.NoteBeat();
    if (std::exchange(members, cluster.members_version()) == cluster.members_version()) continue;
    std::vector<Callee> watchers;
    for (const NodeId node : Detector::Watchers(cluster)) {
      watchers.push_back(CalleeFor(cluster.view(), *cluster.view().Find(node)));
    }
    watch.SetWatchers(cluster.self(), std::move(watchers));
  }
}

}  // namespace harbor
