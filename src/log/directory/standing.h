#pragma once

// Where a claimed log stands. No I/O.
//
//   Searching --> Establishing --> Writable
//     |  ^  \---> ReadOnly
//     v  |                                        any state --> Failed
//   Stale, Lost
//
// No claim goes back to searching once the log is open: it closes, and is claimed anew.

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "core/erasure/stripe.h"
#include "log/directory/accepted_loss.h"

namespace harbor {

// Committed data that no node within reach has.
struct Loss {
  enum class Kind : uint8_t {
    kStripe,       // Of an extent that was open.
    kEnd,          // It ends at `last`, but `witness` knows that `committed` was.
    kLanded,       // It ends at `last`, but may have gone on in the stream `witness`.
    kNearlyAll,    // Giving up its end was not enough.
    kNeverSeeded,  // Before its cluster was promoted.
    // The others are of sealed `extents`.
    kBatches,      // A stream's.
    kRebuildable,  // A checkpoint and all entries after it are left.
    kEntries,      // A checkpoint and the entries through `last` are left.
    kCheckpoints,  // None is left.
  };

  // The least that an operator must accept for the log to go on.
  AcceptedLoss remedy() const;
  bool operator==(const Loss&) const = default;

  Kind kind{};
  Position last = 0;
  Position committed = 0;
  std::string witness;
  std::vector<CopyId> extents;
};

// An operator's leave to go on without what is lost.
struct Consent {
  AcceptedLoss loss = AcceptedLoss::kNone;
  std::vector<CopyId> extents;  // The sealed extents that it names.

  explicit operator bool() const { return loss != AcceptedLoss::kNone; }
};

class Standing {
 public:
  // The takeover is finding out where the log ends.
  struct Searching {
    enum class Wait : uint8_t {
      kNone,
      kHolders,      // `nodes` may have a stripe.
      kSilentNodes,  // `nodes` may have a later directory.
      kStreams,      // They may have its last entries.
      kFullWidth,    // Its last stripe is too large for etcd.
    };
    Wait wait = Wait::kNone;
    std::vector<NodeId> nodes;
    std::vector<std::string> names;  // Of those nodes.
    std::string reason;              // What a stream last said in place of an answer.
    bool stream_has_lost = false;    // That it has lost committed data.
  };
  // etcd's pointer may not lead to the log's latest directory.
  struct Stale {
    enum class Cause : uint8_t { kOldEtcd, kOtherHistory, kMissedWrites };
    Cause cause{};
    std::string reason;
    AcceptedLoss remedy = AcceptedLoss::kNone;  // With none, only `recover` helps.
  };
  // The takeover waits for disks to return, or for consent.
  struct Lost {
    Loss loss;
  };
  // The end is known, and a new directory is being written. So much is committed in the new
  // extents.
  struct Establishing {
    uint64_t directory_length = 0;
    uint64_t open_length = 0;
  };
  // Open below full width. etcd has its end, and it has no writer.
  struct ReadOnly {
    std::optional<Loss> loss;
  };
  // Open, with a directory and a writer of this epoch.
  struct Writable {
    std::optional<Loss> loss;
    std::optional<std::string> no_spare;  // Why no spare extent can be opened.
  };
  // Nothing runs under this claim any more, and the node pauses before the next.
  struct Failed {
    std::string reason;
    AcceptedLoss remedy = AcceptedLoss::kNone;  // Of the state before.
  };

  template <class State>
  const State* As() const {
    return std::get_if<State>(&state_);
  }
  template <class State>
  bool Is() const {
    return As<State>() != nullptr;
  }

  // What an operator would have to accept. None unless the log has lost committed data.
  AcceptedLoss remedy() const;
  bool HasLost() const { return remedy() != AcceptedLoss::kNone; }
  // Null if there is none, or if it is only feared, as by a stale log.
  const Loss* loss() const;
  std::vector<CopyId> LostExtents() const;
  // Whether it waits for something that may take long: nodes, streams or an operator.
  bool IsHeldUp() const;
  // That, for operators. Empty if it is not held up.
  std::string Describe() const;

  // These are for a log that is not open yet.
  void Become(Searching searching);
  void Become(Stale stale);
  void BecomeReadOnly();
  // Ends this kind of wait, if it is in one.
  void EndWait(Searching::Wait wait);

  void Become(Establishing establishing);
  // Only from Establishing.
  void BecomeWritable();
  void NoteNoSpare(std::optional<std::string> reason);

  // An open log stays open. Any other becomes Lost, and searches again once that is taken back.
  void NoteLoss(Loss loss);
  void TakeBackLoss();

  void BecomeFailed(std::string reason);

 private:
  bool IsUndecided() const { return Is<Searching>() || Is<Stale>() || Is<Lost>(); }

  std::variant<Searching, Stale, Lost, Establishing, ReadOnly, Writable, Failed> state_{
      Searching{Searching::Wait::kNone, {}, {}, {}}};
};

}  // namespace harbor
