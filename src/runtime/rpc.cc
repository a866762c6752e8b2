#include "runtime/rpc.h"

namespace harbor {

Task<Bytes> RpcServer::Dispatch(std::string method, Bytes body, bool from_own_cluster) {
  if (!from_own_cluster && !method.starts_with("mirror.")) {
    Fail(Fault::kRefused, "a peer cluster's certificate may not call {}", method);
  }
  const auto found = methods_.find(method);
  if (found == methods_.end()) Fail(Fault::kUnavailable, "this node does not serve {}", method);
  Task<Bytes> reply = found->second(body);
  Bytes().swap(body);
  co_return co_await reply;
}

}  // namespace harbor
