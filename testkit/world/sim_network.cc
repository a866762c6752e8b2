#include "testkit/world/sim_network.h"

namespace harbor::sim {

struct SimNetwork::Exchange {
  Fabric& fabric;
  Host& from;
  Host& to;
  Loop& caller;
  Envelope envelope;
  std::string method;
  Bytes body;
  Priority priority;
  Future<Bytes> reply;
  Loop::TimerId timeout{};
};

Future<Bytes> SimNetwork::Send(const Callee& to, std::string_view method, Bytes body,
                               CallOptions options) {
  const Future<Bytes> reply;
  Host* host = fabric_.Find(to.address);
  if (host == nullptr || loop_.stopped()) {
    reply.Set(Error(Fault::kUnreachable, "no route to " + to.address));
    return reply;
  }
  HARBOR_CHECK(body.size() <= kMaxMessageBytes);
  Loop& caller = *Loop::current;
  const Envelope envelope{server_ != nullptr ? server_->self() : Party{}, to.party};
  const auto call =
      std::make_shared<Exchange>(fabric_, host_, *host, caller, envelope, std::string(method),
                                 std::move(body), options.priority, reply);
  call->timeout = caller.At(caller.Now() + options.timeout, [call] {
    call->reply.Set(Error(Fault::kTimeout, call->to.name + " did not answer " + call->method));
  });
  fabric_.Carry({host_, *host, method, call->body, nullptr}, options.priority,
                [call] { Arrive(call); });
  return reply;
}

void SimNetwork::Serve(RpcServer* server) {
  server_ = server;
  if (server != nullptr) return;
  handlers_.Cancel();
  for (const auto& [number, call] : std::exchange(unanswered_, {})) {
    Reset(call);
  }
}

bool SimNetwork::IsReceiver(std::string_view cluster) const {
  return fabric_.receivers.contains({host_.site, std::string(cluster)});
}

void SimNetwork::Arrive(const std::shared_ptr<Exchange>& call) {
  SimNetwork* network = call->to.network;
  if (network == nullptr || network->server_ == nullptr) return Reset(call);
  network->Accept(call);
}

void SimNetwork::Accept(const std::shared_ptr<Exchange>& call) {
  const uint64_t number = ++accepted_;
  unanswered_[number] = call;
  loop_.Post([this, number] {
    if (unanswered_.contains(number)) handlers_.Spawn(Handle(number));
  });
}

Task<> SimNetwork::Handle(uint64_t number) {
  const std::shared_ptr<Exchange> call = unanswered_.at(number);
  Signer caller{IsReceiver(call->from.site) ? Trust::kReceiver : Trust::kPeerCluster};
  if (call->from.site == host_.site) {
    caller.trust = Trust::kOwnCluster;
  } else {
    for (const std::string& site : fabric_.sites()) {
      caller.is_of[site] =
          site == call->from.site || fabric_.namesakes.contains({call->from.site, site});
    }
  }
  auto reply = co_await Try(server_->Dispatch(call->envelope, call->method, call->body, caller));
  if (loop_.stopped()) co_return;
  unanswered_.erase(number);
  Reply(call, std::move(reply));
}

void SimNetwork::Reset(const std::shared_ptr<Exchange>& call) {
  if (!call->to.powered) return;
  Reply(call, Error(Fault::kUnreachable, "no connection to " + call->to.name));
}

void SimNetwork::Reply(const std::shared_ptr<Exchange>& call, Result<Bytes> reply) {
  const auto result = std::make_shared<Result<Bytes>>(std::move(reply));
  const auto finish = [call, result] {
    if (call->reply.ready()) return;
    call->caller.Cancel(call->timeout);
    call->reply.Set(std::move(*result));
  };
  call->fabric.Carry({call->to, call->from, call->method, call->body, result.get()}, call->priority,
                     [call, finish] { call->caller.Post(finish); });
}

}  // namespace harbor::sim
