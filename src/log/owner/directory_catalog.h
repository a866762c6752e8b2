#pragma once

#include <set>

#include "log/commit/log_writer.h"
#include "storage/repair/catalog.h"

namespace harbor {

// Shows a log's directory to repair.
class DirectoryCatalog final : public Catalog {
 public:
  DirectoryCatalog(LogContext& context, Directory& directory, LogWriter* writer)
      : context_(context), directory_(directory), writer_(writer) {}

  CopyIds& ids() override { return context_.ids; }
  const ExtentTable& sealed() const override { return directory_.state().extents; }
  std::vector<Extent> open() const override;
  Task<> CatchUpExtras() override;
  void Abandon(const CopyId& extent) override;
  bool Fading(const CopyId& extent) const override;
  Task<> Replace(CopyId extent, size_t index, Holder holder, Draft draft) override;
  Task<> Narrow(CopyId extent, BlockSet kept) override;
  WallMs scrubbed_through() const override { return directory_.state().scrubbed_through_ms; }
  Task<> RecordScrub(WallMs through_ms) override;
  std::vector<CopyId> noted_damage() const override;
  Task<> RecordDamage(std::vector<CopyId> extents) override;
  bool writable() const override { return context_.writable() && !context_.closed(); }
  Task<bool> Vet(NodeId node, const CopyList& list) override;

  // Notes which extents will be gone once the log is trimmed through `position`.
  void ExpectTrimThrough(Position position);
  // Whether that trim takes the extent from the log, if only to give it to history or a pin.
  bool IsToBeTrimmed(const CopyId& extent) const;

 private:
  std::set<CopyId> FindFading() const;

  LogContext& context_;
  Directory& directory_;
  LogWriter* const writer_;  // Null if the log is read-only.
  Position trim_expected_ = 0;
  mutable std::optional<std::set<CopyId>> fading_;  // Found only when repair asks.
};

}  // namespace harbor
