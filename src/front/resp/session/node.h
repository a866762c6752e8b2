#pragma once

#include "front/resp/auth/authenticator.h"
#include "front/resp/guards/expected_writes.h"
#include "front/resp/guards/stray_watches.h"
#include "front/resp/guards/watch_copies.h"
#include "front/resp/guards/watch_relay.h"
#include "front/resp/jobs/recent_keys.h"
#include "front/resp/protocol/counters.h"
#include "front/resp/protocol/options.h"
#include "front/resp/session/key_page.h"
#include "front/resp/session/peer_rounds.h"
#include "front/resp/session/primary_site.h"
#include "front/resp/session/read_pacer.h"
#include "front/resp/session/request_job.h"
#include "log/owner/served_log.h"

namespace harbor::resp {

constexpr std::string_view kRedisVersion = "7.0.0";

// Where a log's requests go. With nothing set, the log is between owners.
struct Route {
  std::shared_ptr<ServedLog> here;
  const Address* elsewhere = nullptr;
  bool lacks_primary = false;  // They follow the primary, and none is known.
};

// How a user's requests are served. See User.
struct Service {
  bool confirms = false;
  bool follows = false;
  bool only_reads = false;
  bool tells_positions = false;  // The connection's choice, and not the user's.
  bool may_be_alone = false;

  bool operator==(const Service&) const = default;
};

// Grows whenever the cluster may have dropped writes that it had acknowledged.
inline uint64_t DropsOf(const Settings& settings) { return settings.demotions + settings.losses; }

// Names a primary's tenure, in any cluster. Two promotions that did not know of each other may
// have one number.
std::string EraOf(const Settings& settings);

// While it lasts, no position of a log is used for a second entry.
class Tenure {
 public:
  explicit Tenure(const Settings& settings) : era_(settings.era), drops_(DropsOf(settings)) {}

  bool EndedBy(const Settings& now) const {
    return now.TakesEntries() || now.era != era_ || DropsOf(now) != drops_;
  }

 private:
  uint64_t era_;
  uint64_t drops_;
};

// What a node's connections share.
class Node {
 public:
  // How soon a held request looks again if nothing is heard.
  static constexpr Duration kRetryPause = 50ms;

  Node(LogRouter& router, RespOptions options);

  const View& view() const { return router.view(); }
  // Null unless this is the port of a branch.
  const roles::Branch* branch() const { return view().settings.role.As<roles::Branch>(); }
  LogId LogOf(uint16_t slot) const;
  Route RouteOf(LogId log) const;
  // If the user `follows`, no log here counts unless it takes writes.
  Route RouteOf(LogId log, bool follows);

  // The errors for a request whose log is elsewhere, and for one held too long.
  std::string Moved(uint16_t slot, const Address& owner);
  std::string NoOwner(LogId log, bool follows) const;
  // When a request that begins to wait for the log now gives up. Once a takeover has waited for
  // nodes for a whole hold, no request is held.
  Instant EndOfHold(LogId log, bool follows) const;
  std::string NoPrimary() const;

  // Closes each connection whose user is not in `users`, with the same password and access.
  void SetUsers(const std::vector<User>& users);

  // The log as it is served now, or else as it was when it last left this node; null if neither.
  std::shared_ptr<ServedLog> LastServed(LogId log) const;
  // The logs that it serves, or is about to.
  const std::vector<LogId>& own_logs() const { return own_logs_; }
  bool Owns(LogId log) const { return std::ranges::binary_search(own_logs_, log); }
  // For another node. Fails with kNotOwner if this port closes first.
  Task<KeyPage> Answer(GetKeyPage request);
  void CountWrites(uint32_t writes, Duration latency);

  LogRouter& router;
  const RespOptions options;
  const std::shared_ptr<JobContext> jobs;
  const Instant started = Now();
  Authenticator authenticator;
  RespCounters counters;
  size_t backlog_bytes = 0;  // Of the requests that await their logs.
  // Notified when the view changes, a log opens or closes here, or a watermark moves.
  Signal news;
  PeerRounds peer_rounds{options.await_peer, news};
  PrimarySite primary_site{router, options.find_primary, [this] { view_replies.clear(); }};
  RecentKeys recent_keys;
  ReadPacer read_pacer;
  ExpectedWrites expected_writes;
  ScanHelp scan_help;
  WatchCopies watch_copies{router, jobs->lost_watches};
  WatchRelay watch_relay{router, jobs->lost_watches};
  StrayWatches stray_watches;
  uint64_t last_client_id = 0;
  std::map<uint64_t, Client*> clients;
  // Encoded replies that depend only on a cluster's slot map. Emptied when one may have changed.
  std::map<std::tuple<ClusterId, std::string_view, Protocol>, Bytes> view_replies;

 private:
  Task<> FollowChanges();
  void NoteLoss();
  Task<> FollowWatermarks(std::shared_ptr<ServedLog> served);

  std::vector<LogId> own_logs_;
  // For a WAIT that a log leaves behind, or that cannot take its new owner's word.
  std::map<LogId, std::shared_ptr<ServedLog>> last_served_;
  Scope scope_;
};

}  // namespace harbor::resp
