#include "front/resp/fellow_ports.h"

#include "front/resp/session/node.h"

namespace harbor::resp {
namespace {

constexpr CallOptions kCall{Priority::kRead, 2s};

struct ListScans {
  static constexpr std::string_view kMethod = "clients.scans";
  using Reply = std::vector<ScanHistory>;

  FellowPorts::Branch branch;
  HARBOR_FIELDS(branch);
};

struct ReadVisits {
  static constexpr std::string_view kMethod = "clients.visits";
  using Reply = LastVisits;

  uint64_t sender = 0;
  FellowPorts::Branch branch;
  HARBOR_FIELDS(sender, branch);
};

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

Task<ListScans::Reply> HistoriesAt(const Node& node) {
  std::vector<ScanHistory> histories = node.scan_copies.OfFormerOwners();
  histories.push_back(node.begun_scans.History());
  co_return histories;
}

Task<ListScans::Reply> AskForHistories(const Node& node, Cluster& cluster,
                                       FellowPorts::Branch branch, NodeId to) {
  if (to == cluster.self()) co_return node.scan_copies.OfFormerOwners();
  co_return co_await cluster.Call(to, ListScans{branch}, kCall);
}

Task<LastVisits> VisitsAt(const Node& node, ReadVisits request) {
  co_return node.map_readers.VisitsOf(request.sender);
}

Task<Empty> NoteReads(MapReaders& readers, NoteMapReads request) {
  for (auto& [sender, owners] : request.reads) {
    readers.NoteRead(sender, std::move(owners));
  }
  co_return {};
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

Task<Empty> ReceiveScans(ScanCopies& copies, CopyScans request) {
  copies.Receive(std::move(request));
  co_return {};
}

}  // namespace

FellowPorts::FellowPorts(Cluster& cluster, RpcServer& server) : cluster_(cluster) {
  server.Handle<ListScans>([this](ListScans asked) { return HistoriesAt(PortOf(asked.branch)); });
  server.Handle<ReadVisits>(
      [this](ReadVisits asked) { return VisitsAt(PortOf(asked.branch), asked); });
  server.Handle<NoteMapReads>([this](NoteMapReads told) {
    return NoteReads(PortOf(std::nullopt).map_readers, std::move(told));
  });
  server.Handle<ExpectWrites>([this](const ExpectWrites& told) {
    return ExpectAll(PortOf(told.branch).expected_writes, told);
  });
  server.Handle<NoteLostWatches>([this](const NoteLostWatches& told) {
    return NoteAll(PortOf(told.branch).jobs->lost_watches, told);
  });
  server.Handle<CopyScans>([this](const CopyScans& copy) {
    return ReceiveScans(PortOf(copy.branch).scan_copies, copy);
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
  node.begun_scans.Connect(
      std::bind_front(AskForHistories, std::cref(node), std::ref(cluster_), branch));
  node.map_readers.Connect(
      [send](NodeId to, uint64_t sender) { return send(to, ReadVisits{sender}); });
  node.map_read_relay.Connect([&cluster = cluster_](const ReportMapReads& report) {
    return cluster.Call(cluster.self(), report, kCall);
  });
  node.expected_writes.Connect([send](NodeId to, const std::vector<uint64_t>& writes) {
    return send(to, ExpectWrites{writes}, ExpectWrites::kCall);
  });
  node.watch_relay.Connect([send](NodeId to, const std::vector<LostWatch>& watches) {
    return send(to, NoteLostWatches{watches});
  });
  node.scan_copies.Connect(send);
  node.watch_copies.Connect(send);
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
