#include "log/format/table_uses.h"

namespace harbor {

void Use(DirectoryState& state, const StoredFile& file) {
  if (!file.extents.empty()) ++state.table_uses[file.extents.front()];
}

void Use(DirectoryState& state, const StoredFiles& files) {
  for (const auto& [name, file] : files) {
    Use(state, file);
  }
}

void Use(DirectoryState& state, const FileDifferences& differences) {
  for (const auto& [name, file] : differences) {
    if (file) Use(state, *file);
  }
}

void LetGo(DirectoryState& state, const std::optional<StoredFile>& file, Loose& loose) {
  if (!file || file->extents.empty() || --state.table_uses.at(file->extents.front()) > 0) return;
  state.table_uses.erase(file->extents.front());
  if (state.IsBorrowed(*file)) return;
  for (const CopyId& id : file->extents) {
    Add(loose, state.extents.Take(id).holders);
  }
}

void LetGo(DirectoryState& state, const FileDifferences& differences, Loose& loose) {
  for (const auto& [name, file] : differences) {
    LetGo(state, file, loose);
  }
}

}  // namespace harbor
