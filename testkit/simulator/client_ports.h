#pragma once

#include "cli/load/reply.h"
#include "testkit/simulator/site.h"

namespace harbor::resp {
class Node;
}

namespace harbor::simulate {

// The client protocol on simulated nodes: the real `Session`, without a socket. A process opens its
// port for its first client.
class ClientPorts {
 public:
  enum class User : uint8_t { kPlain, kConfirming, kFollowing, kWhenAvailable };
  using Replies = std::vector<load::Reply>;

  // Connects, logs in and sends one pipeline. Yields fewer replies than commands if the node closes
  // the connection, and throws kUnreachable if its process is not running or ends.
  Task<Replies> Exchange(Node& node, User user, std::vector<load::Command> commands);

  // Has the ports of the site's running nodes call each other, as in real processes.
  void Join(Site& site);

 private:
  // These run on the node.
  Task<Replies> Converse(Node& node, User user, std::vector<load::Command> commands);
  Task<> JoinFellows(Node& node);
  resp::Node& PortOf(Node& node);

  std::map<const Node*, std::weak_ptr<resp::Node>> ports_;
};

}  // namespace harbor::simulate
