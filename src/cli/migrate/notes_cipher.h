#pragma once

// An import's notes name users' keys, so RocksDB's files of them are encrypted with the archive
// key.

#include <filesystem>
#include <memory>

#include "core/cipher/cipher.h"

namespace rocksdb {
class Env;
}

namespace harbor::migrate {

enum class NotesForm : uint8_t { kNone, kPlain, kEncrypted };

// Throws kRefused if they are encrypted, and not with `key`.
NotesForm FormOfNotes(const std::filesystem::path& folder, const std::optional<CipherKey>& key);
// For the notes in that folder as they are. New ones are encrypted if there is a key.
std::shared_ptr<rocksdb::Env> EnvForNotes(const std::filesystem::path& folder,
                                          const std::optional<CipherKey>& key);

}  // namespace harbor::migrate
