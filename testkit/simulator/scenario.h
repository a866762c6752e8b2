#pragma once

#include "testkit/simulator/batches.h"
#include "testkit/simulator/settle.h"

namespace harbor::simulate {

// A deployment for a directed test, with short ways to say the usual things about log 0.
class Scenario : public Deployment {
 public:
  using Message = sim::Fabric::Message;
  using Fate = sim::Fabric::Fate;
  using Request = Clients::Request;
  static constexpr LogId kLog{0};

  explicit Scenario(Plan plan = MakePlan(), uint64_t seed = 1);

  Site& primary() { return site("primary"); }
  Site& dr() { return site("dr"); }

  // These wait until the log is served.
  Node& Owner(Site& site);
  LogStatus Status(Site& site);
  // Writes to the primary, and lets the extra holders of its open extent have none of it. Yields
  // the other k+m holders, and the position of the last write.
  std::pair<std::vector<Node*>, Position> WriteWithoutExtras(size_t count);
  // The holders of the open extent. Every one must be up.
  std::vector<Node*> Holders(Site& site);

  // These try until they succeed, and yield the log's position.
  Position Write(size_t count = 1) { return Write(primary(), count); }
  Position Write(Site& site, size_t count = 1);
  Position ReadAll(Site& site) { return AwaitAnswer(*this, site, kLog, Request::kReadAll); }
  // Sends a request, and goes on without its answer.
  Future<Position> Begin(Site& site, Node& node, Request request);
  Result<Position> TryOnce(Site& site, Request request);

  std::optional<Position> Watermark(const std::string& peer = "dr");
  void AwaitWatermark(Position position, const std::string& peer = "dr");
  void Checkpoint(Site& site);
  // Ends the intercept and all cuts, starts what is stopped, and demands that everything settles.
  void Finish() { Finish(primary()); }
  void Finish(Site& writer);

 private:
  Scope scope_;
};

// Whether a message asks a holder to store a block of entries.
bool AppendsEntries(const sim::Fabric::Message& message);
// Whether a message is a request from one site to another.
bool CrossesLink(const sim::Fabric::Message& message);

// One site, with no heartbeats, so that only the test moves its log.
Plan QuietSite(Code code, size_t nodes);
// Its primaries commit every batch as they do a large one: in a stripe of the log's own.
Plan InOwnStripes(Plan plan);

}  // namespace harbor::simulate
