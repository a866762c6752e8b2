#pragma once

#include "cluster/members/records/view.h"
#include "core/runtime/credit.h"
#include "core/runtime/scope.h"
#include "front/resp/protocol/options.h"

namespace harbor::resp {

// Asks the owners of all logs whether a peer has caught up. Waits share these rounds, so that their
// number does not grow with the number of waits.
class PeerRounds {
 public:
  // It ends with its last user.
  struct Round {
    bool started = false;
    // Once the peer holds all that the logs held when the round started: its filters.
    std::optional<std::vector<Filter>> held;
    Scope scope;
  };

  // `news` is notified when a round is done.
  PeerRounds(AwaitPeer await_peer, Signal& news)
      : await_peer_(std::move(await_peer)), news_(news) {}

  // A round that starts now or later.
  std::shared_ptr<const Round> Join(const std::string& peer, const View& view);

 private:
  struct Line {
    std::weak_ptr<Round> last;
    Instant next_start{};
    Credit running{8};
  };

  Task<> Run(Round& round, Line& line, std::string peer, size_t owners);

  const AwaitPeer await_peer_;
  Signal& news_;
  std::map<std::string, Line> lines_;
};

}  // namespace harbor::resp
