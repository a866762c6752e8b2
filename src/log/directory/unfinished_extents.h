#pragma once

#include "storage/stream/copy_ids.h"

namespace harbor {

// The stored extents of tables that are still being written. No directory lists them yet, so this
// is how repair sees them. It cannot rebuild one, but asks the table's writer to store it again.
class UnfinishedExtents {
 public:
  struct Entry {
    DraftExtent stored;
    bool abandoned = false;
  };

  // It is listed for as long as the result is held.
  std::shared_ptr<Entry> Add(DraftExtent stored);
  std::vector<Extent> List() const;
  void Abandon(const CopyId& extent);

 private:
  std::map<CopyId, std::weak_ptr<Entry>> entries_;
};

}  // namespace harbor
