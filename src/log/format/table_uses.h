#pragma once

// Counts who needs each of a directory's tables, for those who apply edits.

#include "log/format/directory_state.h"

namespace harbor {

// The copies that an edit has let go of.
using Loose = std::vector<Holder>;

inline void Add(Loose& loose, const std::vector<Holder>& holders) {
  loose.insert(loose.end(), holders.begin(), holders.end());
}

void Use(DirectoryState& state, const StoredFile& file);
void Use(DirectoryState& state, const StoredFiles& files);
void Use(DirectoryState& state, const FileDifferences& differences);
void LetGo(DirectoryState& state, const std::optional<StoredFile>& file, Loose& loose);
void LetGo(DirectoryState& state, const FileDifferences& differences, Loose& loose);

}  // namespace harbor
