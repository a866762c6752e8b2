#pragma once

#include <string>

#include "core/base/types.h"

namespace harbor {

// Says how to keep a stored copy of RocksDB's manifest up to date.
//
// RocksDB starts a new manifest, with the whole list of tables, whenever the last one has passed a
// limit that is fixed at opening. Once the list alone passes it, that is at every change. So until
// starting afresh would save a third of the copy, only the changes are added to it.
class StoredManifest {
 public:
  struct Write {
    Bytes bytes;  // Empty if there is nothing to do.
    bool appends = true;
  };

  // Takes the write as done. It must see each manifest, from some first one on.
  Write Follow(const std::string& name, BytesView manifest);

  // The manifest that it saw last. Empty until then.
  const std::string& name() const { return name_; }
  // Yields a new copy of what it has seen of that one, which mentions only the tables that are
  // left. Takes it as stored.
  Bytes StartAfresh(BytesView manifest);

 private:
  std::string name_;
  size_t seen_bytes_ = 0;  // Of that manifest.
  size_t stored_bytes_ = 0;
};

}  // namespace harbor
