#pragma once

#include <set>

#include "cluster/members/records/view.h"
#include "log/state/log_time.h"
#include "testkit/simulator/timeline.h"
#include "testkit/simulator/verdict.h"

namespace harbor::simulate {

// What one client request saw and did.
struct Observation {
  std::map<Bytes, std::optional<Cell>> seen;
  bool saw_all = false;  // `seen` has every key that exists.
  LogTime time;          // The time by which its keys expired.
  Bytes receipt;         // If it wrote: a key that only this request ever sets.
  Cell written;
};

bool IsReceipt(BytesView key);

// All that has been said about one log in one cluster. Clusters that mirror each other share a
// Timeline, which is how each is held to being a prefix of the others.
class Ledger {
 public:
  // What was already certain when a request began.
  struct Start {
    Position floor = 0;
    size_t expiries_seen = 0;
    size_t branch = 0;
  };

  Ledger(Verdict& verdict, std::string name, Filter filter, std::shared_ptr<Timeline> timeline)
      : verdict_(verdict),
        name_(std::move(name)),
        filter_(std::move(filter)),
        timeline_(std::move(timeline)) {}

  const std::string& name() const { return name_; }
  const std::shared_ptr<Timeline>& timeline() const { return timeline_; }
  // The highest position that a reply or a watermark has promised.
  Position floor() const { return floor_; }
  // How many clients' writes the log is known to hold.
  size_t Writes() const;
  // The highest position that any reply has covered.
  Position shown() const { return shown_; }
  Start Begin() const { return {floor_, expired_.size(), branch_}; }

  // Entries that an engine applied or a reader was given.
  void SawRun(const Run& run);
  void Promise(Position position) { floor_ = std::max(floor_, position); }
  // A request succeeded, saying that the log was at `position` after it.
  void Answered(Start start, Position position, Observation observation);
  // A write failed with an error that means "nothing was done".
  void Refused(const Bytes& receipt) { refused_.push_back(receipt); }
  // Checks what can be checked only in hindsight.
  void Audit() const;

  // For a site with no peer, more than m of whose disks go back. etcd marks no heartbeat, so the
  // last ones may be lost without a trace, unless a reply has covered them. Nothing else may.
  void DoubtLastHeartbeats();
  // An operator has consented, so positions may fall until the next Fork or Follow.
  void AllowGoingBack() { going_back_ = true; }
  // The command was refused before it changed anything, so all promises hold again.
  void ForbidGoingBack() { going_back_ = false; }
  // From `epoch` on this copy has a timeline of its own, which starts with all that it has shown
  // or promised, or else with what it `kept`.
  void Fork(Epoch epoch, std::optional<Position> kept);
  // From `epoch` on this copy has dropped what `timeline` lacks, and follows it.
  void Follow(Epoch epoch, std::shared_ptr<Timeline> timeline);
  // This copy is a prefix of one that has just forked, and goes with it.
  void Accompany(const Ledger& source);
  // Whether an owner is from before the last Fork or Follow.
  bool Superseded(Epoch epoch) const { return epoch < first_epoch_; }

 private:
  void ResolveHeartbeats(Position position, const Entry& entry);
  void SawEntry(Position position, const Entry& entry);
  void CheckWrite(const Timeline& timeline, Start start, Position position,
                  const Observation& write);
  void CheckRead(const Timeline& timeline, Start start, Position position, const Observation& read);
  // Returns a key that was not seen as it stood at `position`.
  std::optional<Bytes> FindMismatch(const Timeline& timeline, Position position,
                                    const Observation& observation) const;

  Verdict& verdict_;
  std::string name_;
  Filter filter_;
  std::shared_ptr<Timeline> timeline_;
  Position floor_ = 0;
  Position shown_ = 0;
  Position highest_seen_ = 0;
  bool going_back_ = false;
  size_t branch_ = 0;
  Epoch first_epoch_{};
  std::deque<Bytes> doubted_;  // They follow the timeline, if the log has kept them.
  std::vector<Bytes> refused_;
  std::vector<WallMs> expired_;  // Rising: times at which a reply showed keys to have expired.
};

}  // namespace harbor::simulate
