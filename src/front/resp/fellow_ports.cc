#include "front/resp/fellow_ports.h"

#include "cluster/members/placement/former_owners.h"
#include "cluster/members/placement/proposed_owners.h"
#include "core/base/checksum.h"
#include "front/resp/session/node.h"

namespace harbor::resp {
namespace {

constexpr CallOptions kCall{Priority::kRead, 2s};
// The scans of all nodes together read no more than one record of etcd in this time.
constexpr Duration kEtcdTimePerRecord = 10us;

struct ExpectWrites {
  static constexpr std::string_view kMethod = "clients.expect_writes";
  using Reply = Empty;

  // A client's replies wait for it.
  static constexpr CallOptions kCall{Priority::kRead, 100ms};

  std::vector<uint64_t> writes;
  FellowPorts::Branch branch;
  HARBOR_FIELDS(writes, branch);
};

struct NoteLostWatches {
  static constexpr std::string_view kMethod = "clients.lost_watches";
  using Reply = Empty;

  std::vector<LostWatch> watches;
  FellowPorts::Branch branch;
  HARBOR_FIELDS(watches, branch);
};

// Yields the logs for which the maps of the node that is asked may have named `node`.
struct ListShown {
  static constexpr std::string_view kMethod = "clients.shown";
  using Reply = std::vector<LogId>;

  NodeId node{};
  MetaStore::Revision hour_old = 0;
  uint64_t members = 0;  // A digest of those that are asked. If there are others, it yields all.
  HARBOR_FIELDS(node, hour_old, members);
};

// The cluster's, and its branches'.
std::vector<LogId> LogsWithKeys(const View& view) {
  std::vector<LogId> logs = view.settings.branches.Logs(view.log_count());
  for (uint32_t log = 0; log < view.log_count(); ++log) {
    logs.push_back(LogId{log});
  }
  return logs;
}

uint64_t DigestOfMembers(const View& view) {
  uint64_t digest = 0;
  for (const auto& [id, member] : view.members) {
    if (member.duty != Duty::kEvicted) digest += Mix(Raw(id));
  }
  return digest;
}

Task<std::vector<LogId>> ListShownIn(Cluster& cluster, ListShown asked) {
  const View& view = cluster.view();
  std::vector<LogId> logs = LogsWithKeys(view);
  // A node that has just joined may have given out a map that no other has.
  if (asked.members != DigestOfMembers(view)) co_return logs;
  std::erase_if(logs, [&](LogId log) {
    return WasShownFor(view, log, asked.node, asked.hour_old) == Truth::kNo &&
           !IsProposedOwner(cluster, log, asked.node);
  });
  co_return logs;
}

Task<Empty> ExpectAll(ExpectedWrites& expected, ExpectWrites request) {
  expected.Expect(request.writes);
  co_return {};
}

Task<Empty> NoteAll(LostWatches& watches, NoteLostWatches request) {
  for (const LostWatch& watch : request.watches) {
    watches.Note(watch);
  }
  co_return {};
}

Task<Empty> KeepAll(WatchCopies& copies, CopyWatches request) {
  copies.Keep(request);
  co_return {};
}

}  // namespace

FellowPorts::FellowPorts(Cluster& cluster, RpcServer& server)
    : cluster_(cluster), owner_reads_([this] { return ReadOwners(); }) {
  server.Handle<GetKeyPage>(
      [this](const GetKeyPage& asked) { return PortOf(asked.branch).Answer(asked); });
  server.Handle<ListShown>([this](ListShown asked) { return ListShownIn(cluster_, asked); });
  server.Handle<ExpectWrites>([this](const ExpectWrites& told) {
    return ExpectAll(PortOf(told.branch).expected_writes, told);
  });
  server.Handle<NoteLostWatches>([this](const NoteLostWatches& told) {
    return NoteAll(PortOf(told.branch).jobs->lost_watches, told);
  });
  server.Handle<CopyWatches>(
      [this](const CopyWatches& copy) { return KeepAll(PortOf(copy.branch).watch_copies, copy); });
}

void FellowPorts::Connect(Node& node, Branch branch) {
  ports_[branch] = &node;
  const auto send = [&cluster = cluster_, branch](NodeId to, auto request,
                                                  CallOptions call = kCall) {
    request.branch = branch;
    return cluster.Call(to, request, call);
  };
  const CallOptions page_call{Priority::kRead,
                              node.options.handoff_hold + node.options.confirm_timeout};
  node.scan_help = {std::bind_front(&FellowPorts::ShownHere, this, branch),
                    [send, page_call](NodeId to, GetKeyPage request) {
                      return send(to, std::move(request), page_call);
                    }};
  node.expected_writes.Connect([send](NodeId to, const std::vector<uint64_t>& writes) {
    return send(to, ExpectWrites{writes}, ExpectWrites::kCall);
  });
  node.watch_relay.Connect([send](NodeId to, const std::vector<LostWatch>& watches) {
    return send(to, NoteLostWatches{watches});
  });
  node.watch_copies.Connect(send);
}

// A map from another node may name this one before this one has heard.
Task<> FellowPorts::ReadOwners() {
  if (Now() < may_read_at_) co_await SleepUntil(may_read_at_);
  MetaStore::Transaction read;
  for (const LogId log : LogsWithKeys(cluster_.view())) {
    read.get.push_back(OwnerKey(log));
  }
  may_read_at_ =
      Now() + kEtcdTimePerRecord * std::ssize(read.get) * std::ssize(cluster_.view().members);
  std::set<LogId> shown;
  if (!(co_await Try(cluster_.Commit(std::move(read)))).ok()) shown = co_await AskAllNodes();
  shown_by_others_ = std::move(shown);
}

// Every map comes from some node's view. One that is silent may have named this node for any log.
// One that no member knows of can show only a move that was proposed to this node.
Task<std::set<LogId>> FellowPorts::AskAllNodes() {
  const ListShown request{cluster_.self(), cluster_.revision_ages().HourOld(),
                          DigestOfMembers(cluster_.view())};
  Gather<std::vector<LogId>> answers;
  for (const auto& [id, member] : cluster_.view().members) {
    if (id == cluster_.self() || member.duty == Duty::kEvicted) continue;
    answers.Add(0, cluster_.Call(id, request, kCall));
  }
  std::set<LogId> shown;
  for (const LogId log : LogsWithKeys(cluster_.view())) {
    if (IsProposedOwner(cluster_, log, cluster_.self())) shown.insert(log);
  }
  while (auto answer = co_await answers.Next()) {
    const bool is_silent = !answer->result.ok();
    const std::vector<LogId> logs = is_silent ? LogsWithKeys(cluster_.view()) : *answer->result;
    shown.insert(logs.begin(), logs.end());
    if (is_silent) break;
  }
  co_return shown;
}

Task<std::vector<Truth>> FellowPorts::ShownHere(Branch branch) {
  const MetaStore::Revision hour_old = cluster_.revision_ages().HourOld();
  co_await owner_reads_.Join();
  const View& view = cluster_.view();
  const harbor::Branch* of = branch ? view.settings.branches.Numbered(*branch) : nullptr;
  if (branch && of == nullptr) Fail(Fault::kUnavailable, "the branch has ended");
  std::vector<Truth> shown;
  for (uint32_t number = 0; number < view.log_count(); ++number) {
    const LogId log = of != nullptr ? of->LogFor(LogId{number}) : LogId{number};
    const Truth here = WasShownFor(view, log, cluster_.self(), hour_old);
    shown.push_back(here == Truth::kNo && shown_by_others_.contains(log) ? Truth::kYes : here);
  }
  co_return shown;
}

void FellowPorts::Disconnect(const Node& node) {
  std::erase_if(ports_, [&node](const auto& port) { return port.second == &node; });
}

Node& FellowPorts::PortOf(Branch branch) const {
  const auto port = ports_.find(branch);
  if (port == ports_.end()) Fail(Fault::kUnavailable, "that client port is not open");
  return *port->second;
}

}  // namespace harbor::resp
