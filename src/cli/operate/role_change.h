#pragma once

// The one way in which a command changes a cluster's role, or takes its logs back.
//
// Commands may run at once, be suspended for any time, or die. So none ever waits for another:
// each step signs a record in etcd, and commits only while that record and the cluster's standing
// are as its command last saw them. The later command wins, and the earlier one is refused.

#include "cli/operate/one_moment.h"

namespace harbor {

// What a deposed cluster is in the middle of. It outlives the command that began it.
struct Unfinished {
  bool going_back = false;  // Any of its logs may have been told to drop entries.
  std::string heir;         // Its writes were paused, for a switchover to this cluster.
  Reign heirs_reign;        // The reign that the heir may have begun.
  Reign paused;             // The reign that it followed then.
  Moment moment;            // To which a consistent promotion is going back.
  HARBOR_FIELDS(going_back, heir, heirs_reign, paused, moment);
};

// Throws kRefused if a cluster's role, reign or etcd are no longer those of `checked`.
void RequireSameStanding(const Settings& checked, const Settings& now);

class RoleChange {
 public:
  // May run more than once, and may throw.
  using Step = std::function<void(Settings&, Unfinished&)>;

  // Relies on the site's view as it is now, so whatever is checked must be read afterwards.
  explicit RoleChange(Site& site);

  Site& site() { return site_; }
  // These are as of the last Commit or Check. The site's own view may be of a later command.
  const Settings& settings() const { return known_.settings; }
  const Unfinished& unfinished() const { return known_.record.unfinished; }
  // Whether a step was sent, and may have committed or still may.
  bool in_doubt() const { return !sent_.empty(); }

  // The cluster may yield to this reign, or join it, by itself.
  void Expect(Reign reign) { expected_ = reign; }
  // Both throw kRefused if the cluster has been changed, and wait out short outages of etcd.
  // A step makes a new version of the settings: a log that has bound it obeys no earlier command.
  Task<> Commit(Step step);
  Task<> Check();

 private:
  struct Record {
    uint64_t signature = 0;  // Random, for each step.
    uint32_t generation = 0;
    Unfinished unfinished;
    HARBOR_FIELDS(signature, generation, unfinished);
  };
  struct State {
    Settings settings;
    Record record;
  };

  static Record RecordIn(BytesView stored, const Settings& settings);
  Task<MetaStore::Outcome> Exchange(MetaStore::Transaction transaction);
  void Accept(const MetaStore::Outcome& read);
  State After(const Step& step) const;

  Site& site_;
  State known_;
  std::vector<State> sent_;
  std::optional<Reign> expected_;
};

}  // namespace harbor
