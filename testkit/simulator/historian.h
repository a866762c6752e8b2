#pragma once

#include "cli/operate/past_key.h"
#include "testkit/simulator/deployment.h"

namespace harbor::simulate {

// Reads keys as they were, as `harbor history get` does, and holds the answers to the ledgers.
class Historian {
 public:
  explicit Historian(Deployment& deployment) : deployment_(deployment) {}

  // Gives some sites a short history, and reads at random from now on, whatever goes on. Any of
  // these reads may fail.
  void Start();
  // For sites that have settled: reads must succeed, as far back as each says that it reaches.
  void Audit();

 private:
  Task<> Run();
  // At a time between the site's reach and the log's end.
  Task<> ReadOnce(Site& site, LogId log);

  Deployment& deployment_;
  Scope scope_;
};

}  // namespace harbor::simulate
