#include "cli/load/router.h"

#include <algorithm>
#include <array>
#include <map>
#include <random>
#include <sstream>

#include "core/base/log_map.h"

namespace harbor::load {
namespace {

constexpr Duration kFirstPatience = 3s;
constexpr Duration kRefreshPatience = 300ms;
constexpr Duration kRefreshGap = 25ms;

using Suffix = std::array<char, 3>;

std::vector<Suffix> SuffixesBySlot() {
  const BytesView letters = "zyxwvutsrqponmlkjihgfedcbaZYXWVUTSRQPONMLKJIHGFEDCBA9876543210";
  const size_t base = letters.size();
  std::vector<Suffix> suffixes(kSlots);
  for (size_t i = 0; i < base * base * base; ++i) {
    const Suffix suffix = {letters[i / base / base], letters[i / base % base], letters[i % base]};
    suffixes[SlotOf({suffix.data(), suffix.size()})] = suffix;
  }
  return suffixes;
}

}  // namespace

// The slot is a CRC, which is linear: the suffix's own slot is XORed onto that of a zero suffix.
void SteerToSlot(Bytes& key, uint32_t slot) {
  static const std::vector<Suffix> kSuffixes = SuffixesBySlot();
  key.append(sizeof(Suffix), '\0');
  std::ranges::copy(kSuffixes[SlotOf(key) ^ slot], key.end() - sizeof(Suffix));
}

Bytes KeyInSlot(Bytes prefix, uint32_t slot) {
  SteerToSlot(prefix, slot);
  return prefix;
}

Router::Router(std::vector<std::string> servers, Credentials credentials)
    : credentials_(std::move(credentials)), servers_(servers), owners_(kSlots) {
  Client client(credentials_);
  std::optional<Error> failure;
  for (const std::string& server : servers) {
    if (server.find(':') == std::string::npos) {
      Fail(Fault::kInvalid, "the server {:?} is not HOST:PORT", server);
    }
    try {
      logs_ = ReadMap(client, server, kFirstPatience);
      FindLogs(client, server);
      refresher_ = std::jthread([this](std::stop_token stop) { RefreshWhenDoubted(stop); });
      return;
    } catch (const Error& error) {
      if (error.fault() == Fault::kRefused) throw;
      if (!failure) failure = error;
    }
  }
  Fail(Fault::kUnreachable, "no server answered: {}", failure ? failure->what() : "none is named");
}

std::vector<SlotRange> Router::ReadMap(Client& client, const std::string& server,
                                       Duration patience) {
  const Reply map = client.Call(server, {"CLUSTER", "SLOTS"}, patience);
  if (map.text.starts_with("NOAUTH") || map.text.starts_with("NOPERM")) {
    Fail(Fault::kRefused, "{} wants a password (--password-file or HARBOR_PASSWORD): {}", server,
         map.Describe());
  }
  if (map.IsRefusal() || map.MayPass()) Fail(Fault::kUnavailable, "{}: {}", server, map.Describe());

  const std::lock_guard lock(mutex_);
  if (map.IsError()) {
    std::ranges::fill(owners_, IndexOf(server));
    return {{0, kSlots}};
  }
  std::vector<SlotRange> ranges;
  std::map<std::string, size_t> indexes;
  for (const Reply& item : map.items) {
    const SlotRange range(item.At(0).AsInteger(), item.At(1).AsInteger() + 1);
    if (range.first >= range.end || range.end > kSlots) {
      Fail(Fault::kCorrupt, "{} sent the slot range {}", server, item.Describe());
    }
    const Reply& node = item.At(2);
    // A node that has met no other does not know its own host.
    const Bytes& named = node.At(0).text;
    const std::string host = named.empty() ? server.substr(0, server.rfind(':')) : named;
    const auto [owner, is_new] =
        indexes.try_emplace(fmt::format("{}:{}", host, node.At(1).AsInteger()));
    if (is_new) owner->second = IndexOf(owner->first);
    std::fill(owners_.begin() + range.first, owners_.begin() + range.end, owner->second);
    ranges.push_back(range);
  }
  if (ranges.empty()) Fail(Fault::kUnavailable, "{} has an empty slot map", server);
  std::ranges::sort(ranges, {}, &SlotRange::first);
  return ranges;
}

// A line is "ID ADDRESS@PORT FLAGS ...".
bool Router::ReadWhoIsUp(Client& client, const std::string& server) {
  const Reply nodes = client.Call(server, {"CLUSTER", "NODES"}, kRefreshPatience);
  std::set<std::string> up;
  std::istringstream lines(nodes.IsError() ? "" : nodes.text);
  for (std::string id, address, flags, rest; getline(lines >> id >> address >> flags, rest);) {
    if (flags.find("fail") == std::string::npos) up.insert(address.substr(0, address.find('@')));
  }
  const std::lock_guard lock(mutex_);
  up_ = std::move(up);
  return nodes.IsError() || std::exchange(last_nodes_, nodes.text) != nodes.text;
}

// A slot map may join neighbouring logs of one owner, so Harbor is asked for its last log.
void Router::FindLogs(Client& client, const std::string& server) {
  const Command ask = {"HARBOR.POSITION", KeyInSlot("bench:", kSlots - 1)};
  Reply reply = client.Call(server, ask, kFirstPatience);
  if (Follow(kSlots - 1, reply)) reply = client.Call(Owner(kSlots - 1), ask, kFirstPatience);
  if (reply.IsError() && !reply.IsRefusal()) return;

  is_harbor_ = true;
  const uint32_t count = reply.At(0).AsInteger() + 1;
  logs_.clear();
  for (const auto& [slots, log] : LogMap{count}.Runs()) {
    logs_.push_back({slots.first, slots.end});
  }
}

size_t Router::IndexOf(const std::string& server) {
  const size_t index = std::ranges::find(servers_, server) - servers_.begin();
  if (index == servers_.size()) servers_.push_back(server);
  return index;
}

std::string Router::Owner(uint32_t slot) const {
  const std::lock_guard lock(mutex_);
  return servers_[owners_[slot]];
}

bool Router::IsUp(const std::string& server) const {
  const std::lock_guard lock(mutex_);
  return !up_ || up_->contains(server);
}

bool Router::Follow(uint32_t slot, const Reply& reply) {
  const std::optional<std::string> server = reply.MovedTo();
  if (!server) return false;
  const std::lock_guard lock(mutex_);
  owners_[slot] = IndexOf(*server);
  last_nodes_.clear();
  return true;
}

void Router::Doubt() {
  const std::lock_guard lock(mutex_);
  doubted_ = true;
  wake_.notify_one();
}

void Router::RefreshWhenDoubted(std::stop_token stop) {
  Client client(credentials_);
  std::unique_lock lock(mutex_);
  // Stay with a server that answers, since each silent one costs a wait, but not for ever: its
  // own view may be stale.
  constexpr int kAsksPerServer = 20;
  // Many clients would otherwise all ask the same one.
  size_t asks = std::random_device()() % servers_.size() * kAsksPerServer;
  while (wake_.wait(lock, stop, [this] { return doubted_; }) && !stop.stop_requested()) {
    doubted_ = false;
    const std::string server = servers_[asks++ / kAsksPerServer % servers_.size()];
    lock.unlock();
    try {
      // The map of a large site is several times the size of its list of nodes.
      if (ReadWhoIsUp(client, server)) ReadMap(client, server, kRefreshPatience);
    } catch (const Error&) {
      const std::lock_guard forgetting(mutex_);
      last_nodes_.clear();
      asks = (asks + kAsksPerServer - 1) / kAsksPerServer * kAsksPerServer;
    }
    std::this_thread::sleep_for(kRefreshGap);
    lock.lock();
  }
}

}  // namespace harbor::load
