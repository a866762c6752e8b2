#pragma once

#include <map>

#include "cluster/etcd/etcd_gateway.h"
#include "cluster/members/records/meta_store.h"

namespace harbor {

// Follows one prefix with a watch stream, from member to member, and keeps each changed key's
// latest record.
class EtcdFeed {
 public:
  using Revision = MetaStore::Revision;

  // It asks etcd now and then whether its stream has stalled, and `rest` makes that rarer.
  EtcdFeed(EtcdGateway& gateway, std::string prefix, Revision since, Duration rest = {});

  // Whether it has, or will have, all changes after `since`.
  bool Covers(Revision since) const { return since >= start_ && !Abandoned(); }

  // Waits some seconds for changes after `since`. Yields nothing if the feed has ended because it
  // may have missed some. Throws if no member serves the watch.
  Task<std::optional<MetaStore::Changes>> ChangesAfter(Revision since);
  // Makes ChangesAfter yield nothing from now on.
  void End();
  // The one that it last listened to.
  size_t member() const { return member_; }
  bool ended() const { return ended_; }
  // For a caller that does not use ChangesAfter, so that the feed is not abandoned.
  void NoteUse() { last_asked_ = Now(); }

  // Whether all that it knows after `since` is from its present stream, and so from `member()`.
  bool HasOneStreamSince(Revision since) const {
    return since >= stream_start_ && !ended_ && !problem_;
  }
  Revision through() const { return through_; }
  // The records whose latest change is after `since`, and no later than `through`.
  MetaStore::Changes Between(Revision since, Revision through) const;
  Signal& changed() { return changed_; }

 private:
  // Whether nobody has asked for long. The feed then ends, to spare etcd.
  bool Abandoned() const;
  Task<> Follow();
  // Returns when changes may have been missed, or the feed is abandoned.
  Task<> Stream(size_t member);
  // Throws once the stream has stayed behind etcd for long. A member whose disk hangs never learns
  // that it has lost its leader, and goes on reporting progress at its old revision.
  Task<> FailIfLeftBehind();

  EtcdGateway& gateway_;
  const std::string prefix_;
  const Revision start_;
  const Duration rest_;
  Revision through_;
  Revision stream_start_ = through_;
  Revision last_change_ = 0;
  size_t member_ = 0;
  std::map<std::string, MetaStore::Record> records_;
  Instant last_heard_ = Now();
  Instant last_asked_ = Now();
  std::optional<Error> problem_;  // Why there is no stream now.
  bool ended_ = false;
  Signal changed_;
  Scope scope_;
};

}  // namespace harbor
