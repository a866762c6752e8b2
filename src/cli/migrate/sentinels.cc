#include "cli/migrate/sentinels.h"

#include <boost/algorithm/string/split.hpp>

#include "cli/migrate/server_info.h"

namespace harbor::migrate {
namespace {

constexpr const char* kChannel = "__sentinel__:hello";
// Each announces itself every two seconds.
constexpr Duration kAnnouncementPatience = 3s;

std::map<Bytes, Bytes> PairsOf(const load::Reply& reply) {
  std::map<Bytes, Bytes> pairs;
  for (size_t i = 0; i + 1 < reply.items.size(); i += 2) {
    pairs[reply.items[i].text] = reply.items[i + 1].text;
  }
  return pairs;
}

// A Sentinel names its connections, subscribes and publishes, on the replicas too.
bool HasCallsOfSentinel(const ServerInfo& info) {
  return info.CallsOf("client|setname") > 0 && info.CallsOf("subscribe") > 0 &&
         info.CallsOf("publish") > 0;
}

// It is of use only with a replica.
bool HasTracesOfSentinel(const ServerInfo& info) {
  return info.Number("repl_backlog_active") == 1 && info.CallsOf("psync") > 0 &&
         HasCallsOfSentinel(info);
}

// A failover takes a replica away. If others stay, the traces may be those of an application that
// uses Pub/Sub. But that mostly uses the primary alone.
bool SeemsAbandoned(const ServerInfo& info, const load::Credentials& credentials) {
  if (!HasTracesOfSentinel(info)) return false;
  std::map<std::string, load::Command> questions;
  for (const auto& [address, line] : info.ReplicaLines()) {
    questions[address] = {"INFO", "commandstats"};
  }
  if (questions.empty()) return true;
  if (info.CallsOf("psync") <= std::ssize(questions)) return false;
  auto replies = Bystanders(credentials).Ask(questions);
  return std::ranges::any_of(replies, [](auto& reply) {
    return !reply.second.ok() || HasCallsOfSentinel(ServerInfo(reply.second->text));
  });
}

}  // namespace

// An announcement is "HOST,PORT,ID,EPOCH,NAME,PRIMARY'S HOST,PRIMARY'S PORT,PRIMARY'S EPOCH".
void Sentinels::Discover(const std::string& server) {
  load::Client client(source_);
  const load::Reply counted = client.Call(server, {"PUBSUB", "NUMSUB", kChannel}, kSourcePatience);
  const ServerInfo info(
      Demand(client, server, {"INFO", "stats", "replication", "commandstats"}).text);
  // For a user that may not count them, any channel may be theirs.
  const size_t count = counted.IsError() ? std::min<int64_t>(info.Number("pubsub_channels"), 1)
                                         : counted.At(1).AsInteger();
  if (count > 0 && !counted.IsError()) {
    hearsay_ = Hearsay::kSilence;
  } else {
    hearsay_ = SeemsAbandoned(info, source_) ? Hearsay::kGone : Hearsay::kUnwatched;
  }
  if (count == 0 || (count <= questions_.size() && Ask())) return;
  const Bytes connection = client.Call(server, {"CLIENT", "INFO"}, kSourcePatience).text;
  Bytes subscribe;
  load::AppendCommand(subscribe, {"SUBSCRIBE", kChannel});
  const auto heard = client.Send(server, subscribe, 1 + count, kAnnouncementPatience);
  for (const load::Reply& reply : heard.replies) {
    if (reply.IsError()) {
      if (!counted.IsError() || HasTracesOfSentinel(info)) hearsay_ = Hearsay::kNotNamed;
      return;
    }
    std::vector<std::string> words;
    boost::split(words, reply.At(2).text, [](char letter) { return letter == ','; });
    if (words.size() != 8) continue;
    announced_ = words[5] + ":" + words[6];
    const bool is_named =
        announced_ == server || connection.find("laddr=" + announced_ + " ") != Bytes::npos;
    hearsay_ = is_named ? Hearsay::kNamed : Hearsay::kNotNamed;
    questions_[words[0] + ":" + words[1]] = {"SENTINEL", "MASTER", words[4]};
  }
}

std::optional<Sentinels::Verdict> Sentinels::Ask() {
  std::map<int64_t, Verdict> by_epoch;
  for (auto& [address, reply] : sentinels_.Ask(questions_)) {
    if (!reply.ok()) continue;
    std::map<Bytes, Bytes> said = PairsOf(*reply);
    Verdict& verdict = by_epoch[NumberAt(said["config-epoch"])];
    verdict.address = said["ip"] + ":" + said["port"];
    verdict.run_ids.insert(said["runid"]);
    verdict.is_failing_over |= said["flags"].find("failover_in_progress") != Bytes::npos;
  }
  if (by_epoch.empty()) return std::nullopt;
  return by_epoch.rbegin()->second;
}

std::set<std::string> Sentinels::ListReplicas() {
  std::map<std::string, load::Command> questions = questions_;
  for (auto& [address, question] : questions) {
    question[1] = "REPLICAS";
  }
  std::set<std::string> replicas;
  for (auto& [address, reply] : sentinels_.Ask(questions)) {
    if (!reply.ok()) continue;
    for (const load::Reply& replica : reply->items) {
      std::map<Bytes, Bytes> said = PairsOf(replica);
      replicas.insert(said["ip"] + ":" + said["port"]);
    }
  }
  return replicas;
}

}  // namespace harbor::migrate
