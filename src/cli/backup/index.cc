#include "cli/backup/index.h"

#include <fmt/ranges.h>

#include <regex>
#include <sstream>

#include "cli/objects/sha256.h"
#include "core/base/checksum.h"
#include "core/runtime/signal.h"

namespace harbor {

Task<BackupIndex> ReadIndex(ObjectStore& store) {
  static const std::regex kId(R"(\w+/\d{14}-[0-9a-f]{16}\.id)");
  static const std::regex kWidening(R"([^.]+\.(\d{1,5})\.(\d{1,19})\.[0-9a-f]{16}\.widened)");
  static const std::regex kSeal(R"([^.]+\.(\d{1,19})((?:\.\d{1,19})*)\.seal)");
  static const std::regex kBreak(R"([^.]+\.(\d{1,5})\.[0-9a-f]{16}\.broken)");
  static const std::regex kCheck(R"([^.]+\.(\d{1,5})\.([0-9a-f]{16})\.[0-9a-f]{16}\.checked)");
  static const std::regex kWhole(
      R"([^.]+\.(\d{1,5})\.([0-9a-f]{16})\.(\d{1,19})\.[0-9a-f]{16}\.whole)");
  static const std::regex kRenounced(R"(\w+/reign\.([0-9a-f]{16})\.[0-9a-f]{16}\.renounced)");
  static const std::regex kRight(
      R"(\w+/cluster\.([0-9a-f]{16})\.(\d{1,9})\.[0-9a-f]{16}\.(leads|receives))");
  BackupIndex index;
  for (const auto& [name, size] : co_await store.List(kIndexFolder)) {
    if (index.id.empty() && std::regex_match(name, kId)) index.id = name;
    if (std::smatch part; std::regex_match(name, part, kRenounced)) {
      index.renounced.insert(std::stoull(part[1], nullptr, 16));
    }
    if (std::smatch part; std::regex_match(name, part, kRight)) {
      index.rights[std::stoull(part[1], nullptr, 16)].TakeIfLater(
          {std::stoull(part[2]), part[3] == "leads"});
    }
    const std::optional<RoundId> round = RoundOf(name);
    if (!round) continue;
    if (std::smatch part; std::regex_match(name, part, kSeal)) {
      RoundSum& sum = index.sealed[*round] = {std::stoull(part[1])};
      std::istringstream stamps(part[2]);
      for (uint64_t stamp = 0; stamps.ignore() >> stamp;) {
        sum.previous_stamps.insert(stamp);
      }
    } else if (name.ends_with(".floor")) {
      index.floor_rounds.insert(*round);
    } else if (std::regex_match(name, part, kBreak)) {
      index.broken.emplace(static_cast<LogId>(std::stoul(part[1])), *round);
    } else if (std::regex_match(name, part, kCheck)) {
      index.checked.emplace(ChainId{static_cast<LogId>(std::stoul(part[1])), *round},
                            std::stoull(part[2], nullptr, 16));
    } else if (std::regex_match(name, part, kWhole)) {
      auto& copies = index.whole[{static_cast<LogId>(std::stoul(part[1])), *round}];
      Position& from =
          copies.try_emplace(std::stoull(part[2], nullptr, 16), UINT64_MAX).first->second;
      from = std::min<Position>(from, std::stoull(part[3]));
    } else if (std::regex_match(name, part, kWidening)) {
      const ChainId chain{static_cast<LogId>(std::stoul(part[1])), *round};
      Position& at = index.widenings.try_emplace(chain, UINT64_MAX).first->second;
      at = std::min<Position>(at, std::stoull(part[2]));
    }
  }
  co_return index;
}

uint64_t ClusterSum(const std::string& name) { return ShortSha256(name); }

RoundSum SumOf(const BackupManifest& manifest, uint64_t manifest_bytes) {
  RoundSum sum{manifest_bytes};
  for (const auto& [chain, link] : manifest.links) {
    if (link.previous) sum.previous_stamps.insert(link.previous->stamp);
    for (const PartPlace& part : link.parts) {
      sum.bytes += part.size;
    }
  }
  return sum;
}

std::string IndexSealName(const RoundId& round, const RoundSum& sum) {
  constexpr size_t kMostStamps = 8;  // A file's name is short.
  std::vector<uint64_t> numbers = {sum.bytes};
  std::ranges::copy(sum.previous_stamps, std::back_inserter(numbers));
  if (sum.previous_stamps.size() > kMostStamps) numbers = {0};
  return fmt::format("{}/{}.{}.seal", kIndexFolder, RoundText(round), fmt::join(numbers, "."));
}

Task<> StoreRenunciation(ObjectStore& store, uint64_t stamp) {
  return store.Put(fmt::format("{}/reign.{:016x}.{:016x}.renounced", kIndexFolder, stamp, Random()),
                   "");
}

Task<> StoreBreak(ObjectStore& store, ChainId chain) {
  const auto& [log, began] = chain;
  return store.Put(
      fmt::format("{}/{}.{}.{:016x}.broken", kIndexFolder, RoundText(began), Raw(log), Random()),
      "");
}

Task<> StoreWidening(ObjectStore& store, ChainId chain, Position at) {
  const auto& [log, began] = chain;
  return store.Put(fmt::format("{}/{}.{}.{}.{:016x}.widened", kIndexFolder, RoundText(began),
                               Raw(log), at, Random()),
                   "");
}

Task<> StoreCheck(ObjectStore& store, ChainId chain, uint64_t stamp) {
  const auto& [log, began] = chain;
  return store.Put(fmt::format("{}/{}.{}.{:016x}.{:016x}.checked", kIndexFolder, RoundText(began),
                               Raw(log), stamp, Random()),
                   "");
}

Task<> StoreWholeCopy(ObjectStore& store, ChainId chain, uint64_t cluster_sum, Position from) {
  const auto& [log, began] = chain;
  return store.Put(fmt::format("{}/{}.{}.{:016x}.{}.{:016x}.whole", kIndexFolder, RoundText(began),
                               Raw(log), cluster_sum, from, Random()),
                   "");
}

Task<> StoreFloorRound(ObjectStore& store, RoundId round) {
  return store.Put(fmt::format("{}/{}.floor", kIndexFolder, RoundText(round)), "");
}

Task<> StoreRight(ObjectStore& store, uint64_t cluster_sum, Right right) {
  return store.Put(fmt::format("{}/cluster.{:016x}.{}.{:016x}.{}", kIndexFolder, cluster_sum,
                               right.version, Random(), right.may_lead ? "leads" : "receives"),
                   "");
}

Task<uint64_t> HoldOf(ObjectStore& store) {
  std::string id = (co_await ReadIndex(store)).id;
  if (id.empty()) {
    id = fmt::format("{}/{:014}-{:016x}.id", kIndexFolder, WallNow(), Random());
    co_await store.Put(id, "");
    // Agents that start together all take the first.
    if (std::string first = (co_await ReadIndex(store)).id; !first.empty()) id = std::move(first);
  }
  co_return ShortSha256(store.place() + id);
}

Task<std::vector<uint64_t>> PossibleHoldsOf(ObjectStore& store) {
  const BackupIndex index = co_await ReadIndex(store);
  co_return std::vector<uint64_t>{ShortSha256(store.place() + index.id), Crc32c(store.url())};
}

}  // namespace harbor
