#pragma once

// What a log's directory holds, and the edits that change it. No I/O.

#include <deque>
#include <map>

#include "log/owner/grant.h"
#include "log/owner/history.h"
#include "log/owner/lineage.h"
#include "log/owner/roll_call.h"
#include "log/state/engine.h"
#include "storage/stream/extent_table.h"

namespace harbor {

// The entries in one log extent.
struct Segment {
  CopyId extent;
  Position first = 0;
  Position last = 0;  // first - 1 while it has none.
  WallMs first_time_ms = 0;
  WallMs last_time_ms = 0;

  bool empty() const { return last < first; }
  HARBOR_FIELDS(extent, first, last, first_time_ms, last_time_ms);
};

// One of the engine's files: either small, and held here, or a table, held in extents.
struct StoredFile {
  Bytes small;
  std::vector<CopyId> extents;
  uint64_t size = 0;
  HARBOR_FIELDS(small, extents, size);
};

using StoredFiles = std::map<std::string, StoredFile>;

// The engine's files at one moment. They hold the state at some position from `low` to `high`, so
// with the log from `low` they give the state at any position from `high` on.
struct Checkpoint {
  Position low = 0;
  Applied high;
  WallMs taken_ms = 0;
  // The files that differ in the next checkpoint, or in the present, as they were in this one.
  // Empty for one that did not exist.
  std::map<std::string, std::optional<StoredFile>> differences;
  HARBOR_FIELDS(low, high, taken_ms, differences);
};

// A copy that began from another cluster's rows instead of from the first entry.
struct Seed {
  bool copying = false;
  ClusterId source{};
  uint64_t source_era = 0;
  Bytes next_row;         // The rows before this one are in files.
  Position ready_at = 0;  // The rows are of mixed ages until the log reaches this position.
  TermId ready_term{};    // Of the entry there. Release 0.1.0 did not record it.

  // Whether a cluster in `era`, whose log has `term` at `ready_at`, has every entry that the rows
  // came from. Replaying any other log would leave rows that it never had.
  bool EndsIn(TermId term, ClusterId cluster, uint64_t era) const {
    return ready_term != TermId{} ? term == ready_term : cluster == source && era <= source_era;
  }
  HARBOR_FIELDS(copying, source, source_era, next_row, ready_at, ready_term);
};

// What a standby knows about where its entries come from.
struct Origin {
  std::string name;
  std::vector<Address> addresses;  // So that shipping can be reversed after a promotion.
  Filter filter;                   // The keys that this copy holds.
  HARBOR_FIELDS(name, addresses, filter);
};

// A filtered copy that is promoted takes any key from then on, but lacks older ones. So do the
// copies that it seeds.
struct Widening {
  Filter before;
  Position at = 0;                // The first entry that is not filtered.
  std::vector<Widening> earlier;  // At most one: that which the copy had from its seed.

  // The latest of these before which some keys of `wanted` were left out, or null.
  const Widening* LatestToLack(const Filter& wanted) const;
  HARBOR_FIELDS(before, at, earlier);
};

// What this cluster's date and a peer's rested on when they were compared.
struct ComparedDates {
  TimeBase own_base;
  ClusterId peer{};
  TimeBase peer_base;
  int64_t peer_steps_ms = 0;
  int64_t own_steps_ms = 0;
  HARBOR_FIELDS(own_base, peer, peer_base, peer_steps_ms, own_steps_ms);
};

// The date that a peer told while this cluster's clocks were on trial.
struct WitnessedDate {
  int64_t date_ms = 0;  // Less this cluster's steady time.
  TimeBase base;        // Of that steady time.
  HARBOR_FIELDS(date_ms, base);
};

// Any of its parts may be set. They apply together.
struct Edit {
  // Seals the open extent, if `sealed` is set, and names the log's open and spare extents.
  struct Roll {
    std::optional<Extent> sealed;
    Segment segment;
    Extent open;
    Extent spare;
    HARBOR_FIELDS(sealed, segment, open, spare);
  };
  struct WriteFile {
    std::string name;
    Bytes small;
    bool append = false;
    std::vector<Extent> extents;
    HARBOR_FIELDS(name, small, append, extents);
  };
  // With no `to`, removes the file.
  struct MoveFile {
    std::string from;
    std::optional<std::string> to;
    HARBOR_FIELDS(from, to);
  };
  struct ReplaceHolder {
    CopyId extent;
    uint32_t index = 0;
    Holder holder;
    HARBOR_FIELDS(extent, index, holder);
  };
  // Lets go of a sealed extent's extra holders.
  struct Narrow {
    CopyId extent;
    uint64_t kept = 0;  // A set of places.
    HARBOR_FIELDS(extent, kept);
  };
  // Void if the settings have changed since it was decided.
  struct Trim {
    uint64_t settings_version = 0;
    uint32_t checkpoints = 0;  // How many of the oldest to drop.
    Position through = 0;
    HARBOR_FIELDS(settings_version, checkpoints, through);
  };

  std::optional<Settings> settings;
  std::optional<Term> term;
  std::optional<Roll> roll;
  std::optional<WriteFile> write_file;
  std::optional<MoveFile> move_file;
  std::optional<ReplaceHolder> replace_holder;
  std::optional<Checkpoint> checkpoint;  // Its files are those that exist when it applies.
  std::optional<Trim> trim;
  std::optional<Origin> origin;
  std::optional<Applied> start_after;  // Makes an empty log begin after this entry, for a seed.
  std::optional<Seed> seed;
  std::optional<Position> rewind_to;
  Position committed = 0;      // How far the log had come. The directory fills it in.
  std::optional<Grant> grant;  // An empty one revokes.
  std::optional<Narrow> narrow;
  // What a seed takes over from its source.
  std::optional<History> history;
  std::optional<Widening> widening;
  std::optional<ClusterId> sole_source;
  std::optional<WallMs> scrubbed_through_ms;
  std::optional<int64_t> lead_ms;
  std::optional<int64_t> behind_peer_ms;
  std::optional<TimeBase> lead_base;
  std::optional<ComparedDates> compared;
  std::optional<bool> gap_is_guess;
  std::optional<int64_t> source_doubted_ms;
  std::optional<WitnessedDate> witness;
  HARBOR_FIELDS(settings, term, roll, write_file, move_file, replace_holder, checkpoint, trim,
                origin, start_after, seed, rewind_to, committed, grant, narrow, history, widening,
                sole_source, scrubbed_through_ms, lead_ms, behind_peer_ms, lead_base, compared,
                gap_is_guess, source_doubted_ms, witness);
};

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
  // The log's time less this cluster's steady time, as last measured against a source, or written
  // here with what is doubted. Another cluster's term tells that only if the two dates agree.
  std::optional<int64_t> lead_ms;
  int64_t behind_peer_ms = 0;  // How far this cluster's date was last seen to be behind a peer's.
  TimeBase lead_base;          // Of the steady time in `lead_ms`.
  ComparedDates compared;      // For `behind_peer_ms`.
  bool gap_is_guess = false;   // Of what is doubted. See LogClock.
  int64_t source_doubted_ms = 0;  // What a measured `lead_ms` lacks.
  std::optional<WitnessedDate> witness;
  RollCall roll_call;

  // These follow from the rest, and are not stored.
  uint64_t log_bytes = 0;  // Of the segments.
  // For each table, by its first extent: how many files and checkpoints' differences name it.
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
  // Sets the fields that are not stored.
  void Recount();
  // The last entry of the sealed extents.
  Applied SealedEnd() const;

  // The extents are stored apart, in a denser form.
  HARBOR_FIELDS(settings, history, origin, seed, trimmed, segments, open, spare, files, checkpoints,
                rewind_to, widening, committed, grant, ancestors, trimmed_for, accepted_end,
                sole_source, scrubbed_through_ms, lead_ms, behind_peer_ms, lead_base, compared,
                gap_is_guess, source_doubted_ms, witness, roll_call);
};

}  // namespace harbor
