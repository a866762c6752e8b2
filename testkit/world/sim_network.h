#pragma once

#include "testkit/world/fabric.h"

namespace harbor::sim {

// One process's end of the fabric. A reply comes back on the loop that sent the request.
class SimNetwork final : public Network {
 public:
  SimNetwork(Fabric& fabric, Host& host, SimLoop& loop)
      : fabric_(fabric), host_(host), loop_(loop) {}

  Future<Bytes> Send(const Callee& to, std::string_view method, Bytes body,
                     CallOptions options) override;
  void Serve(RpcServer* server) override;
  bool IsReceiver(std::string_view cluster) const override;

 private:
  struct Exchange;

  static void Arrive(const std::shared_ptr<Exchange>& call);
  static void Reply(const std::shared_ptr<Exchange>& call, Result<Bytes> reply);
  static void Reset(const std::shared_ptr<Exchange>& call);
  void Accept(const std::shared_ptr<Exchange>& call);
  Task<> Handle(uint64_t number);

  Fabric& fabric_;
  Host& host_;
  SimLoop& loop_;
  RpcServer* server_ = nullptr;
  uint64_t accepted_ = 0;
  std::map<uint64_t, std::shared_ptr<Exchange>> unanswered_;
  Scope handlers_;
};

}  // namespace harbor::sim
