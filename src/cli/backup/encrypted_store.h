#pragma once

// A backup is encrypted as a whole, or not at all. Each object is encrypted by its name, which no
// other has, so sizes and ranges stay as they are. The sums in the manifests show any change.

#include <functional>

#include "cli/objects/object_store.h"
#include "core/cipher/cipher.h"

namespace harbor {

// Yields nothing if the operator has named no archive key. It may block, and throw.
using ArchiveKeySource = std::function<std::optional<CipherKey>()>;

// For reading and pruning: the store as it is, or decrypted. Throws kRefused if it needs another
// key.
Task<std::unique_ptr<ObjectStore>> OpenBackup(std::unique_ptr<ObjectStore> store,
                                              ArchiveKeySource key);
// For an agent. Throws kRefused unless the store is empty, or was written with the same key or
// none.
Task<std::unique_ptr<ObjectStore>> OpenBackupToWrite(std::unique_ptr<ObjectStore> store,
                                                     std::optional<CipherKey> key);

}  // namespace harbor
