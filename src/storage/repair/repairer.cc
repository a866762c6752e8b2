#include "storage/repair/repairer.h"

#include "storage/repair/balancer.h"
#include "storage/repair/damage_notes.h"
#include "storage/repair/narrower.h"
#include "storage/repair/rebuilder.h"
#include "storage/repair/scrub_round.h"
#include "storage/repair/surveyor.h"
#include "storage/repair/worker.h"

namespace harbor {
namespace {

class OneLog final : public LogRepair {
 public:
  OneLog(Cluster& cluster, Catalog& catalog, LoadGauge& gauge, Pacer& pacer, Listings& listings,
         const RepairOptions& options)
      : gauge_(gauge),
        ledger_(cluster, catalog, options.delay),
        collector_(cluster, catalog),
        surveyor_(cluster, catalog, ledger_, collector_, listings),
        narrower_(cluster, catalog, ledger_),
        rebuilder_(cluster, catalog, ledger_, collector_, pacer),
        scrubber_(cluster, catalog, ledger_),
        scrub_round_(cluster, catalog, ledger_, scrubber_, options.scrub_period),
        damage_notes_(catalog, ledger_, scrubber_),
        balancer_(cluster, catalog, ledger_, surveyor_, options.delay / 10) {
    gauge_.Add(ledger_);
  }
  ~OneLog() override { gauge_.Remove(ledger_); }

  StripeHealth health() const override { return ledger_.health(); }
  std::vector<CopyId> LostExtents() const override { return ledger_.LostExtents(); }
  std::vector<CopyId> SuspectExtents() const override { return ledger_.SuspectExtents(); }
  std::vector<CopyId> UnreadableExtents() const override { return ledger_.UnreadableExtents(); }
  Signal& endangered() override { return ledger_.endangered(); }

  void ReportDamage(const CopyId& extent, const Holder& holder) override {
    const size_t known = ledger_.DamagedCopies(extent);
    if (!ledger_.NoteDamage(extent, holder, Ledger::Harm::kCorrupt)) return;
    surveyor_.Doubt(holder.node);
    if (ledger_.DamagedCopies(extent) > known) damage_notes_.ShowToHolder(extent, holder);
  }

  void Release(std::vector<Holder> holders) override {
    for (const Holder& holder : holders) {
      collector_.Discard(holder.node, holder.copy);
    }
  }

  void DeleteReleased() override { collector_.StartFlush(); }

  Task<> CollectGarbage() override {
    co_await surveyor_.SurveyAll();
    co_await collector_.Flush();
    co_await ledger_.Review();
  }

  Task<bool> Check(Extent extent) override {
    Scrubber::Findings findings;
    const auto unchecked = co_await scrubber_.Check(extent, extent.holders, findings);
    const bool all_answered = unchecked.empty();
    co_return all_answered;
  }

  Task<ScrubReport> Scrub() override { return scrubber_.ScrubNow(); }

 private:
  LoadGauge& gauge_;
  Ledger ledger_;
  Collector collector_;
  Surveyor surveyor_;
  Narrower narrower_;
  Rebuilder rebuilder_;
  Scrubber scrubber_;
  ScrubRound scrub_round_;
  DamageNotes damage_notes_;
  Balancer balancer_;
};

class NodeRepairer final : public Repairer {
 public:
  NodeRepairer(Cluster& cluster, RpcServer& server, BlockStore& store,
               std::function<Duration()> lag, const RepairOptions& options, VerdictHook on_verdict)
      : cluster_(cluster),
        store_(store),
        options_(options),
        gauge_(store, std::move(lag)),
        pacer_(cluster, gauge_, options),
        worker_(cluster, server, store, gauge_, std::move(on_verdict)) {}

  std::unique_ptr<LogRepair> Adopt(Catalog& catalog) override {
    return std::make_unique<OneLog>(cluster_, catalog, gauge_, pacer_, listings_, options_);
  }

  RepairCounters counters() const override {
    return {store_.usage().bytes_read_for_repair, worker_.bytes_rebuilt()};
  }

 private:
  Cluster& cluster_;
  BlockStore& store_;
  RepairOptions options_;
  LoadGauge gauge_;
  Pacer pacer_;
  Listings listings_{cluster_};
  RepairWorker worker_;
};

}  // namespace

std::unique_ptr<Repairer> Repairer::Create(Cluster& cluster, RpcServer& server, BlockStore& store,
                                           std::function<Duration()> lag, RepairOptions options) {
  return CreateRepairer(cluster, server, store, std::move(lag), options, {});
}

std::unique_ptr<Repairer> CreateRepairer(Cluster& cluster, RpcServer& server, BlockStore& store,
                                         std::function<Duration()> lag, RepairOptions options,
                                         VerdictHook on_verdict) {
  return std::make_unique<NodeRepairer>(cluster, server, store, std::move(lag), options,
                                        std::move(on_verdict));
}

}  // namespace harbor
