#pragma once

#include <filesystem>

#include "core/runtime/synced_file.h"

namespace harbor {

// Writes past the page cache through io_uring, on its workers, so the loop never waits for the
// disk. Whatever that cannot do goes to `fallback`, which must be the same file: everything, where
// the system forbids io_uring or the file system lacks O_DIRECT. See journal/direct-journal.md.
//
// Blocks until the writes of an earlier opener have ended, even those of a killed process.
std::shared_ptr<SyncedFile> OpenDirect(const std::filesystem::path& path,
                                       std::shared_ptr<SyncedFile> fallback);

}  // namespace harbor
