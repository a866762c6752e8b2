#include "log/owner/directory_catalog.h"

#include "cluster/members/placement/landing_streams.h"
#include "log/takeover/witnesses.h"

namespace harbor {

std::vector<Extent> DirectoryCatalog::open() const {
  const DirectoryState& state = directory_.state();
  std::vector<Extent> extents = directory_.ExtentsToCheck();
  for (const std::optional<Extent>& recorded : {state.open, state.spare}) {
    if (!recorded) continue;
    const bool is_in_use = writer_ != nullptr && writer_->open().id == recorded->id;
    extents.push_back(is_in_use ? writer_->OpenToCheck() : *recorded);
  }
  std::ranges::move(context_.unfinished.List(), std::back_inserter(extents));
  return extents;
}

Task<> DirectoryCatalog::CatchUpExtras() {
  if (writer_ != nullptr) co_await writer_->CatchUpExtras();
}

void DirectoryCatalog::Abandon(const CopyId& extent) {
  if (directory_.extents().back().id == extent) directory_.Abandon();
  if (writer_ != nullptr) writer_->Abandon(extent);
  context_.unfinished.Abandon(extent);
}

Task<> DirectoryCatalog::Replace(CopyId extent, size_t index, Holder holder, Draft draft) {
  const Edit::ReplaceHolder replace{extent, static_cast<uint32_t>(index), holder};
  co_await directory_.Commit({.replace_holder = replace}, {std::move(draft)}).Get();
}

Task<> DirectoryCatalog::Narrow(CopyId extent, BlockSet kept) {
  co_await directory_.Commit({.narrow = Edit::Narrow{extent, kept.to_ullong()}}).Get();
}

Task<> DirectoryCatalog::RecordScrub(WallMs through_ms) {
  // It would leave a torn stripe at the directory's end, for no urgent reason.
  if (!writable() || context_.LacksNodes()) co_return;
  co_await directory_.Commit({.scrubbed_through_ms = through_ms}).Get();
}

std::vector<CopyId> DirectoryCatalog::noted_damage() const {
  return directory_.state().damaged.value_or(std::vector<CopyId>{});
}

Task<> DirectoryCatalog::RecordDamage(std::vector<CopyId> extents) {
  if (!writable() || context_.LacksNodes()) co_return;
  co_await directory_.Commit({.damaged = std::move(extents)}).Get();
}

Task<bool> DirectoryCatalog::Vet(NodeId node, const CopyList& list) {
  return VetCopies(context_, directory_.state(), node, list);
}

void DirectoryCatalog::ExpectTrimThrough(Position position) {
  trim_expected_ = position;
  fading_.reset();
}

bool DirectoryCatalog::Fading(const CopyId& extent) const {
  const DirectoryState& state = directory_.state();
  const bool may_be_kept = state.settings.KeptHistory().keep_ms > 0 || !state.past.pins.empty();
  return (!may_be_kept || IsLandingStream(context_.claim.log())) && IsToBeTrimmed(extent);
}

bool DirectoryCatalog::IsToBeTrimmed(const CopyId& extent) const {
  if (!fading_) fading_ = FindFading();
  return fading_->contains(extent);
}

std::set<CopyId> DirectoryCatalog::FindFading() const {
  const DirectoryState& state = directory_.state();
  // A deposed log trims nothing, and its export or its going back may need any extent.
  if (state.settings.IsFrozen() && !IsLandingStream(context_.claim.log())) return {};
  std::set<CopyId> fading;
  for (const Segment& segment : state.segments) {
    if (segment.last > trim_expected_) break;
    fading.insert(segment.extent);
  }
  for (size_t i = 0; i + 1 < state.checkpoints.size(); ++i) {
    if (state.checkpoints[i + 1].low > trim_expected_) break;
    for (const auto& [name, file] : state.checkpoints[i].differences) {
      if (!file || state.files.contains(name)) continue;
      fading.insert(file->extents.begin(), file->extents.end());
    }
  }
  return fading;
}

}  // namespace harbor
