#include "front/server/etcd_joining.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <set>

#include "cluster/etcd/etcd_gateway.h"
#include "core/runtime/for_each.h"
#include "core/system/tls_network.h"
#include "front/config/tls_folder.h"
#include "front/server/etcd_folder.h"
#include "front/server/listeners.h"

namespace harbor {
namespace {

using Json = nlohmann::json;

constexpr Duration kAnswerLimit = 2s;
constexpr Duration kRetryPause = 500ms;
// etcd refuses to add a member until the others have been connected for 5 s.
constexpr Duration kRejoinPatience = 30s;
// Time for a founder to start etcd, during which those that backed it back no other.
constexpr Duration kBackingTime = 20s;

// Answered on the peer port of a member that has no data either, and is waiting too.
struct IsWaiting {
  static constexpr std::string_view kMethod = "etcd.waiting";
  using Reply = Empty;
  std::string asker;
  HARBOR_FIELDS(asker);
};

// From one that has found most members empty, and would found etcd. Yields whether it may.
struct BackFounder {
  static constexpr std::string_view kMethod = "etcd.back";
  using Reply = bool;
  std::string founder;
  HARBOR_FIELDS(founder);
};

// What another member knows of this one.
enum class Memory {
  kNone,
  kEmpty,     // It has no data either.
  kAwaited,   // It has not seen this one run, but may have missed commits.
  kNeverRan,  // The same, from one that has applied every commit.
  kHasRun,
  kResumed,  // It awaits this one in the founding in which this one is known not to have voted.
};

struct Answer {
  Memory memory = Memory::kNone;
  std::string suffix;  // Of the token, if this member is yet to run.
};

enum class Step { kWait, kFound, kJoin };

bool IsAt(const Json& entry, const EtcdMember& member) {
  return entry.value("peerURLs", Json::array()) == Json::array({EtcdUrl(member.peer_address())});
}

std::optional<Json> FindEntry(const Json& members, const EtcdMember& member) {
  for (const Json& entry : members) {
    if (IsAt(entry, member)) return entry;
  }
  return std::nullopt;
}

// etcd does not tell its token, so the founder adds the fresh part to each member's first name.
constexpr char kSuffixMark = '@';

std::string SuffixOf(const Json& entry) {
  const std::string name = entry.value("name", "");
  return name.substr(std::min(name.find(kSuffixMark), name.size()));
}

// Founders are listed by name from the start, and with client URLs once they have run.
bool IsAwaitedFounder(const std::optional<Json>& entry) {
  return entry && entry->contains("name") && !entry->contains("clientURLs");
}

// Deleting a key that nobody writes changes nothing, but is applied after every earlier commit.
Task<> CatchUp(EtcdGateway& etcd) {
  co_await etcd.Post(EtcdGateway::Kind::kWrite, "/v3/kv/deleterange", R"({"key":"AQ=="})");
}

// Yields the members afterwards. It is never repeated on another member, which may be behind.
Task<Json> CallMembersApi(EtcdGateway& etcd, std::string verb, Json request) {
  const Bytes reply =
      co_await etcd.Post(EtcdGateway::Kind::kWrite, "/v3/cluster/member/" + verb, request.dump());
  co_return Json::parse(reply).value("members", Json::array());
}

class Joiner {
 public:
  Joiner(AsioLoop& loop, const Config& config, const EtcdMember& self)
      : loop_(loop), config_(config), self_(self), credentials_(MemberTlsFiles(config, self.name)) {
    std::ranges::copy_if(config.etcd, std::back_inserter(others_),
                         [&](const EtcdMember& member) { return member.name != self.name; });
    backed_ = StoredBacking(self);
    if (!backed_.empty()) backed_until_ = Now() + kBackingTime;
  }

  EtcdEntry AsFounder(const std::string& suffix = "") const {
    EtcdEntry entry{.name = self_.name + suffix, .token = TokenWith(suffix)};
    for (const EtcdMember& member : config_.etcd) {
      entry.peer_urls[member.name + suffix] = EtcdUrl(member.peer_address());
    }
    return entry;
  }

  // Whether a quorum knows this member by another id than its data has.
  Task<bool> HasOutdatedData() {
    const std::optional<uint64_t> id = StoredEtcdId(self_);
    if (!id) co_return false;
    const auto ask = [&](size_t index) { return KnowsAnotherId(others_[index], *id); };
    auto answers = co_await ForEach<bool>(others_.size(), others_.size(), ask);
    co_return std::ranges::any_of(answers, [](auto& answer) { return answer.ok() && *answer; });
  }

  Task<EtcdEntry> EnterWithoutData(std::optional<std::string> unused_token) {
    unused_token_ = std::move(unused_token);
    if (std::optional<EtcdEntry> entry = co_await EnterIfNew()) {
      // The others may have no quorum to vouch for this member, if it is killed as etcd starts.
      NoteFirstRun(self_, *entry->token);
      co_return std::move(*entry);
    }
    spdlog::warn("{} has lost its data, and asks the others to take it back", self_.name);
    co_return AsNewcomerTo(co_await ReplaceOldSelf());
  }

 private:
  // etcd demands just the members that the others list, which may not be those of the file.
  EtcdEntry AsNewcomerTo(const Json& members) const {
    EtcdEntry entry{.name = self_.name};
    for (const Json& member : members) {
      const std::string unnamed = fmt::format("unnamed-{}", entry.peer_urls.size());
      const std::string name = IsAt(member, self_) ? self_.name : member.value("name", unnamed);
      entry.peer_urls[name] = member.at("peerURLs").at(0);
    }
    return entry;
  }

  std::string TokenWith(const std::string& suffix) const {
    return "harbor-" + config_.name() + suffix;
  }

  bool IsMost(size_t others) const { return 1 + others > config_.etcd.size() / 2; }
  bool MostWereEmpty() const { return !backed_.empty() || IsMost(found_empty_.size()); }

  // Yields nothing if this member has run before.
  Task<std::optional<EtcdEntry>> EnterIfNew() {
    RpcServer server;
    server.Handle<IsWaiting>([this](IsWaiting request) { return NoteEmpty(std::move(request)); });
    server.Handle<BackFounder>([this](BackFounder request) { return Back(std::move(request)); });
    TlsNetwork network(loop_, credentials_);
    network.Listen(JoinAddress(ListenIp(config_, self_.host), self_.peer_port));
    network.Serve(&server);

    Step last = Step::kWait;
    for (int round = 0;; ++round) {
      if (round > 0) co_await Sleep(kRetryPause);
      const auto ask = [&](size_t index) { return Ask(network, others_[index]); };
      auto answers = co_await ForEach<Answer>(others_.size(), others_.size(), ask);
      Answer best;
      std::vector<EtcdMember> waiting;
      for (size_t index = 0; index < answers.size(); ++index) {
        if (!answers[index].ok()) continue;
        if (answers[index]->memory == Memory::kEmpty) waiting.push_back(others_[index]);
        // This member has not run since it backed the founder, so only an earlier etcd can know it.
        if (others_[index].name == backed_ && answers[index]->memory == Memory::kAwaited) {
          best = std::move(*answers[index]);
          break;
        }
        if (answers[index]->memory > best.memory) best = std::move(*answers[index]);
      }
      if (best.memory == Memory::kHasRun) co_return std::nullopt;

      Step step = Step::kWait;
      if (best.memory >= Memory::kNeverRan || MostWereEmpty()) {
        step = best.memory >= Memory::kAwaited ? Step::kJoin : Step::kFound;
      }
      if (round == 1 && step == Step::kWait) {
        spdlog::warn("{} has no data, and waits until most members answer", self_.name);
      }
      // A member that is replaying its log shows its past for a moment, so two rounds must agree.
      if (std::exchange(last, step) != step) continue;
      if (step == Step::kJoin) co_return AsFounder(best.suffix);
      if (step == Step::kFound && co_await WinBacking(network, std::move(waiting))) {
        co_return AsFounder(fmt::format("{}{:x}", kSuffixMark, Random()));
      }
    }
  }

  // The asker may found the cluster, and stop answering, before it is asked in turn.
  Task<Empty> NoteEmpty(IsWaiting request) {
    found_empty_.insert(std::move(request.asker));
    co_return {};
  }

  Task<bool> Back(BackFounder request) {
    if (request.founder != backed_ && Now() < backed_until_) co_return false;
    // The founder will have no quorum to vouch for this member after a restart.
    StoreBacking(self_, request.founder);
    backed_ = std::move(request.founder);
    backed_until_ = Now() + kBackingTime;
    co_return true;
  }

  // Only the first by name stands, so that the backing is seldom split.
  Task<bool> WinBacking(Network& network, std::vector<EtcdMember> waiting) {
    const auto comes_first = [&](const EtcdMember& other) { return other.name < self_.name; };
    if (Now() < backed_until_ || !IsMost(waiting.size()) ||
        std::ranges::any_of(waiting, comes_first)) {
      co_return false;
    }
    const auto ask = [&](size_t index) {
      return network.Call(AnyoneAt(waiting[index].peer_address()), BackFounder{self_.name},
                          {.timeout = kAnswerLimit});
    };
    auto answers = co_await ForEach<bool>(waiting.size(), waiting.size(), ask);
    const auto backs = [](auto& answer) { return answer.ok() && *answer; };
    co_return Now() >= backed_until_&& IsMost(std::ranges::count_if(answers, backs));
  }

  // Throws if `other` does not answer.
  Task<Answer> Ask(Network& network, const EtcdMember& other) {
    auto members = co_await Try(ListMembers(other));
    if (!members.ok()) {
      const IsWaiting question{self_.name};
      co_await network.Call(AnyoneAt(other.peer_address()), question, {.timeout = kAnswerLimit});
      found_empty_.insert(other.name);
      co_return Answer{Memory::kEmpty};
    }
    // A member that is starting lists the others one by one, so a missing entry proves nothing.
    const std::optional<Json> entry = FindEntry(*members, self_);
    if (entry && !IsAwaitedFounder(entry)) co_return Answer{Memory::kHasRun};
    const Answer unproven = entry ? Answer{Memory::kAwaited, SuffixOf(*entry)} : Answer{};
    if (entry && TokenWith(unproven.suffix) == unused_token_) {
      co_return Answer{Memory::kResumed, unproven.suffix};
    }
    if (entry && MostWereEmpty()) co_return unproven;

    // It may have been down, or behind, for all of this member's life.
    members = co_await Try(ListCurrentMembers(other));
    if (!members.ok()) {
      if (doubted_.insert(other.name).second) {
        spdlog::warn("{} has no quorum, so it cannot say whether {} has run", other.name,
                     self_.name);
      }
      co_return unproven;
    }
    const std::optional<Json> current = FindEntry(*members, self_);
    if (!IsAwaitedFounder(current)) co_return Answer{Memory::kHasRun};
    co_return Answer{Memory::kNeverRan, SuffixOf(*current)};
  }

  Task<bool> KnowsAnotherId(const EtcdMember& other, uint64_t id) {
    const auto differs = [&](const Json& members) {
      const std::optional<Json> entry = FindEntry(members, self_);
      return entry && entry->at("id") != id;
    };
    if (!differs(co_await ListMembers(other))) co_return false;
    co_return differs(co_await ListCurrentMembers(other));
  }

  // The peer port answers even without a quorum, unlike the client port.
  Task<Json> ListMembers(const EtcdMember& other) {
    const Instant deadline = Now() + kAnswerLimit;
    HttpConnection connection(loop_, credentials_, other.peer_address());
    co_await connection.AwaitSecured(deadline);
    connection.Get("/members");
    Json members = Json::parse(co_await connection.AwaitBody(deadline), nullptr, false);
    if (!members.is_array()) Fail(Fault::kUnavailable, "{} lists no members", other.name);
    co_return members;
  }

  Task<Json> ListCurrentMembers(const EtcdMember& other) {
    EtcdGateway etcd(loop_, credentials_, {other.address()});
    co_await CatchUp(etcd);
    co_return co_await ListMembers(other);
  }

  // Yields the members, with the new entry.
  Task<Json> ReplaceOldSelf() {
    std::vector<Address> addresses;
    std::ranges::transform(others_, std::back_inserter(addresses), &EtcdMember::address);
    EtcdGateway etcd(loop_, credentials_, addresses);
    const Instant deadline = Now() + kRejoinPatience;
    while (true) {
      auto members = co_await Try(ReplaceEntry(etcd));
      if (members.ok()) co_return std::move(*members);
      if (Now() > deadline) {
        Fail(Fault::kUnavailable,
             "{} has no data, and the other members cannot take it back: {}. Start those that are "
             "down. If most members are lost, empty them all, start them, and run 'harbor recover'",
             self_.name, members.error().what());
      }
      co_await Sleep(kRetryPause);
    }
  }

  // Whether the entry is of this member's earlier life, here or on another machine, or was added
  // for an address that no member has any more. etcd adds nobody while such a one is listed.
  bool IsLeftOver(const Json& entry) const {
    if (IsAt(entry, self_)) return entry.contains("clientURLs");
    if (entry.contains("name")) return entry["name"] == self_.name + SuffixOf(entry);
    return std::ranges::none_of(others_, [&](auto& other) { return IsAt(entry, other); });
  }

  // One try at leaving just one entry for this member, which has never run.
  Task<Json> ReplaceEntry(EtcdGateway& etcd) {
    co_await CatchUp(etcd);
    const Json listed = co_await CallMembersApi(etcd, "list", Json::object());
    Json members = listed;
    for (const Json& entry : listed) {
      if (!IsLeftOver(entry)) continue;
      const Json removal = {{"ID", entry.at("ID")}};
      members = co_await CallMembersApi(etcd, "remove", removal);
    }
    if (FindEntry(members, self_)) co_return members;
    const Json addition = {{"peerURLs", Json::array({EtcdUrl(self_.peer_address())})}};
    co_return co_await CallMembersApi(etcd, "add", addition);
  }

  AsioLoop& loop_;
  const Config& config_;
  const EtcdMember& self_;
  std::vector<EtcdMember> others_;
  TlsCredentials credentials_;
  std::set<std::string> found_empty_;
  std::set<std::string> doubted_;
  std::string backed_;  // The founder, if any has asked.
  Instant backed_until_{};
  std::optional<std::string> unused_token_;  // Of a first run that saved nothing.
};

}  // namespace

std::string EtcdUrl(const Address& address) { return "https://" + address; }

Task<EtcdEntry> PrepareToJoinEtcd(AsioLoop& loop, const Config& config, const EtcdMember& self) {
  Joiner joiner(loop, config, self);
  const bool alone = config.etcd.size() == 1;
  std::optional<std::string> unused_token = UndoFirstRun(self);
  if (HasEtcdData(self)) {
    if (alone || !co_await joiner.HasOutdatedData()) co_return joiner.AsFounder();
    spdlog::warn(
        "etcd was founded anew, or {} was replaced, since it last ran; its data is set aside",
        self.name);
  }
  if (!unused_token) SetEtcdDataAside(self);
  if (alone) co_return joiner.AsFounder();
  co_return co_await joiner.EnterWithoutData(std::move(unused_token));
}

}  // namespace harbor
