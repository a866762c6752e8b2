#pragma once

// Copies a live source into a cluster. See docs/operating/moving.md.
//
// Invariant: an import succeeds only if each of the source's keys, and each that the import ever
// wrote, was read on both sides and found the same. If it follows, that was after the key's last
// reported change, and no report was lost. Neither side has failed over since the key was read.
// cutover.h has what a cutover adds to that.

#include "cli/migrate/notes_folder.h"
#include "cli/migrate/tally.h"

namespace harbor::migrate {

struct ImportOptions {
  SourceOptions source;
  std::vector<std::string> own_addresses;  // Where the target serves clients.
  NotesPlace notes;
  bool may_replace = false;
  Duration pause{};         // The longest for which a cutover may hold the source's writes.
  bool is_primary = false;  // See Succession.
  // What else the operator has stated for a cutover.
  bool has_no_sentinel = false;
  bool will_stop_source = false;
  std::vector<std::string> watchdog;  // The arguments that start a Watchdog.
};

// How an import and its operator hear of each other, on the import's thread.
struct ImportConsole {
  std::function<bool()> wants_cutover;
  std::function<bool()> wants_stop;
  std::function<void(const std::string&)> say;
  std::function<void(const std::string&)> show_progress;
};

// Blocks, and throws unless it succeeds. `tally` then has any keys that could not be carried.
void Import(ImportOptions options, Target& target, Tally& tally, const ImportConsole& console);

}  // namespace harbor::migrate
