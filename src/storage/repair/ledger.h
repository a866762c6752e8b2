#pragma once

#include <set>

#include "storage/repair/repairer.h"

namespace harbor {

// Calls `visit` for each sealed extent, letting other work run now and then.
Task<> VisitSealed(const Catalog& catalog, std::function<void(const Extent&)> visit);

// Knows which of a log's blocks are lost, and which extent to rebuild next. Damage and rebuilds
// touch one extent each; all are looked at when a member changes, and otherwise rarely.
class Ledger {
 public:
  struct Job {
    Extent extent;
    BlockSet lost;
    BlockSet due;       // To be rebuilt or moved.
    BlockSet given_up;  // Lost, and taking no room: the extent has as many extra holders.
    bool retry = false;
    std::optional<NodeId> move_to;  // Set if the one due block is only being moved there.
  };

  enum class Harm : uint8_t { kMissing, kCorrupt };

  Ledger(Cluster& cluster, Catalog& catalog, Duration delay);

  StripeHealth health() const;
  // Notified when there may be a new job or a node to survey, and when a job ends.
  Signal& changed() { return changed_; }
  uint64_t bytes_to_rebuild() const { return health_.bytes_to_rebuild; }
  // Brings everything up to date with the catalog.
  Task<> Review();
  // Sealed or open.
  std::optional<Extent> Find(const CopyId& extent) const;
  // The extent may have changed or gone.
  void Reassess(const CopyId& extent);

  // Ignored, giving false, unless the extent still has this holder.
  bool NoteDamage(const CopyId& extent, const Holder& holder, Harm harm);
  // The copy is listed at its full length, which says nothing about its contents.
  void NotePresent(const CopyId& extent, const Holder& holder);
  size_t DamagedCopies(const CopyId& extent) const;
  // In order. Copies that are merely missing do not count, since every owner's survey finds them.
  std::vector<CopyId> CorruptExtents(size_t most) const;
  bool IsCorrupt(const CopyId& extent) const { return corrupt_.contains(extent); }
  size_t LostBlocks(const CopyId& extent) const;
  size_t FailedRebuilds(const CopyId& extent) const;

  // Live nodes with copies that may have been lost unseen.
  const std::set<NodeId>& unsurveyed() const { return unsurveyed_; }
  // `serials` are the copies of this epoch from earlier incarnations that were looked for.
  void NoteSurvey(NodeId node, Incarnation incarnation, std::vector<uint64_t> serials);

  // How many of the holders at `places` count, at most m in each failure domain.
  size_t Spread(const Extent& extent, BlockSet places) const;
  // Whether those alone bear the loss of a domain as well as all the holders do.
  bool KeepsSpread(const Extent& extent, BlockSet places) const;
  // The sealed extents that have extra holders and seem to lack no block or domain, each with the
  // copies that had better go. Those are not rebuilt.
  const std::map<CopyId, BlockSet>& wide() const { return wide_; }
  // Narrowing moves holders to other places, so no rebuild of the extent may run beside it. Yields
  // false unless the extent is in wide().
  bool StartNarrowing(const CopyId& extent);
  void EndNarrowing();
  // The sealed extents that lack more than m blocks, for whatever reason, unless they read whole.
  std::vector<CopyId> UnreadableExtents() const;
  // Those of which too many copies are damaged, missing or on evicted nodes.
  std::vector<CopyId> SuspectExtents() const;
  // Those of them that failed a trial read, or that too few holders are left to try.
  std::vector<CopyId> LostExtents() const;
  void NoteTrialRead(const CopyId& extent, bool reads_whole);
  // Notified when an extent is found to lack more than m blocks.
  Signal& endangered() { return endangered_; }

  // Its copies count as those of a node that is down, until it is surveyed again.
  void NoteDiskFailure(NodeId node) { failing_since_.emplace(node, Now()); }
  bool DiskFails(NodeId node) const { return failing_since_.contains(node); }
  // A holder does not answer. Until it does, or is marked down, the health is unknown.
  void NoteSilence(NodeId node);

  // Nothing is due. Copies may be out of reach, on nodes that may yet return.
  bool idle() const { return health_.bytes_to_rebuild == health_.bytes_waiting; }
  // Asks for one try at moving a block, after all repairs. Ignored, giving false, if the extent
  // needs anything else; and forgotten if it comes to.
  bool ProposeMove(const CopyId& extent, size_t index, NodeId target);

  // The blocks lost in the worst extent that is due, if any is.
  std::optional<size_t> Worst();
  // That extent, which is not offered again before EndJob.
  std::optional<Job> StartJob();
  void EndJob(const CopyId& extent, bool succeeded);
  // While someone waits for repairs, fading extents get no time to go by themselves.
  size_t& impatient() { return impatient_; }

 private:
  enum class Condition : uint8_t { kUp, kDraining, kJustDown, kDown, kGone };
  struct Standing {
    Condition condition = Condition::kUp;
    Incarnation incarnation{};
    size_t domain = 0;   // A hash of its name.
    size_t machine = 0;  // The same, or 0 if it names none.

    bool operator==(const Standing&) const = default;
  };
  using Members = std::map<NodeId, Standing>;
  using Rank = std::tuple<size_t, bool, uint64_t, CopyId>;  // Margin, fading, a shuffle.

  struct Wound {
    BlockSet lost;
    BlockSet due;
    BlockSet given_up;
    BlockSet away;    // Lost, since their nodes are.
    BlockSet spared;  // Lost, but left out of `lost` for the extra holders.
    uint64_t stripes = 0;
    uint64_t length = 0;
    std::optional<Instant> due_since;
    std::optional<bool> reads_whole;  // At its last trial. A success counts until more is lost.
    size_t failures = 0;
    uint64_t failed_with = 0;  // A version of the members.
    Instant retry_at{};
    bool running = false;
    // Its place in `ready_` or `deferred_`.
    std::optional<Rank> rank;
    std::optional<Instant> deferred_until;
  };

  struct Damage {
    Holder holder;
    Harm harm;
  };

  struct Survey {
    Incarnation incarnation{};
    std::vector<uint64_t> serials;
  };

  Task<> Watch();
  Condition AbsentFor(Duration time) const;
  Standing StandingOf(NodeId node) const;
  Members ReadMembers() const;
  bool MembersAreCurrent() const;
  void NoteMembersAreCurrent();
  void FollowOpenExtents();
  void Assess(const CopyId& id, const Extent* extent);
  Wound Examine(const Extent& extent);
  void SpareExtras(const Extent& extent, BlockSet away, Wound& wound) const;
  BlockSet Crowding(const Extent& extent, BlockSet due, BlockSet lost) const;
  bool NeedsSurvey(const Holder& holder, Incarnation incarnation) const;
  void Enter(const Extent& extent, Wound& wound);
  void Withdraw(const CopyId& id, Wound& wound);

  Cluster& cluster_;
  Catalog& catalog_;
  Duration delay_;
  const Instant started_at_ = Now();
  Members members_;
  uint64_t members_version_ = 0;
  // While the cluster's members have this version, only time changes a standing: that of one of
  // `absent_`, or of a failing disk.
  uint64_t read_at_version_ = 0;
  std::vector<NodeId> absent_;
  bool reviewed_ = false;  // Since `members_` last changed.
  std::map<CopyId, Extent> open_;
  std::map<CopyId, std::vector<Damage>> damage_;
  std::set<CopyId> corrupt_;  // Those of its extents in which a copy has been corrupt.
  std::map<CopyId, std::pair<size_t, NodeId>> moves_;
  std::map<NodeId, Survey> surveys_;
  std::set<NodeId> unsurveyed_;
  std::map<NodeId, Instant> failing_since_;

  std::map<CopyId, BlockSet> wide_;
  std::optional<CopyId> narrowing_;
  std::map<CopyId, Wound> wounds_;
  std::set<Rank> ready_;
  std::set<std::pair<Instant, CopyId>> deferred_;
  size_t impatient_ = 0;
  StripeHealth health_;
  uint64_t stripes_ = 0;
  Signal changed_;
  Signal endangered_;
  Scope scope_;
};

}  // namespace harbor
