#pragma once

#include "core/runtime/rpc.h"
#include "core/system/frames.h"

namespace harbor {

// Runs a node's handlers. They outlive the connections that started them.
class RpcHandlers {
 public:
  // Called exactly once, with kUnreachable if the handler is cancelled. It must not call back.
  using Respond = std::function<void(Result<Bytes>)>;

  // Null cancels the handlers that are running.
  void Serve(RpcServer* server);
  Party self() const { return server_ != nullptr ? server_->self() : Party{}; }
  // Runs the handler at once, until it first waits.
  void Start(WireMessage request, Signer caller, Respond respond);
  // For a node's calls to itself: starts the handler from the loop, not within the caller.
  void StartSoon(WireMessage request, Respond respond);

 private:
  bool Admit(const WireMessage& request, const Respond& respond) const;
  Task<> Run(WireMessage request, Signer caller, bool wait_first, Respond respond);

  RpcServer* server_ = nullptr;
  size_t running_bytes_ = 0;
  Signal soon_;
  Scope scope_;
};

}  // namespace harbor
