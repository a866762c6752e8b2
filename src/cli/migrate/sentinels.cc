#include "cli/migrate/sentinels.h"

#include <boost/algorithm/string/split.hpp>

namespace harbor::migrate {
namespace {

constexpr const char* kChannel = "__sentinel__:hello";
// Each announces itself every two seconds.
constexpr Duration kAnnouncementPatience = 3s;

}  // namespace

// An announcement is "HOST,PORT,ID,EPOCH,NAME,PRIMARY'S HOST,PRIMARY'S PORT,PRIMARY'S EPOCH".
void Sentinels::Discover(const std::string& server) {
  load::Client client(source_);
  const load::Reply counted = client.Call(server, {"PUBSUB", "NUMSUB", kChannel}, kSourcePatience);
  const size_t count = counted.IsError() ? 0 : counted.At(1).AsInteger();
  announced_.clear();
  if (count == 0 || (count <= questions_.size() && Ask())) return;
  Bytes subscribe;
  load::AppendCommand(subscribe, {"SUBSCRIBE", kChannel});
  const auto heard = client.Send(server, subscribe, 1 + count, kAnnouncementPatience);
  for (const load::Reply& reply : heard.replies) {
    if (reply.IsError()) return;
    std::vector<std::string> words;
    boost::split(words, reply.At(2).text, [](char letter) { return letter == ','; });
    if (words.size() != 8) continue;
    announced_ = words[5] + ":" + words[6];
    questions_[words[0] + ":" + words[1]] = {"SENTINEL", "MASTER", words[4]};
  }
}

std::optional<Sentinels::Verdict> Sentinels::Ask() {
  std::map<int64_t, Verdict> by_epoch;
  for (auto& [address, reply] : sentinels_.Ask(questions_)) {
    if (!reply.ok()) continue;
    std::map<Bytes, Bytes> said;
    for (size_t i = 0; i + 1 < reply->items.size(); i += 2) {
      said[reply->items[i].text] = reply->items[i + 1].text;
    }
    Verdict& verdict = by_epoch[NumberAt(said["config-epoch"])];
    verdict.address = said["ip"] + ":" + said["port"];
    verdict.run_ids.insert(said["runid"]);
    verdict.is_failing_over |= said["flags"].find("failover_in_progress") != Bytes::npos;
  }
  if (by_epoch.empty()) return std::nullopt;
  return by_epoch.rbegin()->second;
}

}  // namespace harbor::migrate
