#pragma once

#include "cluster/members/site/cluster.h"
#include "mirror/wire/messages.h"

namespace harbor {

// Long enough for a new connection over a slow link.
constexpr Duration kLocateTimeout = 1500ms;

// Rations the connections that a node opens to find its peers. All nodes of a site begin with the
// same few addresses, and each try is a handshake there. If they gave up on those and tried again,
// the peer's nodes would never catch up. So the larger the site, the fewer each has under way, and
// the longer it waits for them. See journal/large-starts.md.
class FirstContacts {
 public:
  explicit FirstContacts(Cluster& cluster) : cluster_(cluster) {}

  // Waits for its turn, unless that node has answered lately or is being called already. Equal
  // questions share a call, since the second would only queue behind the first.
  Task<Location> Ask(Callee callee, Locate request, Duration least_timeout = {});
  // Asks a silent peer for a sign of life. Now and then it waits much longer than Ask, since only
  // an answer tells a slow link from a cut one. The others end soon, and so notice a cut's end.
  Task<Location> Knock(Callee callee);
  // For a call that may need a new connection.
  Duration patience() const;
  // The node that answered last, and how long answers take. Empty and 0 after some silence.
  Address last_to_answer() const { return IsHeard() ? last_to_answer_ : Address{}; }
  Duration round_trip() const { return IsHeard() ? round_trip_ : Duration{}; }

 private:
  using Question = std::tuple<Address, LogId, Epoch, uint16_t, Duration>;
  struct Answer {
    std::optional<Result<Location>> result;
    Signal arrived;
  };

  bool IsHeard() const;
  bool HasAnswered(const Address& node) const;
  Duration slow_trip() const { return Now() < slow_until_ ? slow_trip_ : Duration{}; }
  Task<> Call(Callee callee, Locate request, Duration least_timeout, Question question);
  void NoteAnswer(const Address& node, Duration took);

  Cluster& cluster_;
  std::map<Address, Instant> answered_at_;
  std::map<Address, size_t> under_way_;  // Calls, to each node that has not answered lately.
  std::map<Question, std::shared_ptr<Answer>> awaited_;
  Address last_to_answer_;
  Instant heard_until_{};
  Duration round_trip_{};  // Smoothed.
  Duration slow_trip_{};   // Of the last answer, if that took more than kLocateTimeout.
  Instant slow_until_{};
  Instant next_long_knock_{};
  Signal ended_;
  Scope scope_;
};

}  // namespace harbor
