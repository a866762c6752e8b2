#include "core/system/rpc_handlers.h"

namespace harbor {
namespace {

// Bounds on the requests being handled. Commits keep room when the rest have used theirs.
constexpr size_t kMaxRunningBytes = 256 * kMiB;
constexpr size_t kExtraForCommits = 128 * kMiB;

size_t CostOf(const WireMessage& request) {
  constexpr size_t kCoroutineBytes = kKiB;
  return request.body.size() + kCoroutineBytes;
}

Error NotServing() { return Error(Fault::kUnreachable, "the node is starting or stopping"); }

}  // namespace

void RpcHandlers::Serve(RpcServer* server) {
  server_ = server;
  if (server == nullptr) scope_.Cancel();
}

void RpcHandlers::Start(WireMessage request, Signer caller, Respond respond) {
  if (!Admit(request, respond)) return;
  scope_.Spawn(
      Run(std::move(request), std::move(caller), /*wait_first=*/false, std::move(respond)));
}

void RpcHandlers::StartSoon(WireMessage request, Respond respond) {
  if (!Admit(request, respond)) return;
  scope_.Spawn(
      Run(std::move(request), {Trust::kOwnCluster}, /*wait_first=*/true, std::move(respond)));
  soon_.Notify();
}

bool RpcHandlers::Admit(const WireMessage& request, const Respond& respond) const {
  if (server_ == nullptr) {
    respond(NotServing());
    return false;
  }
  const size_t extra = request.priority == Priority::kCommit ? kExtraForCommits : 0;
  if (running_bytes_ + CostOf(request) > kMaxRunningBytes + extra) {
    respond(Error(Fault::kUnavailable, "the node is handling too many requests"));
    return false;
  }
  return true;
}

Task<> RpcHandlers::Run(WireMessage request, Signer caller, bool wait_first, Respond respond) {
  // Also acts if the handler is cancelled.
  struct Ending {
    size_t& running_bytes;
    const size_t cost;
    Respond& respond;
    std::optional<Result<Bytes>> result;
    ~Ending() {
      running_bytes -= cost;
      respond(result ? std::move(*result) : NotServing());
    }
  } ending{running_bytes_, CostOf(request), respond};
  running_bytes_ += ending.cost;

  if (wait_first) co_await soon_.Wait();
  try {
    Bytes reply = co_await server_->Dispatch(request.envelope, std::move(request.method),
                                             std::move(request.body), std::move(caller));
    if (reply.size() > kMaxMessageBytes) {
      Fail(Fault::kInvalid, "a reply of {} bytes is over the limit of {}", reply.size(),
           kMaxMessageBytes);
    }
    ending.result.emplace(std::move(reply));
  } catch (const Error& error) {
    ending.result.emplace(error);
  }
}

}  // namespace harbor
