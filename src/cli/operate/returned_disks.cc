#include "cli/operate/returned_disks.h"

#include "cluster/members/placement/landing_streams.h"

namespace harbor {
namespace {

uint32_t GenerationAt(const std::optional<Pointer>& pointer) {
  return pointer ? GenerationOf(pointer->directory.id.epoch) : 0;
}

// That of the disks which have returned, in this run or in one whose streams have yet to open.
std::optional<uint32_t> ReturnedGeneration(std::span<const SearchedLog> logs) {
  std::optional<uint32_t> latest;
  for (const SearchedLog& log : logs) {
    const uint32_t found = GenerationAt(log.found.pointer);
    // The true disks may have replaced every copy of a stream's later directory.
    const bool is_replaced =
        IsLandingStream(log.id) && log.found.pointer && found < GenerationAt(log.old);
    if (log.found.has_returned || is_replaced) latest = std::max(latest, {found});
    if (log.old && log.old->passed_over) latest = std::max(latest, {GenerationAt(log.old)});
  }
  return latest;
}

bool RanOnAfter(uint32_t generation, const SearchedLog& log) {
  return std::max(GenerationAt(log.old), GenerationAt(log.found.pointer)) > generation;
}

// Whether a directory was found, and so many holders may still have each of its unsealed extents.
Task<bool> HasItsExtents(Network& network, const DirectorySearch& search,
                         const FoundDirectory& found, size_t holders) {
  for (const Extent& extent : found.unsealed) {
    size_t left = extent.holders.size();
    for (const Callee& node : search.nodes) {
      const auto holder = std::ranges::find(extent.holders, node.party.node, &Holder::node);
      if (holder == extent.holders.end()) continue;
      auto list = co_await Try(ListPatiently(network, node, extent.id.log));
      if (list.ok() && std::ranges::count(list->copies, holder->copy, &StoredCopy::id) == 0) --left;
    }
    if (left < std::max<size_t>(holders, extent.code.k)) co_return false;
  }
  co_return !found.unsealed.empty();
}

// A stream's last directory up to that generation.
Task<FoundDirectory> FindEarlier(Network& network, const DirectorySearch& search,
                                 const SearchedLog& stream, uint32_t generation) {
  LogCopies earlier = stream.copies;
  std::set<CopyId> passed_over;
  if (stream.old && stream.old->passed_over) {
    passed_over.insert(stream.old->passed_over->begin(), stream.old->passed_over->end());
  }
  for (const auto& [directory, holders] : stream.copies.directories) {
    if (GenerationOf(directory.epoch) <= generation) break;
    passed_over.insert(directory);
    earlier.directories.erase(directory);
  }
  // Of a pointer to such a directory, only blocks that it doubts still count.
  std::optional<Pointer> old = stream.old;
  if (GenerationAt(old) > generation) {
    passed_over.insert(old->directory.id);
    old = Pointer{.doubt = old->doubt};
  }
  FoundDirectory found = co_await FindDirectory(network, search, earlier, std::move(old));
  if (!found.pointer) co_return found;

  if (stream.old) found.pointer->committed = stream.old->committed;
  found.pointer->passed_over.emplace(passed_over.begin(), passed_over.end());
  co_return found;
}

void DoubtLogsOf(LogId stream, uint32_t generation, std::span<const SearchedLog> logs) {
  for (const SearchedLog& log : logs) {
    if (!log.found.grant.Names(stream) || RanOnAfter(generation, log) || !log.found.trace.empty())
      continue;
    log.found.trace = fmt::format(
        "landing stream {} ran on without the disks that have returned, and may lack its last "
        "entries",
        Raw(stream));
  }
}

}  // namespace

Task<> MatchStreamsToReturnedDisks(Network& network, const DirectorySearch& search,
                                   std::span<const SearchedLog> logs) {
  const std::optional<uint32_t> generation = ReturnedGeneration(logs);
  if (!generation) co_return;
  const bool are_relied_on = std::ranges::any_of(logs, [&](const SearchedLog& log) {
    return !IsLandingStream(log.id) && RanOnAfter(*generation, log);
  });
  for (const SearchedLog& stream : logs) {
    if (!IsLandingStream(stream.id) || !RanOnAfter(*generation, stream)) continue;
    FoundDirectory& latest = stream.found;
    const bool is_later = GenerationAt(latest.pointer) > *generation;
    // Holders that had run throughout vouched for its end.
    if (is_later && GenerationOf(latest.mishaps.doubted_in) <= *generation) continue;
    // A stream that ran on from the true disks has deleted this.
    FoundDirectory earlier = co_await FindEarlier(network, search, stream, *generation);
    if (!co_await HasItsExtents(network, search, earlier, 1)) continue;
    // Or it was about to, and has begun to change its extents. With at most m holders left, no
    // takeover can tell where the later history ends.
    const bool may_be_right = is_later && latest.trace.empty() && !latest.pointer->doubt &&
                              co_await HasItsExtents(network, search, latest, search.code.m + 1);
    if (!are_relied_on && !may_be_right) {
      latest = std::move(earlier);
    } else if (is_later) {
      DoubtLogsOf(stream.id, *generation, logs);
    }
  }
}

}  // namespace harbor
