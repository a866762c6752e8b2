#include "log/directory/unfinished_extents.h"

namespace harbor {

std::shared_ptr<UnfinishedExtents::Entry> UnfinishedExtents::Add(DraftExtent stored) {
  std::erase_if(entries_, [](const auto& entry) { return entry.second.expired(); });
  auto entry = std::make_shared<Entry>(Entry{std::move(stored)});
  entries_[entry->stored.extent.id] = entry;
  return entry;
}

std::vector<Extent> UnfinishedExtents::List() const {
  std::vector<Extent> extents;
  for (const auto& [id, weak] : entries_) {
    if (const auto entry = weak.lock()) extents.push_back(entry->stored.extent);
  }
  return extents;
}

void UnfinishedExtents::Abandon(const CopyId& extent) {
  const auto found = entries_.find(extent);
  if (found == entries_.end()) return;
  if (const auto entry = found->second.lock()) entry->abandoned = true;
}

}  // namespace harbor
