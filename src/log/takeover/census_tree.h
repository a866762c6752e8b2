#pragma once

// Asks every node on behalf of all heirs at once. Questions gather on their way up a tree, its root
// sends them down to every node, and the answers gather on their way up and part on their way down.
//
// Invariant: each answer that an heir gets was read by its node after the heir asked, and is whole.
// A relay that fails can only make nodes silent. testkit/model/census.pml checks both.
//
// The members, in order of id, are cut into `fanout` runs, and each run again. A run's relay is its
// first node that is well, so any node can stand in for any other, and the way up only ever leads
// to lower ids, even while views differ.

#include <set>
#include <span>

#include "cluster/members/site/cluster.h"
#include "log/takeover/census_messages.h"

namespace harbor {

class CensusTree {
 public:
  // `recall` yields this node's memory of etcd.
  CensusTree(Cluster& cluster, RpcServer& server, size_t fanout,
             std::function<EtcdMemory()> recall);

  // Gives the nodes that are down only a moment, and the slow ones too unless `questions.patient`.
  // Hears every node that this one can reach, unless more than `fanout` are silent to the tree.
  Task<Tally> Ask(Questions questions);
  EtcdMemory Recall() const { return recall_(); }
  // MarkIfForgotten, with any mark put in the view. The logs that ask the same in one turn of the
  // loop share a look, which begins after that turn.
  Task<> LookUp(PooledMemories memories, EtcdMemory own);

 private:
  struct Asker {
    Questions questions;
    Future<Tally> tally;
  };
  struct Round {
    ClusterId cluster{};
    Questions questions;
  };

  Task<Tally> Join(Questions questions);
  Task<> LookUpNextTurn(PooledMemories memories, EtcdMemory own);
  Task<> StartBatches();
  Task<> ServeBatch(std::vector<Asker> askers);
  Task<Tally> AskAbove(Questions questions);
  std::optional<Seat> Parent(const std::set<NodeId>& tried) const;

  Task<Tally> Relay(RelayCensus request);
  Task<Tally> Hear(const Round& round, std::span<const Seat> seats);
  Task<Tally> HearThroughRelay(const Round& round, std::span<const Seat> seats);
  Task<Tally> HearEach(const Round& round, std::span<const Seat> seats);
  Task<> AddCopiesBeyond(const Round& round, std::span<const Seat> seats, Tally& tally);

  // Nothing if the relay fails or hears no other node. It is then passed over for a while.
  template <class Request>
  Task<std::optional<Tally>> CallRelay(ClusterId cluster, Seat relay, Request request,
                                       Duration timeout);
  Task<> FailOnceSilent(Callee relay);
  Task<> FailOnceDown(Seat relay);

  Seat SeatOf(const Member& member, bool patient) const;
  // Of the members that `tally` lacks, in order.
  std::vector<Seat> SilentSeats(const Tally& tally, bool patient) const;
  bool IsAwaited(const Seat& seat) const;
  bool CanRelay(const Seat& seat) const;

  Cluster& cluster_;
  const size_t fanout_;
  const std::function<EtcdMemory()> recall_;
  std::vector<Asker> waiting_;  // No call that is under way serves these.
  size_t batches_ = 0;          // Under way.
  Signal changed_;
  std::map<Incarnation, Instant> passed_over_until_;
  std::map<Bytes, std::vector<Future<>>> next_looks_;  // By their packed memories.
  Scope scope_;
};

}  // namespace harbor
