// The actions of a User that follow client libraries' habits.

#include <algorithm>
#include <thread>

#include "cli/chaos/user.h"
#include "core/base/log_map.h"

namespace harbor::load {
namespace {

constexpr Duration kWatchTime = 200ms;
constexpr Duration kPagePause = 10ms;

// A library sends the command again on such an error, unseen by its caller.
bool InvitesRetry(const Reply& reply) {
  return reply.MovedTo() || (reply.IsError() && reply.text.starts_with("CLUSTERDOWN"));
}

}  // namespace

void User::WatchSlowly(uint32_t log) {
  Guarded(log, [&] {
    const Bytes key = recorder_.Key(log, 0, "never written");
    const Answer watch = Ask(recorder_.source(), log, {{"WATCH", key}});
    if (!watch.done()) {
      client_.Disconnect(watch.server);
      return false;
    }
    std::this_thread::sleep_for(kWatchTime);
    const Answer exec = Ask(recorder_.source(), log, {{"MULTI"}, {"GET", key}, {"EXEC"}}, &watch);
    if (const auto bad = std::ranges::find_if(exec.replies, InvitesRetry);
        bad != exec.replies.end()) {
      Fail(Fault::kCorrupt, "a watched transaction got {}, so a library would resend it unwatched",
           bad->Describe());
    }
    if (!exec.done()) return false;
    recorder_.AddCheck("slow_watches");
    if (exec.last().Is(Reply::Kind::kNil)) recorder_.AddCheck("watches_ended_by_a_move");
    return true;
  });
}

void User::WaitWithoutWriting(uint32_t log) {
  Guarded(log, [&] {
    // The positions show that the node had the log before the waits began, and after.
    const Bytes key = recorder_.Key(log, 0, "");
    const Command position = {"HARBOR.POSITION", key};
    const Answer answer = AskWaiting(
        log, key, {position, {"WAIT", "1", "120"}, {"HARBOR.WAIT", key, "120"}, position});
    if (!answer.done() || std::ranges::any_of(answer.replies, &Reply::IsError)) return false;
    if (answer.replies[1].AsInteger() + answer.replies[2].AsInteger() == 0) return false;
    recorder_.AddCover(log, answer.span);
    if (answer.replies[1].integer > 0) recorder_.AddCheck("idle_waits");
    return ReadSnapshot(recorder_.standby(), log, recorder_.NewestGroup(log));
  });
}

void User::Scan(const std::stop_token& stop) {
  Site& site = recorder_.source();
  std::map<Bytes, int> times_found;
  for (uint32_t log = 0; log < site.logs() && !stop.stop_requested(); ++log) {
    const uint32_t group = recorder_.NewestGroup(log);
    if (Write(log, group, kRegister)) times_found[recorder_.Key(log, group, "register")] = 0;
  }
  Guarded(0, [&] {
    Bytes cursor = "0";
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(kPagePause);
      const Answer page = Ask(site, Raw(LogMap{site.logs()}.LogOf(SlotOf(cursor))),
                              {{"HARBOR.SCAN", cursor, "MATCH", "*register", "COUNT", "2000"}});
      if (!page.done()) continue;
      for (const Reply& key : page.last().At(1).items) {
        if (times_found.contains(key.text)) ++times_found[key.text];
      }
      cursor = page.last().At(0).text;
      if (cursor != "0") continue;
      for (const auto& [key, times] : times_found) {
        if (times != 1) Fail(Fault::kCorrupt, "HARBOR.SCAN gave {:?} {} times", key, times);
      }
      recorder_.AddCheck("scans");
      return true;
    }
    return false;
  });
}

}  // namespace harbor::load
