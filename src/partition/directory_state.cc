#include "partition/directory_state.h"

#include <set>

namespace harbor {
namespace {

// What an edit has let go of.
struct Loose {
  std::vector<CopyId> extents;  // Perhaps still in a file or a checkpoint.
  std::vector<Holder> copies;

  void Add(const StoredFile& file) {
    extents.insert(extents.end(), file.extents.begin(), file.extents.end());
  }
  void Add(const Checkpoint& checkpoint) {
    for (const auto& [name, file] : checkpoint.files) {
      Add(file);
    }
  }
  void Add(const std::vector<Holder>& holders) {
    copies.insert(copies.end(), holders.begin(), holders.end());
  }
};

void ApplyRoll(DirectoryState& state, const Edit::Roll& roll, Loose& loose) {
  if (roll.sealed) {
    state.extents[roll.sealed->id] = *roll.sealed;
    if (roll.segment.empty()) {
      loose.extents.push_back(roll.sealed->id);
    } else {
      HARBOR_CHECK(roll.segment.first == state.SealedEnd().position + 1);
      state.segments.push_back(roll.segment);
    }
  }
  if (state.spare && state.spare->id != roll.open.id) loose.Add(state.spare->holders);
  state.open = roll.open;
  state.spare = roll.spare;
}

void ApplyWrite(DirectoryState& state, const Edit::WriteFile& write, Loose& loose) {
  StoredFile& file = state.files[write.name];
  if (!write.append) loose.Add(std::exchange(file, {}));
  file.small += write.small;
  file.size += write.small.size();
  for (const Extent& extent : write.extents) {
    state.extents[extent.id] = extent;
    file.extents.push_back(extent.id);
    file.size += extent.payload_bytes;
  }
}

void ApplyMove(DirectoryState& state, const Edit::MoveFile& move, Loose& loose) {
  auto found = state.files.extract(move.from);
  if (found.empty()) return;
  if (move.to) std::swap(state.files[*move.to], found.mapped());
  loose.Add(found.mapped());
}

void ApplyReplace(DirectoryState& state, const Edit::ReplaceHolder& replace, Loose& loose) {
  Holder unused = replace.holder;
  const auto found = state.extents.find(replace.extent);
  if (found != state.extents.end()) std::swap(found->second.holders.at(replace.index), unused);
  loose.copies.push_back(unused);
}

void ApplyCheckpoint(DirectoryState& state, Checkpoint checkpoint, Loose& loose) {
  if (state.checkpoints.size() == DirectoryState::kMaxCheckpoints) {
    loose.Add(state.checkpoints.back());
    state.checkpoints.pop_back();
  }
  checkpoint.files = state.files;
  state.checkpoints.push_back(std::move(checkpoint));
}

void ApplyTrim(DirectoryState& state, const Edit::Trim& trim, Loose& loose) {
  if (trim.settings_version != state.settings.version || state.rewind_to) return;
  HARBOR_CHECK(trim.checkpoints < state.checkpoints.size());
  for (uint32_t i = 0; i < trim.checkpoints; ++i) {
    loose.Add(state.checkpoints.front());
    state.checkpoints.pop_front();
  }
  HARBOR_CHECK(trim.through <= state.checkpoints.front().low);
  while (!state.segments.empty() && state.segments.front().last <= trim.through) {
    const Segment& segment = state.segments.front();
    state.trimmed = {segment.last, segment.last_time_ms};
    loose.extents.push_back(segment.extent);
    state.segments.pop_front();
  }
  state.history.ForgetBefore(state.trimmed.position);
}

}  // namespace

std::vector<Holder> DirectoryState::Apply(const Edit& edit) {
  Loose loose;
  if (edit.settings) settings = *edit.settings;
  if (edit.term) history.Add(*edit.term);
  if (edit.roll) ApplyRoll(*this, *edit.roll, loose);
  if (edit.write_file) ApplyWrite(*this, *edit.write_file, loose);
  if (edit.move_file) ApplyMove(*this, *edit.move_file, loose);
  if (edit.replace_holder) ApplyReplace(*this, *edit.replace_holder, loose);
  if (edit.origin) origin = *edit.origin;
  if (edit.start_after) {
    HARBOR_CHECK(SealedEnd().position == 0);
    trimmed = *edit.start_after;
    for (const Checkpoint& checkpoint : std::exchange(checkpoints, {})) {
      loose.Add(checkpoint);
    }
  }
  if (edit.seed) seed = *edit.seed;
  if (edit.checkpoint) ApplyCheckpoint(*this, *edit.checkpoint, loose);
  if (edit.trim) ApplyTrim(*this, *edit.trim, loose);
  if (edit.rewind_to) rewind_to = edit.rewind_to;
  loose.Add(DropUnused(loose.extents));
  return std::move(loose.copies);
}

std::vector<Holder> DirectoryState::DropUnused(std::span<const CopyId> candidates) {
  std::set<CopyId> unused(candidates.begin(), candidates.end());
  if (unused.empty()) return {};
  const auto keep = [&unused](const StoredFiles& held) {
    for (const auto& [name, file] : held) {
      for (const CopyId& id : file.extents) {
        unused.erase(id);
      }
    }
  };
  keep(files);
  for (const Checkpoint& checkpoint : checkpoints) {
    keep(checkpoint.files);
  }
  Loose loose;
  for (const CopyId& id : unused) {
    if (auto extent = extents.extract(id)) loose.Add(extent.mapped().holders);
  }
  return std::move(loose.copies);
}

Applied DirectoryState::SealedEnd() const {
  if (segments.empty()) return trimmed;
  return {segments.back().last, segments.back().last_time_ms};
}

}  // namespace harbor
