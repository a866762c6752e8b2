#pragma once

// What a log keeps of the checkpoints and entries that it has trimmed: its history, and its pins.
// Only past reads, branches and backups use them. Shipping, takeover and going back never do.
//
// Invariants, which testkit/model/past.pml checks:
// 1. A pin is made in one edit, from what the directory holds when that applies, or not at all. Its
//    files and entries then stay until it is released, whatever is trimmed or forgotten.
// 2. Only a Forget shortens history, and only under the settings by which it was decided.
//
// A backup's pin is a *hold*: it has no files, and keeps all entries after its point. Invariants,
// which testkit/model/backup.pml checks:
// 3. A hold delays no trim, and what only holds keep is freed before the disks fill.
// 4. No backup is right only because of a hold. One that finds entries gone takes a new base.

#include <deque>

#include "log/format/stored_data.h"

namespace harbor {

// Names one entry, and so one state: two logs with one term at a position agree up to there.
struct LogPoint {
  Position position = 0;
  TermId term{};

  bool operator==(const LogPoint&) const = default;
  HARBOR_FIELDS(position, term);
};

// A log's count of the time for which its site has run. Steady time jumps with the date at a boot,
// and this does not, so no wrong clock ages history.
struct RunningTime {
  int64_t ran_ms = 0;
  // When it was that much.
  uint64_t base_id = 0;
  WallMs steady_ms = 0;
  HARBOR_FIELDS(ran_ms, base_id, steady_ms);
};

// A trimmed checkpoint, which stands for the states from its own up to the next one's.
struct PastStretch {
  Position low = 0;  // These three are as in a Checkpoint.
  Applied high;
  FileDifferences differences;
  // In running time: when it was begun, and a time by which all of its states had passed.
  int64_t since_ms = 0;
  int64_t until_ms = 0;
  HARBOR_FIELDS(low, high, differences, since_ms, until_ms);
};

// A named checkpoint, with the entries that lead from it to one state.
struct Pin {
  LogPoint at;
  Position low = 0;  // The files hold the state at some position from here to `at`.
  StoredFiles files;
  // The entries that it keeps, if any. A log that goes back drops its entries all the same, so
  // readers check that it still has `at`. The files stay even if the log is emptied.
  Position kept_from = 0;
  Position kept_through = 0;
  // Set in a hold: a date that its backup has reached, or 0. It is only shown.
  std::optional<WallMs> backup_ms;

  bool KeepsEntries() const { return kept_from <= kept_through; }
  HARBOR_FIELDS(at, low, files, kept_from, kept_through, backup_ms);
};

struct Past {
  // Oldest first. The differences of the last are from the log's oldest checkpoint.
  std::deque<PastStretch> stretches;
  // The trimmed segments that stretches or pins need, in order. Some between them may be missing.
  std::deque<Segment> segments;
  std::map<std::string, Pin> pins;
  RunningTime clock;  // At the last trim that added to history.

  // These follow from the segments, and are not stored: their bytes before and after coding.
  uint64_t segment_bytes = 0;
  uint64_t segment_disk_bytes = 0;
  void CountSegment(const Extent& extent, int times) {
    segment_bytes += times * extent.payload_bytes;
    segment_disk_bytes += times * extent.length * extent.code.width();
  }
  HARBOR_FIELDS(stretches, segments, pins, clock);
};

// The rest are parts of an Edit.

// Has a trim add the checkpoints that it drops to history.
struct Remembering {
  RunningTime now;
  bool begins_stretch = false;  // Otherwise the newest stretch takes them in.
  HARBOR_FIELDS(now, begins_stretch);
};

// Void if the settings have changed since it was decided.
struct Forgetting {
  uint64_t settings_version = 0;
  // By `high`. The stretch before each takes over its entries; with none before it, they go too.
  std::vector<Position> stretches;
  std::vector<CopyId> lost_segments;

  bool empty() const { return stretches.empty() && lost_segments.empty(); }
  HARBOR_FIELDS(settings_version, stretches, lost_segments);
};

// Void if the name is taken, or if the log cannot give the state at `at`. A hold takes the place of
// one with its name, and needs only the entries after `at`.
struct Pinning {
  std::string name;
  LogPoint at;
  std::optional<WallMs> backup_ms;  // As in Pin.
  HARBOR_FIELDS(name, at, backup_ms);
};

struct Unpinning {
  std::string name;
  std::optional<Position> entries_before;  // If set, the pin stays, and lets go of these only.
  HARBOR_FIELDS(name, entries_before);
};

}  // namespace harbor
