#pragma once

// Finds the notes that earlier runs made, whichever side has failed over since. With another
// source's notes an import would delete keys that are not its own, and without its own it would
// leave keys that the source has deleted.

#include "cli/migrate/notes.h"
#include "cli/migrate/source.h"
#include "cli/migrate/target.h"

namespace harbor::migrate {

struct NotesPlace {
  std::filesystem::path parent;  // It has a folder for each source.
  // Otherwise it is NAME-imports, and those of other clusters beside it are searched too.
  bool was_named = false;
  bool may_be_new = false;  // By the operator's word, no earlier import of this source left keys.
  std::string address;      // Of the source, as the operator gave it.
  uint32_t database = 0;
  std::optional<CipherKey> key;  // If they are to be encrypted.
};

// Throws kRefused if there are none, but the target seems to have keys from an earlier run.
std::unique_ptr<Notes> OpenNotes(const NotesPlace& place, Source& source, Target& target);

}  // namespace harbor::migrate
