#include "cli/migrate/succession.h"

namespace harbor::migrate {
namespace {

// A replica reports to its primary every second, and the lag is in whole seconds.
constexpr int64_t kMostLagSeconds = 2;

load::Command WhoAreYou() { return {"INFO", "server", "replication", "stats"}; }

// Only this shows that no server runs there. A lost route says nothing of the far side.
bool IsRefusedConnection(const Error& error) {
  return std::string_view(error.what())
      .ends_with(std::make_error_code(std::errc::connection_refused).message());
}

bool AnyShardHas(const Source& source, const std::string& name, const std::string& value) {
  return std::ranges::any_of(source.infos(),
                             [&](const auto& shard) { return shard.second.Text(name) == value; });
}

}  // namespace

void Succession::Begin(const Source& source) {
  // A replica that cannot be asked may be the very server that the import has now failed over to.
  const Lineage now = source.lineage();
  const auto was_seen = [this](const auto& fork) { return last_.histories.contains(fork.first); };
  if (std::ranges::any_of(now.forks, was_seen))
    std::erase_if(replicas_, [](const auto& replica) { return !replica.second.has_followed; });
  bystanders_.ForgetSilence();
  Observe(source);
  if (source.is_standalone()) sentinels_.Discover(source.shards()[0]);
  members_.merge(sentinels_.ListReplicas());
  members_.insert(source.shards().begin(), source.shards().end());
  members_.insert(source.first_view().replicas.begin(), source.first_view().replicas.end());
}

void Succession::Observe(const Source& source) {
  last_ = source.lineage();
  for (auto& [address, replica] : replicas_) {
    replica.is_vouched_for = false;
  }
  std::map<std::string, load::Command> newcomers;
  for (const auto& [shard, info] : source.infos()) {
    for (const auto& [address, line] : info.ReplicaLines()) {
      members_.insert(address);
      if (!replicas_.contains(address)) {
        if (info.Text(line, "state") != "online") continue;
        newcomers[address] = WhoAreYou();
      }
      replicas_[address].is_vouched_for |= info.Number(line, "lag") <= kMostLagSeconds;
    }
  }
  for (auto& [address, reply] : bystanders_.Ask(newcomers)) {
    Hear(source, address, reply);
  }
}

void Succession::Hear(const Source& source, const std::string& address,
                      Result<load::Reply>& reply) {
  const ServerInfo info(reply.ok() ? reply->text : "");
  Replica& replica = replicas_[address];
  replica.follows = info.Text("role") == "slave" &&
                    AnyShardHas(source, "master_replid", info.Text("master_replid"));
  replica.primary = info.Text("master_host") + ":" + info.Text("master_port");
  replica.has_followed |= replica.follows;
  if (replica.follows)
    evicted_as_replica_.try_emplace(info.Text("run_id"), info.Number("evicted_keys"));
}

bool Succession::RequireConsentOfSentinels(const std::string& shard, const ServerInfo& info) {
  using enum Sentinels::Hearsay;
  if (const auto verdict = sentinels_.Ask()) {
    if (verdict->is_failing_over || !verdict->run_ids.contains(info.Text("run_id")))
      Fail(Fault::kUnavailable, "Sentinel does not take {} for the primary", shard);
    return true;
  }
  if (is_primary_) return true;
  constexpr const char* kRemedy = "If it is the present primary, add --is-primary";
  if (sentinels_.hearsay() == kSilence || sentinels_.hearsay() == kGone)
    Fail(Fault::kUnavailable, "{} is out of touch with its Sentinels. {}", shard, kRemedy);
  // Sentinel gives replicas the address that it announces, which may be the server's second.
  const auto follows_announced = [this](const auto& replica) {
    return replica.second.follows && replica.second.primary == sentinels_.announced();
  };
  if (sentinels_.hearsay() == kNotNamed && std::ranges::none_of(replicas_, follows_announced)) {
    Fail(Fault::kUnavailable,
         "Sentinel does not take {} for the primary, or the import's user lacks "
         "&__sentinel__:hello. {}",
         shard, kRemedy);
  }
  return sentinels_.announced().empty();
}

void Succession::RequireNoSuccessor(const Source& source) {
  const bool has_consent =
      RequireConsentOfSentinels(source.shards()[0], source.infos().at(source.shards()[0]));
  std::map<std::string, load::Command> questions;
  for (const auto& [address, replica] : replicas_) {
    questions[address] = WhoAreYou();
  }
  for (auto& [address, reply] : bystanders_.Ask(questions)) {
    Hear(source, address, reply);
    const Replica& replica = replicas_[address];
    if (!reply.ok()) {
      const bool has_stopped =
          has_consent && replica.has_followed && IsRefusedConnection(reply.error());
      if (replica.is_vouched_for || has_stopped) continue;
      Fail(Fault::kUnavailable,
           "the replica {} has left its primary and does not answer, so it may have taken over",
           address);
    }
    const ServerInfo info(reply->text);
    if (AnyShardHas(source, "run_id", info.Text("run_id"))) {
      replicas_.erase(address);
      members_.erase(address);
    } else if (AnyShardHas(source, "master_replid", info.Text("master_replid2")) ||
               (replica.has_followed && info.Text("role") == "master")) {
      Fail(Fault::kUnavailable, "the replica {} has become a primary, or follows a new one",
           address);
    }
  }
}

std::vector<std::string> Succession::ReachedReplicas() const {
  std::vector<std::string> reached;
  for (const auto& [address, replica] : replicas_) {
    if (replica.follows) reached.push_back(address);
  }
  return reached;
}

uint64_t Succession::EvictedAsReplica(const std::string& run_id) const {
  return evicted_as_replica_.contains(run_id) ? evicted_as_replica_.at(run_id) : 0;
}

std::string Succession::FindPrimary(const std::string& last) {
  sentinels_.ForgetSilence();
  const auto verdict = sentinels_.Ask();
  // The last address comes first, since it may be one that moves with the primary.
  std::vector<std::string> candidates = {last};
  if (verdict && replicas_.contains(verdict->address)) candidates.push_back(verdict->address);
  Error trouble(Fault::kUnavailable, fmt::format("{} has failed over", last));
  for (const std::string& candidate : candidates) {
    try {
      const auto [address, info] = PrimaryOf(candidate);
      if (!verdict || verdict->run_ids.contains(info.Text("run_id"))) return address;
    } catch (const Error& error) {
      trouble = error;
    }
  }
  throw Error(trouble);
}

std::pair<std::string, ServerInfo> Succession::PrimaryOf(std::string address) const {
  load::Client client(credentials_);
  const ServerInfo info(Demand(client, address, WhoAreYou()).text);
  if (info.Text("role") != "slave") return {address, info};
  address = info.Text("master_host") + ":" + info.Text("master_port");
  return {address, ServerInfo(Demand(client, address, WhoAreYou()).text)};
}

}  // namespace harbor::migrate
