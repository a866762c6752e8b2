#include "testkit/simulator/watched_engines.h"

#include "log/directory/fixed_files.h"
#include "testkit/simulator/upgrades.h"
#include "testkit/simulator/watched_files.h"
#include "testkit/world/sim_loop.h"

namespace harbor::simulate {
namespace {

// Adopting it applies its runs, so the ledger checks them as it does a replay.
struct KeptRuns final : WarmBuffer {
  Task<bool> Apply(std::vector<std::shared_ptr<const Run>> more) override {
    runs.insert(runs.end(), more.begin(), more.end());
    co_return true;
  }

  std::vector<std::shared_ptr<const Run>> runs;
};

class WatchedEngine final : public Engine {
 public:
  WatchedEngine(std::unique_ptr<FileStore> files, std::unique_ptr<Engine> engine,
                const DirectoryFiles& stored, Site& site, const Node& node, Verdict& verdict)
      : files_(std::move(files)),
        engine_(std::move(engine)),
        epoch_(stored.claim().epoch()),
        unsure_(stored.unsure()),
        site_(site),
        node_(node),
        ledger_(site.ledger(stored.claim().log())),
        verdict_(verdict) {}

  Task<> Apply(std::vector<std::shared_ptr<const Run>> runs) override {
    if (site_.engines_fail) Fail(Fault::kUnavailable, "a table is lost");
    for (const Instant began = Now(); Now() < began + site_.time_to_apply;) {
      co_await Sleep(100ms);
    }
    Position before = applied().position;
    for (auto& run : runs) {
      verdict_.Require(run->first == before + 1, "{}: entry {} is applied after {}", ledger_.name(),
                       run->first, before);
      CheckLevels(verdict_, node_, *run);
      unreported_.push_back(run);
      ReportSureRuns();
      before = run->last;
      if (!site_.tamper) continue;
      Run changed = *run;
      site_.tamper(changed);
      run = std::make_shared<const Run>(std::move(changed));
    }
    co_await engine_->Apply(std::move(runs));
  }

  Task<> Adopt(std::unique_ptr<WarmBuffer> buffer) override {
    const Position before = applied().position;
    co_await Apply(std::move(dynamic_cast<KeptRuns&>(*buffer).runs));
    site_.entries_adopted += applied().position - before;
  }

  bool HasRoomForLargeRun() const override { return site_.engines_have_room; }
  bool NodeIsCrowded() const override { return site_.nodes_are_crowded; }
  Task<> Load(Rows rows, Applied at) override {
    CheckLevels(verdict_, node_, rows);
    if (site_.tamper_with_seed) site_.tamper_with_seed(rows);
    return engine_->Load(std::move(rows), at);
  }
  Applied applied() const override {
    ReportSureRuns();  // The last may have become sure, with no other behind it.
    return engine_->applied();
  }
  Applied flushed() const override { return engine_->flushed(); }
  Task<> Settle() override {
    if (site_.time_to_settle > 0s) co_await Sleep(site_.time_to_settle);
    co_await engine_->Settle();
  }
  Task<> Flush() override { return engine_->Flush(); }
  std::shared_ptr<const Snapshot> TakeSnapshot() override { return engine_->TakeSnapshot(); }

 private:
  // An entry that is withheld may yet be lost. Readers report what they get, withheld or not.
  void ReportSureRuns() const {
    if (unreported_.empty() || ledger_.Superseded(epoch_)) return;
    const Position sure = unsure_.SureThrough(unreported_.back()->last);
    for (; !unreported_.empty() && unreported_.front()->first <= sure; unreported_.pop_front()) {
      ledger_.SawRun(*unreported_.front());
    }
  }

  std::unique_ptr<FileStore> files_;
  std::unique_ptr<Engine> engine_;
  Epoch epoch_;
  const UnsureKeys& unsure_;
  mutable std::deque<std::shared_ptr<const Run>> unreported_;
  Site& site_;
  const Node& node_;
  Ledger& ledger_;
  Verdict& verdict_;
};

MemoryEngineOptions EngineOptions(Deployment& deployment) {
  MemoryEngineOptions options = deployment.plan().engine;
  if (deployment.plan().cold_share == 0) return options;
  options.misses = [&deployment](BytesView) {
    return deployment.rng().Chance(deployment.plan().cold_share);
  };
  options.wait = [&deployment] {
    const Duration time = deployment.rng().Between(0us, deployment.plan().longest_cold_read);
    sim::SimLoop::Current().Block(time);
  };
  return options;
}

class Factory final : public EngineFactory {
 public:
  Factory(Site& site, const Node& node, Deployment& deployment)
      : site_(site), node_(node), deployment_(deployment), engines_(EngineOptions(deployment)) {}

  Task<std::unique_ptr<Engine>> Open(FileStore& files) override {
    // The Historian checks what past reads give.
    if (dynamic_cast<FixedFiles*>(&files) != nullptr) co_return co_await engines_.Open(files);
    auto& stored = dynamic_cast<DirectoryFiles&>(files);
    auto watched = WatchedFiles(stored, site_, deployment_);
    auto engine = co_await engines_.Open(*watched);
    co_return std::make_unique<WatchedEngine>(std::move(watched), std::move(engine), stored, site_,
                                              node_, deployment_.verdict());
  }

  std::unique_ptr<WarmBuffer> NewWarmBuffer() override { return std::make_unique<KeptRuns>(); }

 private:
  Site& site_;
  const Node& node_;
  Deployment& deployment_;
  MemoryEngineFactory engines_;
};

}  // namespace

std::unique_ptr<EngineFactory> WatchedEngines(Site& site, const Node& node,
                                              Deployment& deployment) {
  return std::make_unique<Factory>(site, node, deployment);
}

}  // namespace harbor::simulate
