#pragma once

// What a log's directory holds. No I/O.

#include <deque>
#include <map>

#include "core/base/log_map.h"
#include "log/format/edit.h"
#include "log/format/lineage.h"
#include "log/format/roll_call.h"

namespace harbor {

// What a standby owes while its source has yet to name a figure.
constexpr Position kOwesUnknown = UINT64_MAX;

// An edit costs in proportion to what it changes, however many files and extents there are.
struct DirectoryState {
  static constexpr size_t kMaxCheckpoints = 3;

  Settings settings;
  History history;
  Origin origin;
  Seed seed;
  ExtentTable extents;  // All sealed ones, of the log and of tables.
  Applied trimmed;      // The entry before the first that is kept.
  std::deque<Segment> segments;
  std::optional<Extent> open;  // Goes on after the segments. Its length is a floor.
  std::optional<Extent> spare;
  StoredFiles files;
  std::deque<Checkpoint> checkpoints = {Checkpoint{}};  // Oldest first.
  std::optional<Position> rewind_to;  // Carried out by the next takeover. 0 empties the log.
  std::optional<Widening> widening;
  Position committed = 0;  // The log may never be found to end before this.
  Grant grant;
  Lineage ancestors;  // Ends with the beginning of the claim that wrote this.
  std::map<ClusterId, Position> trimmed_for;  // How far it was trimmed on each peer's word.
  std::optional<Position> accepted_end;  // Where it ended when an operator last accepted a loss.
  ClusterId sole_source{};  // The cluster that shipped all of the last term, or 0 if unknown.
  WallMs scrubbed_through_ms = 0;  // See Catalog.
  Retired retired;
  RollCall roll_call;
  Leads leads;  // As peers told them. An heir may be promoted without hearing from any.

  // Some extents that an owner found to be unreadable. No heir confirms an entry until it has
  // checked them, so a restart does not make a known loss unknown.
  std::vector<CopyId> suspects;
  Past past;

  Mishaps mishaps;  // Of a landing stream.
  // Of a branch's log: the last entry that it shares with its parent. Its own entries come after.
  std::optional<LogPoint> fork;
  // These two keep the invariants of cluster/members/records/awaited.h.
  Added<std::map<std::string, PeerEvidence>> peer_evidence;
  Added<CatchUpGoal> catch_up;
  Added<std::vector<CopyId>> damaged;  // Keeps the invariant of storage/repair/damage_notes.h.
  // A standby may have confirmed so much before its disks forgot. See log/owner/arrears.h.
  Added<Position> owed;
  // The first and last positions that it dropped, the last few times that it went back. No reader
  // goes on from one of them unwarned.
  Added<std::deque<std::pair<Position, Position>>> dropped;
  // The records of its children, and its own if it is one. Invariant: `recover` can reach every log
  // from the first ones, and each says itself whether it has taken its slots.
  Added<Splits::Children> family;

  // These follow from the rest, and are not stored.
  uint64_t log_bytes = 0;  // Of the segments.
  // For each table, by its first extent: how many files, differences and pins name it.
  std::map<CopyId, uint32_t> table_uses;

  // Yields the copies that nothing needs any more.
  std::vector<Holder> Apply(const Edit& edit);
  void AddTerm(const Term& term);
  // Forgets the terms that have no entries in a log that ends at `last`.
  void DropTermsAfter(Position last);
  // Does nothing for a segment with no entries.
  void PushSegment(const Extent& extent, const Segment& segment);
  Extent PopSegment();
  // Drops the checkpoints that are past `last`, and takes the files of the newest one left.
  void RestoreCheckpoint(Position last);
  void NoteDropped(Position first, Position last);
  // Whether any copy of the log may have had another entry there, as far as this one can tell.
  bool MayHaveForkedBy(Position position) const;
  // Whether no filter took that key out of the entry there.
  bool KeptKeyAt(BytesView key, Position position) const;
  // Leaves only the settings, the family, what was dropped, and the files of the pins.
  void Empty();
  // Sets the fields that are not stored.
  void Recount();
  // The last entry of the sealed extents.
  Applied SealedEnd() const;
  // Whether it is a table of the parent's. Its extents are then not among `extents`.
  bool IsBorrowed(const StoredFile& file) const {
    return fork && !file.extents.empty() && !IsBranchLog(file.extents.front().log);
  }

  // The extents are stored apart, in a denser form.
  HARBOR_FIELDS(settings, history, origin, seed, trimmed, segments, open, spare, files, checkpoints,
                rewind_to, widening, committed, grant, ancestors, trimmed_for, accepted_end,
                sole_source, scrubbed_through_ms, retired, retired, retired, retired, retired,
                retired, retired, roll_call, leads, suspects, past, mishaps, fork, peer_evidence,
                catch_up, damaged, owed, dropped, family);
};

// Whether a log with this directory, ending at `last`, has all of its seed.
inline bool IsWhole(const DirectoryState& state, Position last) {
  return !state.seed.copying && last >= state.seed.ready_at;
}

// A log that is being restored may stand at any time, so that is not enough to read or ship it.
inline bool MayBeShown(const DirectoryState& state, Position last) {
  return IsWhole(state, last) && !state.settings.role.Is<roles::Restoring>();
}

}  // namespace harbor
