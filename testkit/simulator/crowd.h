#pragma once

#include <list>
#include <set>

#include "cli/operate/export.h"
#include "testkit/simulator/command.h"

namespace harbor::simulate {

// Several operators who know nothing of each other: their verbs overlap, are suspended for any
// time, and are killed and followed by others. No ledger can follow the histories that result, so
// this judges by what is left in the end, with writers on every cluster that takes writes.
class Crowd {
 public:
  using Verb = Command::Verb;

  // Returns once every cluster holds some first writes.
  explicit Crowd(Deployment& deployment);

  Verb Promote(Site& site, bool force, bool consistent = false, bool unfenced = false);
  Verb Switchover(Site& from, Site& to);
  Verb Rejoin(Site& site, Site& primary, bool reseed);

  // From now on a standby may promote itself.
  void AllowPromotions() { promoted_ = true; }

  // Returns once the command has ended or is suspended.
  Command& Begin(Verb verb, size_t steps_before_suspension);
  Result<> Run(Verb verb) { return Resume(Begin(std::move(verb), 0)); }
  Result<> Resume(Command& command);
  void Kill(Command& command);

  // The primary of the latest reign, if any cluster is one.
  Site* Leader();
  bool HasTriedUnfenced(const Site& site) const { return unfenced_.contains(site.name()); }

  // Random verbs on random clusters, beside cuts, restarts, trims and faults of etcd.
  void Bustle();

  // Lets every command end, and makes one cluster the primary of all. Then requires that it has the
  // first writes, and every acknowledged one that no promotion gave cause to export.
  void Finish();

 private:
  class Exporter;

  // Lets a site go back.
  struct Excuse {
    std::vector<std::weak_ptr<Done>> unfinished;  // Commands. Each lives while it runs.
    bool went_back = false;
  };

  Task<> Excused(Site& site, Task<> command);
  void EndExcuseIfDue(Site& site);
  Task<> KeepEndingExcuses();
  bool HasCaughtUp(Site& site);
  Task<> Write(Site& site, LogId log);
  std::set<Bytes> KeysOf(Site& site);
  Export& NewExport();
  Verb DrawVerb();
  void Disturb(Site& site);
  void AwaitStandstill(const Command& command);
  void PromoteAnyway(Site& site);
  bool Mend();

  Deployment& deployment_;
  std::set<Bytes> first_;
  std::set<Bytes> acknowledged_;
  std::set<Bytes> exported_;
  bool promoted_ = false;
  std::set<std::string> unfenced_;
  uint64_t writes_ = 0;
  std::vector<std::unique_ptr<Export>> exports_;
  std::map<std::string, Excuse> excuses_;  // By site.
  std::list<Command> commands_;
  Scope writers_;
  Scope watcher_;
};

}  // namespace harbor::simulate
