#include "front/resp/fellow_ports.h"

namespace harbor::resp {
namespace {

constexpr CallOptions kCall{Priority::kRead, 2s};

struct ListScans {
  static constexpr std::string_view kMethod = "clients.scans";
  using Reply = std::vector<ScanHistory>;

  HARBOR_FIELDS();
};

struct ReadVisits {
  static constexpr std::string_view kMethod = "clients.visits";
  using Reply = LastVisits;

  uint64_t sender = 0;
  HARBOR_FIELDS(sender);
};

struct ExpectWrites {
  static constexpr std::string_view kMethod = "clients.expect_writes";
  using Reply = Empty;

  // A client's replies wait for it.
  static constexpr CallOptions kCall{Priority::kRead, 100ms};

  std::vector<uint64_t> writes;
  HARBOR_FIELDS(writes);
};

struct NoteLostWatches {
  static constexpr std::string_view kMethod = "clients.lost_watches";
  using Reply = Empty;

  std::vector<LostWatch> watches;
  HARBOR_FIELDS(watches);
};

Task<ListScans::Reply> HistoriesAt(const Node& node) {
  std::vector<ScanHistory> histories = node.scan_copies.OfFormerOwners();
  histories.push_back(node.begun_scans.History());
  co_return histories;
}

Task<ListScans::Reply> AskForHistories(const Node& node, Cluster& cluster, NodeId to) {
  if (to == cluster.self()) co_return node.scan_copies.OfFormerOwners();
  co_return co_await cluster.Call(to, ListScans{}, kCall);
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

void ConnectFellowPorts(Node& node, Cluster& cluster, RpcServer& server) {
  server.Handle<ListScans>([&node](ListScans) { return HistoriesAt(node); });
  node.begun_scans.Connect(std::bind_front(AskForHistories, std::cref(node), std::ref(cluster)));
  server.Handle<ReadVisits>(std::bind_front(VisitsAt, std::cref(node)));
  node.map_readers.Connect([&cluster](NodeId to, uint64_t sender) {
    return cluster.Call(to, ReadVisits{sender}, kCall);
  });
  server.Handle<NoteMapReads>(std::bind_front(NoteReads, std::ref(node.map_readers)));
  node.map_read_relay.Connect([&cluster](const ReportMapReads& report) {
    return cluster.Call(cluster.self(), report, kCall);
  });
  server.Handle<ExpectWrites>(std::bind_front(ExpectAll, std::ref(node.expected_writes)));
  node.expected_writes.Connect([&cluster](NodeId to, const std::vector<uint64_t>& writes) {
    return cluster.Call(to, ExpectWrites{writes}, ExpectWrites::kCall);
  });
  server.Handle<NoteLostWatches>(std::bind_front(NoteAll, std::ref(node.jobs->lost_watches)));
  node.watch_relay.Connect([&cluster](NodeId to, const std::vector<LostWatch>& watches) {
    return cluster.Call(to, NoteLostWatches{watches}, kCall);
  });
  const auto send = [&cluster](NodeId to, const auto& request) {
    return cluster.Call(to, request, kCall);
  };
  server.Handle<CopyScans>(std::bind_front(ReceiveScans, std::ref(node.scan_copies)));
  node.scan_copies.Connect(send);
  server.Handle<CopyWatches>(std::bind_front(KeepAll, std::ref(node.watch_copies)));
  node.watch_copies.Connect(send);
}

}  // namespace harbor::resp
