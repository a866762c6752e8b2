#include "log/directory/heir_warming.h"

#include <spdlog/spdlog.h>

#include "log/directory/fixed_files.h"

namespace harbor {
namespace {

// An heir fetches so little within moments of opening the log.
constexpr uint64_t kLeastWorthWarming = 8 * kMiB;
constexpr uint64_t kTableBytesPerCall = 256 * kMiB;
constexpr Duration kCallTimeout = 3s;
constexpr Duration kLongestInHaste = 2s;
constexpr Duration kLongestAtLeisure = 5min;

// Takes names from the back, and skips the files that are gone.
WarmTables TakeSome(LogId log, const DirectoryState& state, std::vector<std::string>& names) {
  WarmTables request{log};
  for (uint64_t bytes = 0; !names.empty() && bytes < kTableBytesPerCall; names.pop_back()) {
    const auto file = state.files.find(names.back());
    if (file == state.files.end()) continue;
    request.tables.insert(*file);
    for (const CopyId& id : file->second.extents) {
      request.extents.push_back(state.extents.at(id));
    }
    bytes += file->second.size;
  }
  return request;
}

}  // namespace

Task<> WarmHeir(Cluster& cluster, LogId log, const Directory& directory, NodeId heir) {
  std::vector<std::string> names;
  uint64_t bytes = 0;
  for (const auto& [name, file] : directory.state().files) {
    if (file.extents.empty() || directory.state().IsBorrowed(file)) continue;
    names.push_back(name);
    bytes += file.size;
  }
  if (bytes < kLeastWorthWarming) co_return;
  const Instant start = Now();
  while (!names.empty()) {
    const Member* self = cluster.view().Find(cluster.self());
    const Duration left =
        start + (self && self->Fit() ? kLongestAtLeisure : kLongestInHaste) - Now();
    if (left <= 0s) co_return;
    const WarmTables request = TakeSome(log, directory.state(), names);
    const auto warmed =
        co_await Try(cluster.Call(heir, request, {.timeout = std::min(left, kCallTimeout)}));
    if (!warmed.ok()) co_return;
  }
}

Task<Empty> OnWarmTables(Cluster& cluster, EngineFactory& engines, WarmTables request) {
  ExtentTable extents;
  for (const Extent& extent : request.extents) {
    extents.Put(extent);
  }
  FixedFiles tables(cluster, request.log, std::move(request.tables), std::move(extents));
  co_await engines.Warm(tables);
  spdlog::info("log {} is warmed here: {} tables", Raw(tables.log()), tables.List().size());
  co_return {};
}

}  // namespace harbor
