#include "cli/operate/verify.h"

#include <algorithm>

#include "log/format/held_keys.h"
#include "node/host/comparison.h"

namespace harbor {
namespace {

constexpr CallOptions kHashCall{Priority::kScrub, 2min};
constexpr int kTries = 5;

struct Side {
  Site& site;
  PinnedState pinned;
};

// Runs both at once.
template <class T>
Task<std::pair<T, T>> Both(Task<T> one, Task<T> other) {
  Gather<T> second;
  second.Add(0, std::move(other));
  T first = co_await one;
  co_return {std::move(first), std::move(*(co_await second.Next())->result)};
}

Task<> NameDifferences(const Side& ours, const Side& theirs, HashRows request,
                       LogComparison& comparison) {
  const auto list = [&request](const Side& side) {
    request.pin = side.pinned.pin;
    return side.site.CallOwner(request, kHashCall);
  };
  auto [our_rows, their_rows] = co_await Both(list(ours), list(theirs));
  std::ranges::sort(our_rows);
  std::ranges::sort(their_rows);
  std::vector<RowHash> differing;
  std::ranges::set_symmetric_difference(our_rows, their_rows, std::back_inserter(differing));
  for (RowHash& row : differing) {
    if (comparison.keys.size() < kMaxKeysNamed) comparison.keys.insert(std::move(row.key));
  }
}

// Only the keys that both hold are compared, which must not hide those that one is meant to get.
void CheckHoldsWhatIsShipped(const Side& source, const Side& sink) {
  const Peer* entry = source.site.settings().FindPeer(sink.site.settings().name);
  const Filter& held = sink.pinned.filter;
  if (entry == nullptr || held.Covers(entry->filter) || held.Covers(source.pinned.filter)) return;
  Fail(Fault::kRefused, "{} lacks keys that {} is set to ship to it; use `rejoin --reseed`",
       sink.site.name(), source.site.name());
}

Task<LogComparison> CompareOnce(Site& site, Site& peer, LogId log) {
  // The peer pins a state no older than ours, and ours is then rolled forward to meet it.
  Side ours{site, co_await site.CallOwner(PinState{log})};
  const Side theirs{peer, co_await peer.CallOwner(PinState{log, 0, ours.pinned.position})};
  ours.pinned = co_await site.CallOwner(PinState{log, ours.pinned.pin, theirs.pinned.position});
  if (ours.pinned.term != theirs.pinned.term) {
    Fail(Fault::kRefused, "log {} has forked between the two clusters", Raw(log));
  }
  CheckHoldsWhatIsShipped(ours, theirs);
  CheckHoldsWhatIsShipped(theirs, ours);
  const std::optional<Filter> common = KeptByBoth(ours.pinned.filter, theirs.pinned.filter);
  if (!common) Fail(Fault::kRefused, "the two clusters keep no keys in common");
  const Filter& filter = *common;
  LogComparison comparison{.position = ours.pinned.position, .filter = filter};
  Bytes from;
  Gather<std::vector<RangeHash>> ours_next;
  const auto ask_ours = [&](const Bytes& start) {
    ours_next.Add(0, site.CallOwner(HashRanges{log, ours.pinned.pin, filter, start}, kHashCall));
  };
  ask_ours(from);
  do {
    const std::vector<RangeHash> our_ranges = *(co_await ours_next.Next())->result;
    // We choose the ranges, so we hash the next ones while the peer hashes these.
    if (!our_ranges.back().end.empty()) ask_ours(our_ranges.back().end);
    HashRanges same{log, theirs.pinned.pin, filter, from};
    for (const RangeHash& range : our_ranges) {
      same.ends.push_back(range.end);
    }
    const auto their_ranges = co_await peer.CallOwner(std::move(same), kHashCall);
    for (size_t i = 0; i < our_ranges.size(); ++i) {
      const RangeHash& range = our_ranges[i];
      comparison.rows += range.rows;
      if (range.hash != their_ranges.at(i).hash || range.rows != their_ranges[i].rows) {
        ++comparison.ranges_differing;
        if (comparison.keys.size() < kMaxKeysNamed) {
          co_await NameDifferences(ours, theirs, {log, 0, filter, from, range.end}, comparison);
        }
      }
      from = range.end;
    }
  } while (!from.empty());
  co_return comparison;
}

}  // namespace

Task<LogComparison> CompareLog(Site& site, Site& peer, LogId log) {
  for (int tries = 1;; ++tries) {
    auto compared = co_await Try(CompareOnce(site, peer, log));
    // A handoff takes the pinned state with it.
    if (!compared.Is(Fault::kNotFound) || tries == kTries) co_return std::move(*compared);
  }
}

}  // namespace harbor
