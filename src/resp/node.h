#pragma once

#include <set>

#include "partition/served_log.h"
#include "resp/authenticator.h"
#include "resp/batch_job.h"
#include "resp/counters.h"
#include "resp/options.h"

namespace harbor::resp {

constexpr std::string_view kRedisVersion = "7.0.0";

// Where a log's requests go. With neither set, the log is between owners.
struct Route {
  std::shared_ptr<ServedLog> here;
  const Member* elsewhere = nullptr;
};

// What a node's connections share.
class Node {
 public:
  // How soon a held request looks again if nothing is heard.
  static constexpr Duration kRetryPause = 50ms;

  Node(LogRouter& router, RespOptions options);

  const View& view() const { return router.view(); }
  LogId LogOf(uint16_t slot) const;
  Route RouteOf(LogId log) const;
  // Who the slot map shows for a log. Never null while the cluster has members.
  const Member* ShownOwner(LogId log) const;

  // The errors for a request whose log is elsewhere, and for one held too long.
  std::string Moved(uint16_t slot, const Member& owner);
  std::string NoOwner(LogId log) const;

  // Runs `work`, which must be safe to repeat, on the slot's log, holding it through a handoff.
  // Throws a Rejection if the log is elsewhere.
  Task<> WithLog(uint16_t slot, std::function<Task<>(std::shared_ptr<ServedLog>)> work);

  // Closes each connection whose user is not in `users`, with the same password and access.
  void SetUsers(const std::vector<User>& users);

  // The watermark now, or else as it was when the log last left this node; 0 if none.
  Position KnownWatermark(LogId log, const std::string& peer) const;
  void CountWrites(uint32_t writes, Duration latency);

  LogRouter& router;
  const RespOptions options;
  const std::shared_ptr<JobContext> jobs;
  const Instant started = Now();
  Authenticator authenticator;
  RespCounters counters;
  uint64_t last_client_id = 0;
  std::map<uint64_t, Client*> clients;
  // Encoded replies that depend only on the view. Emptied when it changes.
  std::map<std::pair<std::string_view, Protocol>, Bytes> view_replies;

 private:
  Task<> FollowChanges();
  Task<> NoteWatermarks(LogId log, std::shared_ptr<ServedLog> served);

  std::set<const ServedLog*> followed_;
  std::map<LogId, std::map<std::string, Position>> noted_watermarks_;
  Scope scope_;
};

}  // namespace harbor::resp
