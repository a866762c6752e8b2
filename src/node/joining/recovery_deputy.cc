#include "node/joining/recovery_deputy.h"

#include <spdlog/spdlog.h>

#include "core/runtime/ready.h"

namespace harbor {
namespace {

constexpr uint32_t kIntervalsPerPlace = 8;

}  // namespace

RecoveryDeputy::RecoveryDeputy(const Cluster& cluster, RpcServer& server, Recover recover)
    : cluster_(cluster), recover_(std::move(recover)) {
  server.Handle<RecoveryNotice>([this](RecoveryNotice notice) {
    Hear(notice);
    return Ready(Empty{});
  });
  scope_.Spawn(Run());
}

void RecoveryDeputy::Hear(const RecoveryNotice& notice) {
  if (notice.generation < latest_.generation) return;
  latest_ = notice;
  silence_ = 0;
  heard_.Notify();
}

bool RecoveryDeputy::IsUnfinished() const {
  return !latest_.has_failed && cluster_.settings().generation < latest_.generation;
}

Task<> RecoveryDeputy::Run() {
  while (true) {
    while (!IsUnfinished()) {
      co_await heard_.Wait();
    }
    co_await Sleep(RecoveryNotice::kInterval);
    if (++silence_ < (latest_.place + 1) * kIntervalsPerPlace || !IsUnfinished()) continue;
    spdlog::warn("`harbor recover` has fallen silent, so this node finishes its work");
    const Result<> ended = co_await Try(recover_(std::exchange(latest_, {}).listed));
    if (!ended.ok()) {
      spdlog::error("cannot finish the recovery: {}; run `harbor recover`", ended.error().what());
    }
  }
}

}  // namespace harbor
