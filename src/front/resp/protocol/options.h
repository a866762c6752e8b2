#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "core/runtime/task.h"
#include "front/resp/auth/users.h"
#include "front/resp/protocol/size_limits.h"

namespace harbor {

struct Filter;
// Returns once the peer holds all that the logs of all nodes held at the call, and yields its
// filters.
using AwaitPeer = std::function<Task<std::vector<Filter>>(std::string peer)>;

struct PrimaryMap;
// Asks other clusters for the primary's slot map, once.
using FindPrimaryMap = std::function<Task<std::optional<PrimaryMap>>()>;

struct RespOptions {
  // At the start. With none, every connection is an admin. `AUTH password` means the user
  // "default".
  std::vector<User> users;

  bool tls = false;      // Set by the server, from how it listens.
  AwaitPeer await_peer;  // Set by the process, as is the next.
  FindPrimaryMap find_primary;

  size_t max_clients = 10000;
  // Request bytes, reply bytes and bookkeeping held for all connections. At the limit, connections
  // take no new work until some is released.
  size_t node_buffer_bytes = 256 * kMiB;
  // Confirming users have so much besides, so that a silent peer takes no room from the others.
  size_t confirming_buffer_bytes() const { return node_buffer_bytes / 4; }
  // Of one connection's replies. Large, since many clients send a whole pipeline before they read.
  size_t max_unread_bytes = 64 * kMiB;
  // The largest reply to one command or transaction.
  size_t max_reply_bytes = 64 * kMiB;
  resp::SizeLimits sizes;

  // For the TLS handshake and AUTH together.
  Duration login_timeout = 10s;
  // Closes a connection with nothing in progress. Zero is never.
  Duration idle_timeout = 1h;
  // Closes a connection that leaves a request half sent, or replies unread, for this long.
  Duration stall_timeout = 30s;
  // How long a request waits for its log to find an owner.
  Duration handoff_hold = 10s;
  // How long a confirming user's reply waits for a peer. Below the usual timeouts of libraries,
  // which would send the command again.
  Duration confirm_timeout = 1500ms;
  // How long the scripts of one command or transaction may run. Their log waits meanwhile.
  Duration script_timeout = 1s;
};

}  // namespace harbor
