#pragma once

#include "front/config/config.h"

namespace harbor {

// The IP address that a process on `host` binds. Throws kInvalid if the name does not resolve.
std::string ListenIp(const Config& config, const std::string& host);

bool IsLoopbackIp(const std::string& ip);

// Throws kIo, naming the port and its `purpose`, if nothing could listen there now.
void RequireFreePort(const std::string& ip, uint16_t port, std::string_view purpose);
// The same for all the ports of one process.
void RequireFreePorts(const Config& config, const NodeConfig& node);
void RequireFreePorts(const Config& config, const EtcdMember& member);

// Whether something on this machine accepts connections at `address`, an "ip:port".
bool IsListening(const Address& address);

// A large cluster needs more connections than the usual soft limit allows.
void RaiseFileLimit();

// How many connections the client port and the HTTP port may have.
struct ConnectionLimits {
  size_t clients = 0;
  size_t http = 0;
  size_t branch_clients = 0;     // For each branch.
  size_t extra_open_copies = 0;  // Of the files that connections leave, for the block store.
};

// Lowers `wanted` until a node of a cluster of this size keeps the descriptors that it needs for
// its disk and for other nodes, whatever its users do.
ConnectionLimits FitToFileLimit(ConnectionLimits wanted, size_t nodes);

}  // namespace harbor
