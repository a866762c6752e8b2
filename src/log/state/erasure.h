#pragma once

// What an erasure needs of an Engine and of a FileStore. Their stand-ins in tests may lack it.

#include "core/cipher/key_id.h"
#include "core/runtime/task.h"

namespace harbor {

class HasPurge {
 public:
  // As Engine::Reclaim, but it leaves no trace in any file of the rows whose deletes were flushed
  // before the call. So it first waits until all earlier snapshots are gone. Yields false if the
  // disks lacked room, and some may be left.
  virtual Task<bool> Purge() = 0;

 protected:
  ~HasPurge() = default;
};

class HasFileKeys {
 public:
  // The data key that encrypts the file, or 0. Throws kNotFound.
  virtual KeyId KeyOf(const std::string& name) const = 0;

 protected:
  ~HasFileKeys() = default;
};

}  // namespace harbor
