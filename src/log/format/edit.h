#pragma once

// One change to a log's directory.

#include "cluster/members/records/settings.h"
#include "log/format/grant.h"
#include "log/format/history.h"
#include "log/format/leads.h"
#include "log/format/origin.h"
#include "log/format/past.h"
#include "log/format/peer_evidence.h"

namespace harbor {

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
    Added<TableKey> key;
    HARBOR_FIELDS(name, small, append, extents, key);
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
    std::optional<Remembering> remember;
    HARBOR_FIELDS(settings_version, checkpoints, through, remember);
  };
  // Gives a branch's empty log the files that its parent has pinned.
  struct Fork {
    LogPoint at;
    StoredFiles files;
    HARBOR_FIELDS(at, files);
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
  Retired retired;
  std::optional<Leads> leads;
  std::optional<std::vector<CopyId>> suspects;
  std::optional<Forgetting> forget;
  std::optional<Pinning> pin;
  std::optional<Unpinning> unpin;
  std::optional<Fork> fork;
  Added<std::pair<std::string, PeerEvidence>> peer_evidence;
  Added<CatchUpGoal> catch_up;
  Added<std::vector<CopyId>> damaged;
  Added<bool> ends_arrears;
  HARBOR_FIELDS(settings, term, roll, write_file, move_file, replace_holder, checkpoint, trim,
                origin, start_after, seed, rewind_to, committed, grant, narrow, history, widening,
                sole_source, scrubbed_through_ms, retired, retired, retired, retired, retired,
                retired, retired, leads, suspects, forget, pin, unpin, fork, peer_evidence,
                catch_up, damaged, ends_arrears);
};

}  // namespace harbor
