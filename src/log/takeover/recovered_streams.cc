#include "log/takeover/recovered_streams.h"

#include "core/runtime/backoff.h"
#include "log/takeover/inheritance.h"

namespace harbor {
namespace {

constexpr uint32_t kPointersAtOnce = 16;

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

Task<bool> MayBeOfReturnedDisk(Cluster& cluster, const Lineage& ancestors, const CopyList& list) {
  const auto is_listed = [&list](const Ancestor& taken) {
    return taken.recovered_through != 0 &&
           std::ranges::count(list.copies, taken.last, &StoredCopy::id) > 0;
  };
  if (std::ranges::none_of(ancestors, is_listed)) co_return false;
  const uint32_t logs = cluster.view().log_count();
  for (uint32_t log = 0; log < logs;) {
    MetaStore::Transaction read;
    while (log < logs && read.get.size() < kPointersAtOnce) {
      read.get.push_back(PointerKey(LogId{log++}));
    }
    const MetaStore::Outcome outcome = co_await cluster.Commit(std::move(read));
    for (const MetaStore::Record& held : outcome.got) {
      if (!held.value.empty() && LaterBlocksOf(UnpackMeta<Pointer>(held.value))) co_return true;
    }
  }
  co_return false;
}

Task<> CloseOnDoubtedStream(LogContext& context, Lineage ancestors) {
  Cluster& cluster = context.cluster;
  if (EpochsOfStreams(cluster.view(), ancestors).empty()) co_return;
  Backoff retries = BackoffAmong(cluster.view().log_count(), 1s);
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
