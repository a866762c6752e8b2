#include "cli/migrate/source_client.h"

#include <deque>
#include <numeric>

#include "cli/load/clock.h"
#include "core/base/slots.h"

namespace harbor::migrate {

std::vector<load::Reply> SourceClient::Ask(std::span<const Question> questions, size_t bytes) {
  Room::Round round(source_.room(), bytes);
  load::Router& router = source_.router();
  const bool has_one_server = !source_.is_harbor() && source_.shards().size() == 1;
  std::vector<load::Reply> replies(questions.size());
  std::vector<size_t> open(questions.size());
  std::iota(open.begin(), open.end(), 0);
  const Instant give_up = load::Now() + kSourcePatience;
  while (true) {
    std::map<std::string, std::vector<size_t>> by_server;
    for (const size_t i : std::exchange(open, {})) {
      by_server[has_one_server ? source_.shards()[0] : router.Owner(questions[i].slot)].push_back(
          i);
    }
    std::string trouble;
    for (const auto& [server, places] : by_server) {
      Bytes commands;
      for (const size_t i : places) {
        commands += questions[i].command;
      }
      auto exchange = client_.Send(server, commands, places.size(), kSourcePatience);
      for (size_t n = 0; n < places.size(); ++n) {
        const size_t i = places[n];
        if (n < exchange.replies.size()) replies[i] = std::move(exchange.replies[n]);
        if (n < exchange.replies.size() && !replies[i].MayPass()) continue;
        open.push_back(i);
        trouble = exchange.failure ? exchange.failure->what()
                                   : server + " answered " + replies[i].Describe();
        if (!source_.is_harbor()) {
          if (exchange.failure && exchange.sent) round.NoteDrop();
          Fail(Fault::kUnavailable, "{}", trouble);
        }
        if (exchange.failure || !router.Follow(questions[i].slot, replies[i])) router.Doubt();
      }
    }
    if (open.empty()) return replies;
    if (load::Now() > give_up) Fail(Fault::kUnavailable, "{}", trouble);
    std::this_thread::sleep_for(50ms);
  }
}

void SourceClient::Scan(const std::function<bool(std::vector<Bytes>)>& take) {
  constexpr size_t kMostKeys = 4096;
  constexpr size_t kBytesBesideName = 64;
  size_t wanted = 16;
  std::deque<std::pair<std::string, Bytes>> cursors;
  for (const std::string& shard : source_.shards()) {
    cursors.emplace_back(shard, "0");
  }
  for (; !cursors.empty(); cursors.pop_front()) {
    const auto& [shard, cursor] = cursors.front();
    const std::string count = std::to_string(wanted);
    const load::Reply page =
        source_.is_harbor() ? Ask(Question(SlotOf(cursor), {"HARBOR.SCAN", cursor, "COUNT", count}))
                            : Demand(client_, shard, {"SCAN", cursor, "COUNT", count});
    std::vector<Bytes> keys;
    size_t bytes = 0;
    for (const load::Reply& key : page.At(1).items) {
      keys.push_back(key.text);
      bytes += key.text.size();
    }
    const size_t bytes_each = bytes / std::max<size_t>(keys.size(), 1) + kBytesBesideName;
    wanted = std::min({8 * wanted, source_.room().round_bytes() / bytes_each + 1, kMostKeys});
    if (!take(std::move(keys))) return;
    if (page.At(0).text != "0") cursors.emplace_back(shard, page.At(0).text);
  }
}

}  // namespace harbor::migrate
