#include "core/runtime/rpc.h"

#include <algorithm>
#include <array>

#include "core/runtime/other_disk.h"

namespace harbor {
namespace {

// These only ask, or tell who holds what. Any other could fill a log, or change a role or where
// entries are sent.
constexpr auto kForReceivers = std::to_array<std::string_view>(
    {"mirror.locate", "mirror.levels", "mirror.recall", "mirror.primary", "mirror.is_leading",
     "mirror.awaited", "mirror.lost", "mirror.receipts"});

// The release before still calls these, and must be able to go on when they are refused. They fail
// otherwise than an unknown method, which a caller may take for a release that has nothing to say.
constexpr auto kRetiredMethods =
    std::to_array<std::string_view>({"clients.copy_scans", "clients.map_reads", "clients.scans",
                                     "clients.visits", "log.settle_gaps", "mirror.map_reads"});

template <class Id>
bool Mismatch(Id named, Id actual) {
  return named != Id{} && named != actual;
}

}  // namespace

void RpcServer::CheckEnvelope(const Envelope& envelope, std::string_view method) const {
  const auto& [from, to] = envelope;
  if (Mismatch(to.node, self_.node)) Fail(Fault::kUnreachable, "another node has its address");
  if (Mismatch(to.cluster, self_.cluster)) {
    if (self_.cluster == ClusterId{}) Fail(Fault::kUnreachable, "it has not joined yet");
    Fail(Fault::kUnreachable, "{}", kOtherDisk);
  }
  if (Mismatch(to.incarnation, self_.incarnation)) Fail(Fault::kUnreachable, "it has restarted");
  if (CrossesClusters(method) || from.node == NodeId{} || from.node == self_.node) return;
  // A node that has no cluster yet asks these, before it founds or joins one.
  const bool is_for_newcomers = method == "node.identity" || method == "cluster.read_view";
  if (is_for_newcomers && to.cluster == ClusterId{}) return;
  if (from.cluster != self_.cluster) Fail(Fault::kUnreachable, "the caller is of another cluster");
  if (is_superseded_ && is_superseded_(from)) {
    Fail(Fault::kUnreachable, "a later process has taken the caller's place");
  }
}

Task<Bytes> RpcServer::Dispatch(Envelope envelope, std::string method, Bytes body, Signer caller) {
  if (caller.trust != Trust::kOwnCluster && !CrossesClusters(method)) {
    Fail(Fault::kRefused, "a peer cluster's certificate may not call {}", method);
  }
  if (caller.trust == Trust::kReceiver && std::ranges::count(kForReceivers, method) == 0) {
    Fail(Fault::kRefused, "the peer trusts this cluster only to receive data");
  }
  CheckEnvelope(envelope, method);
  const auto found = methods_.find(method);
  if (found == methods_.end()) {
    if (std::ranges::count(kRetiredMethods, method) > 0) {
      Fail(Fault::kRefused, "this node no longer serves {}", method);
    }
    Fail(Fault::kUnavailable, "this node does not serve {}", method);
  }
  Task<Bytes> reply = found->second(body, caller);
  Bytes().swap(body);
  co_return co_await reply;
}

}  // namespace harbor
