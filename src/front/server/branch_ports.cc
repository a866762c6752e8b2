#include "front/server/branch_ports.h"

#include <spdlog/spdlog.h>

namespace harbor {
namespace {

constexpr Duration kRetryInterval = 1s;
constexpr Duration kLongestWaitForNews = 3s;

}  // namespace

BranchPorts::BranchPorts(LogRouter& site, RpcServer& server, Listen listen)
    : site_(site), listen_(std::move(listen)) {
  server.Handle<CheckBranchPort>([this](CheckBranchPort request) { return Check(request); });
  scope_.Spawn(Run());
}

std::vector<RespServer*> BranchPorts::servers() const {
  std::vector<RespServer*> all;
  for (const auto& [number, port] : ports_) {
    if (port.server) all.push_back(port.server.get());
  }
  return all;
}

Task<> BranchPorts::Run() {
  while (true) {
    Reconcile();
    co_await site_.changed().Wait(servers().size() < ports_.size() ? Now() + kRetryInterval
                                                                   : kNever);
  }
}

void BranchPorts::Reconcile() {
  const Branches& branches = site_.view().settings.branches;
  // First, since a later branch may have the same port.
  std::erase_if(ports_, [&branches](const auto& numbered) {
    const Branch* branch = branches.Numbered(numbered.first);
    return branch == nullptr || !branch->HasPorts();
  });
  for (const Branch& branch : branches.all) {
    if (!branch.HasPorts()) continue;
    Port& port = ports_.try_emplace(branch.number, site_, branch).first->second;
    if (port.server) continue;
    try {
      port.server = listen_(branch, port.router);
      spdlog::info("branch {} has port {}", branch.name, port.server->port());
    } catch (const Error& error) {
      if (std::exchange(port.problem, error.what()) == error.what()) continue;
      spdlog::error("branch {}: {}", branch.name, port.problem);
    }
  }
}

Task<Empty> BranchPorts::Check(CheckBranchPort request) {
  const Instant give_up = Now() + kLongestWaitForNews;
  for (Reconcile(); !ports_.contains(request.branch); Reconcile()) {
    if (!co_await site_.changed().Wait(give_up)) {
      Fail(Fault::kUnavailable, "it has not heard of the branch");
    }
  }
  const Port& port = ports_.at(request.branch);
  if (!port.server) throw Error(Fault::kIo, port.problem);
  co_return {};
}

}  // namespace harbor
