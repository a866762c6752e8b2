#include "front/server/etcd_joining.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <set>

#include "cluster/etcd/etcd_gateway.h"
#include "core/runtime/for_each.h"
#include "core/system/tls_network.h"
#include "front/config/tls_folder.h"
#include "front/server/listeners.h"

namespace harbor {
namespace {

using Json = nlohmann::json;

constexpr Duration kAnswerLimit = 2s;
constexpr Duration kRetryPause = 500ms;
// etcd refuses to add a member until the others have been connected for 5 s.
constexpr Duration kRejoinPatience = 30s;

// Answered on the peer port of a member that has no data either, and is waiting too.
struct IsWaiting {
  static constexpr std::string_view kMethod = "etcd.waiting";
  using Reply = Empty;
  std::string asker;
  HARBOR_FIELDS(asker);
};

enum class Memory {
  kHasRun,
  kNeverRan,  // From a member that has applied every commit.
  kNone,      // From one that is empty too, or may have missed commits.
};

std::optional<Json> FindMember(const Json& members, const std::string& peer_url) {
  for (const Json& member : members) {
    if (member.value("peerURLs", Json::array()) == Json::array({peer_url})) return member;
  }
  return std::nullopt;
}

// Founders are listed by name from the start, and with client URLs once they have run.
bool HasRun(const Json& members, const std::string& peer_url) {
  const std::optional<Json> entry = FindMember(members, peer_url);
  return !entry || !entry->contains("name") || entry->contains("clientURLs");
}

class Joiner {
 public:
  Joiner(AsioLoop& loop, const Config& config, const EtcdMember& self)
      : loop_(loop), config_(config), self_(self), credentials_(MemberTlsFiles(config, self.name)) {
    std::ranges::copy_if(config.etcd, std::back_inserter(others_),
                         [&](const EtcdMember& member) { return member.name != self.name; });
  }

  Task<bool> HasRunBefore() {
    RpcServer server;
    server.Handle<IsWaiting>([this](IsWaiting request) { return NoteEmpty(std::move(request)); });
    TlsNetwork network(loop_, credentials_);
    network.Listen(JoinAddress(ListenIp(config_, self_.host), self_.peer_port));
    network.Serve(&server);

    // A member that is replaying its log shows its past for a moment, so two rounds must agree.
    for (int round = 0, agreeing = 0; agreeing < 2; ++round) {
      if (round > 0) co_await Sleep(kRetryPause);
      const auto ask = [&](size_t index) { return Ask(network, others_[index]); };
      bool never_ran = false;
      for (auto& memory : co_await ForEach<Memory>(others_.size(), others_.size(), ask)) {
        if (memory.ok() && *memory == Memory::kHasRun) co_return true;
        never_ran |= memory.ok() && *memory == Memory::kNeverRan;
      }
      const bool most_were_empty = 1 + found_empty_.size() > config_.etcd.size() / 2;
      agreeing = never_ran || most_were_empty ? agreeing + 1 : 0;
      if (round == 1 && agreeing == 0) {
        spdlog::warn("{} has no data, and waits until most members answer", self_.name);
      }
    }
    co_return false;
  }

  Task<> ReplaceOldSelf() {
    std::vector<Address> addresses;
    std::ranges::transform(others_, std::back_inserter(addresses), &EtcdMember::address);
    EtcdGateway etcd(loop_, credentials_, addresses);
    const Instant deadline = Now() + kRejoinPatience;
    while (true) {
      const auto replaced = co_await Try(ReplaceEntry(etcd));
      if (replaced.ok()) co_return;
      if (Now() > deadline) {
        Fail(Fault::kUnavailable,
             "{} has no data, and the other members cannot take it back: {}. If most members are "
             "lost, empty them all, start them, and run 'harbor recover'",
             self_.name, replaced.error().what());
      }
      co_await Sleep(kRetryPause);
    }
  }

 private:
  std::string peer_url() const { return EtcdUrl(self_.peer_address()); }

  // The asker may found the cluster, and stop answering, before it is asked in turn.
  Task<Empty> NoteEmpty(IsWaiting request) {
    found_empty_.insert(std::move(request.asker));
    co_return {};
  }

  // Throws if `other` does not answer.
  Task<Memory> Ask(Network& network, const EtcdMember& other) {
    auto members = co_await Try(ListMembers(other));
    if (!members.ok()) {
      const IsWaiting question{self_.name};
      co_await network.Call(AnyoneAt(other.peer_address()), question, {.timeout = kAnswerLimit});
      found_empty_.insert(other.name);
      co_return Memory::kNone;
    }
    if (HasRun(*members, peer_url())) co_return Memory::kHasRun;
    if (found_empty_.contains(other.name)) co_return Memory::kNone;

    // It may have been down, or behind, for all of this member's life.
    if (const auto caught_up = co_await Try(CatchUp(other)); !caught_up.ok()) {
      if (doubted_.insert(other.name).second) {
        spdlog::warn("{} has no quorum, so it cannot say whether {} has run", other.name,
                     self_.name);
      }
      co_return Memory::kNone;
    }
    co_return HasRun(co_await ListMembers(other), peer_url()) ? Memory::kHasRun : Memory::kNeverRan;
  }

  // Deleting a key that nobody writes changes nothing, but is applied after every earlier commit.
  Task<> CatchUp(const EtcdMember& other) {
    EtcdGateway etcd(loop_, credentials_, {other.address()});
    co_await etcd.Post(EtcdGateway::Kind::kWrite, "/v3/kv/deleterange", R"({"key":"AQ=="})");
  }

  // The peer port answers even without a quorum, unlike the client port.
  Task<Json> ListMembers(const EtcdMember& other) {
    const Instant deadline = Now() + kAnswerLimit;
    HttpConnection connection(loop_, credentials_, other.peer_address());
    co_await connection.AwaitSecured(deadline);
    connection.Get("/members");
    Json members = Json::parse(co_await connection.AwaitBody(deadline), nullptr, false);
    // A member that is starting lists the others one by one.
    if (!members.is_array() || members.size() < others_.size()) {
      Fail(Fault::kUnavailable, "{} does not know its members yet", other.name);
    }
    co_return members;
  }

  // One try at leaving an entry for this member that has never run.
  Task<> ReplaceEntry(EtcdGateway& etcd) {
    using enum EtcdGateway::Kind;
    const Json listing = Json::parse(co_await etcd.Post(kRead, "/v3/cluster/member/list", "{}"));
    const auto entry = FindMember(listing.value("members", Json::array()), peer_url());
    if (entry && !entry->contains("clientURLs")) co_return;
    if (entry) {
      const Json removal = {{"ID", entry->at("ID")}};
      co_await etcd.Post(kWrite, "/v3/cluster/member/remove", removal.dump());
    }
    const Json addition = {{"peerURLs", Json::array({peer_url()})}};
    co_await etcd.Post(kWrite, "/v3/cluster/member/add", addition.dump());
  }

  AsioLoop& loop_;
  const Config& config_;
  const EtcdMember& self_;
  std::vector<EtcdMember> others_;
  TlsCredentials credentials_;
  std::set<std::string> found_empty_;
  std::set<std::string> doubted_;
};

}  // namespace

std::string EtcdUrl(const Address& address) { return "https://" + address; }

Task<EtcdEntry> PrepareToJoinEtcd(AsioLoop& loop, const Config& config, const EtcdMember& self) {
  if (config.etcd.size() == 1) co_return EtcdEntry::kFounder;
  Joiner joiner(loop, config, self);
  if (!co_await joiner.HasRunBefore()) co_return EtcdEntry::kFounder;
  spdlog::warn("{} has lost its data, and asks the others to take it back", self.name);
  co_await joiner.ReplaceOldSelf();
  co_return EtcdEntry::kReplacement;
}

}  // namespace harbor
