#pragma once

#include "core/runtime/promise.h"
#include "core/runtime/shared_rounds.h"
#include "log/landing/stream_records.h"
#include "log/takeover/search.h"

namespace harbor {

// What a stream's takeover has found, while it still writes its new directory. A log whose owner
// died with the lander collects from this, so the two takeovers overlap.
//
// The stream's end is not recorded yet, so its last pieces may vanish, and only an heir that stores
// them may have them. It closes no grant, so it must be gone before the lander answers anybody.
class FoundPieces {
 public:
  explicit FoundPieces(LogContext& context);

  // Starts reading them all.
  void Read(const Inheritance& found);
  // Null if they were not read, or could not be.
  Task<const StoredPieces*> AwaitAll();
  // If this fails, only the lander can tell.
  Future<Collected> Answer(Collect request);

 private:
  enum class State : uint8_t { kSearching, kReading, kRead, kUnreadable };

  Task<> ReadSealed(std::vector<Extent> extents);
  Task<> Prove();
  Task<Collected> AnswerOnceRead(Collect request);

  LogContext& context_;
  State state_ = State::kSearching;
  StoredPieces pieces_;
  Mishaps mishaps_;
  Lineage ancestors_;
  Signal changed_;
  SharedRounds proofs_;
  Scope scope_;
};

}  // namespace harbor
