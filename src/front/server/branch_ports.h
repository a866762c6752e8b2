#pragma once

#include "core/runtime/rpc.h"
#include "front/resp/server.h"
#include "node/branches/branch_router.h"

namespace harbor {

// Keeps a client port open for each branch that has ports, and none for any other.
class BranchPorts {
 public:
  // As RespServer::Listen.
  using Listen = std::function<std::unique_ptr<RespServer>(const Branch&, LogRouter&)>;

  // `site` and `server` outlive it.
  BranchPorts(LogRouter& site, RpcServer& server, Listen listen);

  std::vector<RespServer*> servers() const;

 private:
  struct Port {
    Port(LogRouter& site, const Branch& branch) : router(site, branch) {}

    BranchRouter router;
    std::unique_ptr<RespServer> server;
    std::string problem;  // Why there is no server.
  };

  Task<> Run();
  void Reconcile();
  Task<Empty> Check(CheckBranchPort request);

  LogRouter& site_;
  const Listen listen_;
  std::map<uint32_t, Port> ports_;  // By the branch's number.
  Scope scope_;
};

}  // namespace harbor
