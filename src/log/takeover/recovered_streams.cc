#include "log/takeover/recovered_streams.h"

#include "core/runtime/backoff.h"
#include "log/takeover/inheritance.h"

namespace harbor {
namespace {

// Recording a doubt raises the stream's epoch.
std::map<LogId, Epoch> EpochsOfStreams(const View& view, const Lineage& ancestors) {
  std::map<LogId, Epoch> epochs;
  for (const Ancestor& ancestor : ancestors) {
    for (const LogId stream : ancestor.recovered_streams) {
      epochs[stream] = view.OwnerOf(stream).epoch;
    }
  }
  return epochs;
}

}  // namespace

Task<std::optional<std::string>> FindDoubtedStream(Cluster& cluster, const Lineage& ancestors) {
  for (const auto& [stream, epoch] : EpochsOfStreams(cluster.view(), ancestors)) {
    const MetaStore::Transaction read{.get = {PointerKey(stream)}};
    const MetaStore::Record held = (co_await cluster.Commit(read)).got.at(0);
    if (held.value.empty() || held.check == MetaStore::Check::kFailed) continue;
    const std::optional<Pointer::Doubt> doubt = UnpackMeta<Pointer>(held.value).doubt;
    if (doubt) co_return fmt::format("log {}: {}", Raw(stream), doubt->reason);
  }
  co_return std::nullopt;
}

Task<> CloseOnDoubtedStream(LogContext& context, Lineage ancestors) {
  Cluster& cluster = context.cluster;
  if (EpochsOfStreams(cluster.view(), ancestors).empty()) co_return;
  Backoff retries = BackoffAmong(cluster.settings().logs, 1s);
  while (true) {
    const std::map<LogId, Epoch> seen = EpochsOfStreams(cluster.view(), ancestors);
    auto doubt = co_await Try(FindDoubtedStream(cluster, ancestors));
    if (doubt.ok() && *doubt) co_return context.Close(Error(Fault::kNotOwner, **doubt));
    if (!doubt.ok()) co_await retries.Wait();
    while (doubt.ok() && EpochsOfStreams(cluster.view(), ancestors) == seen) {
      co_await cluster.changed().Wait();
    }
  }
}

}  // namespace harbor
