#pragma once

#include <array>
#include <map>

#include "testkit/simulator/site.h"

namespace harbor::simulate {

// Sends requests to nodes and enters the answers in the ledgers. Keys start with "a" or "b".
class Clients {
 public:
  enum class Request : uint8_t {
    kBlindWrite,
    kReadThenWrite,
    kRead,
    kReadInTurn,  // Submitted as if it might write.
    kReadAll,
    kConfirmLast,
    kReadLog,
  };

  explicit Clients(Deployment& deployment) : deployment_(deployment) {}

  // Sends random requests to every node that believes it serves a log, stale owners included.
  void Start(Duration mean_gap);
  void Stop() { load_.Cancel(); }

  // Yields the log's position after the request, once the node has run it.
  Task<Position> Send(Site& site, Node& node, LogId log, Request request);
  // The same, to the log's owner.
  Task<Position> Send(Site& site, LogId log, Request request);

  // Requests that live nodes have not answered yet.
  size_t waiting() const { return waiting_.use_count() - 1; }
  uint64_t answered() const { return answered_; }

 private:
  Task<> Generate(Duration mean_gap);
  void SendToAllWhoServe(Site& site, LogId log);
  Task<> Ignore(Task<Position> request);
  // These run on the node.
  Task<Position> Perform(Site& site, Node& node, LogId log, Request request);
  Task<Position> RunJob(Ledger& ledger, std::shared_ptr<ServedLog> log, Request request);
  std::shared_ptr<uint64_t> ConnectionTo(const std::shared_ptr<ServedLog>& log);
  Task<Position> ReadLog(Ledger& ledger, ServedLog& log);

  Deployment& deployment_;
  // For each connection, the number of the last job that ran.
  using Connections = std::array<std::shared_ptr<uint64_t>, 4>;
  std::map<std::weak_ptr<ServedLog>, Connections, std::owner_less<>> connections_;
  uint64_t writes_ = 0;
  uint64_t answered_ = 0;
  std::shared_ptr<Done> waiting_ = std::make_shared<Done>();
  Scope load_;
};

}  // namespace harbor::simulate
