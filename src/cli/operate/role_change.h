#pragma once

// The one way in which a command changes a cluster's role, or takes its logs back.
//
// Commands may run at once, be suspended for any time, or die. So none ever waits for another:
// each step signs a record in etcd, and commits only while that record and the cluster's standing
// are as its command last saw them. The later command wins, and the earlier one is refused.

#include "cli/operate/one_moment.h"
#include "cluster/members/records/role_transition.h"

namespace harbor {

// Throws kRefused if a cluster's role, reign or etcd are no longer those of `checked`.
void RequireSameStanding(const Settings& checked, const Settings& now);

class RoleChange {
 public:
  // May run more than once, and may throw.
  using Step = std::function<void(Settings&)>;

  // Relies on the site's view as it is now, so whatever is checked must be read afterwards.
  explicit RoleChange(Site& site);

  Site& site() { return site_; }
  // These are as of the last Commit or Check. The site's own view may be of a later command.
  const Settings& settings() const { return known_.settings; }
  // Where each log is to end, for the role's cut. It is of another time if `recover` has lost it.
  const Moment& moment() const { return known_.record.note.moment; }
  // Whether a step was sent, and may have committed or still may.
  bool in_doubt() const { return !sent_.empty(); }

  // The cluster may yield to this reign, or join it, by itself.
  void Expect(Reign reign) { expected_ = reign; }
  // All throw kRefused if the cluster has been changed, and wait out short outages of etcd.
  // A step makes a new version of the settings: a log that has bound it obeys no earlier command.
  // `also` changes other settings than the role, in the same step.
  Task<> Commit(RoleEvent event, Step also = {});
  Task<> CommitCut(Moment moment);
  // A step that leaves the role alone, and still stops every earlier command.
  Task<> Sign(Step step);
  Task<> Check();

 private:
  // The moment has a position for each log, so it is kept out of the settings, which each log
  // stores.
  struct Note {
    // Releases up to 0.3.0 kept these parts of the role here. They are only read.
    bool going_back = false;
    std::string heir;
    Reign heirs_reign;
    Reign paused;
    Moment moment;
    HARBOR_FIELDS(going_back, heir, heirs_reign, paused, moment);
  };
  // It begins as a ChangeSignature.
  struct Record {
    uint64_t signature = 0;  // Random, for each step.
    uint32_t generation = 0;
    Note note;
    HARBOR_FIELDS(signature, generation, note);
  };
  struct State {
    Settings settings;
    Record record;
  };

  static State StateOf(Settings settings, BytesView record);
  Task<MetaStore::Outcome> Exchange(MetaStore::Transaction transaction);
  void Accept(const MetaStore::Outcome& read);
  State After(const Step& step, const Moment& moment) const;
  Task<> Write(Step step, Moment moment);

  Site& site_;
  State known_;
  std::vector<State> sent_;
  std::optional<Reign> expected_;
};

}  // namespace harbor
