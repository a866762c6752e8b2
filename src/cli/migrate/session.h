#pragma once

#include "cli/migrate/changes.h"
#include "cli/migrate/crew.h"
#include "cli/migrate/import.h"
#include "cli/migrate/succession.h"

namespace harbor::migrate {

// One try at the whole import, for as long as the source and the target stay as they are. Any call
// throws kUnavailable or the like once a new one is needed.
class Session {
 public:
  // What becomes of changed keys that are resting.
  enum class Resting : uint8_t { kWait, kCopy };

  Session(CopyContext context, Succession& succession, const ImportConsole& console);

  // The whole import of a source that stands still.
  void CopyOnce();
  // Copies and compares all keys, and keeps up until the operator wants a cutover or a stop.
  void Follow();
  void EndIfQuiet();

  // The rest are the steps of a cutover.
  // Carries and compares all that changed before the call. Yields those keys.
  std::vector<Bytes> CatchUp(Resting resting = Resting::kCopy);
  // The same for only what the source has reported, and with no check of either side.
  std::vector<Bytes> CopyChanges(Resting resting = Resting::kCopy);
  std::vector<Bytes> ThoseFoundMissing(std::vector<Bytes> keys) const;
  // A BITFIELD that overflows may lengthen a string unreported. If the source has run any since the
  // last comparison, this makes another. Throws kRefused if that would take longer than `most`.
  void CompareIfUnreported(Duration most = Duration::max());
  void RequireNoSuccessor() { succession_.RequireNoSuccessor(context_.source); }
  // Whether the source had just as many keys as the import knows of, at the last CatchUp.
  bool CountsAgree() const { return context_.source.CountKeys() == context_.notes.count(); }
  [[noreturn]] void FailForCounts() const;
  void Succeed();

  Source& source() const { return context_.source; }
  const Succession& succession() const { return succession_; }
  // The large key whose copy has taken longest since the last call.
  LargeCopy TakeSlowest() { return std::exchange(slowest_, {}); }

 private:
  struct Comparison {
    int64_t bitfields_before = 0;
    Duration took{};
  };

  void OnWait();
  // Looks at every key of the source, and every other that has a note. Yields how many differed.
  uint64_t Pass(Occasion occasion);
  void CopyAgain(const std::vector<Bytes>& keys);
  void RequireSound();
  void RequireNotFlushed();
  Tally& tally() const { return context_.tally; }

  const CopyContext context_;
  Succession& succession_;
  const ImportConsole& console_;
  std::string activity_;    // Empty outside a pass.
  bool is_ending_ = false;  // The operator's stop is being carried out.
  Instant memory_check_at_;
  std::unique_ptr<Changes> changes_;
  std::unordered_set<Bytes> changed_;  // And not copied since.
  const int64_t flushes_before_;       // Calls of FLUSHDB.
  int64_t flushes_checked_ = 0;        // Of those that were reported.
  Comparison last_comparison_;
  std::map<Bytes, Instant> rests_until_;
  LargeCopy slowest_;
  Crew crew_;
};

[[noreturn]] void FailStopped();
std::string TimeSince(Instant start);

}  // namespace harbor::migrate
