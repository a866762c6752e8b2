#pragma once

#include <map>
#include <optional>
#include <string>

#include "core/base/types.h"

namespace harbor {

// A change to one peer's watermark.
struct WatermarkMove {
  enum class Kind : uint8_t {
    kSet,       // By the peer's linearizable answer. If that is lower, the peer really has less.
    kRaise,     // By a receipt, which says nothing against a higher one.
    kClear,     // The peer promises nothing, so neither does what it confirmed before.
    kWithdraw,  // The peer may have lost what it confirmed, which is kept to tell it how much.
  };

  static WatermarkMove Set(Position position) { return {Kind::kSet, position}; }
  static WatermarkMove Raise(Position position) { return {Kind::kRaise, position}; }
  static WatermarkMove Clear() { return {Kind::kClear}; }
  static WatermarkMove Withdraw() { return {Kind::kWithdraw}; }
  bool operator==(const WatermarkMove&) const = default;

  Kind kind = Kind::kClear;
  Position position = 0;  // For kWithdraw, what is kept if this owner knows of no watermark.
};

// What each peer has confirmed to this owner of a log in one era, by the peer's name. No I/O.
// Replies, waits and trims rest on it, so only OpenLog::MoveWatermark moves a watermark.
class Watermarks {
 public:
  explicit Watermarks(uint64_t era = 0) : era_(era) {}

  uint64_t era() const { return era_; }
  // The peer holds the log through this position.
  std::optional<Position> Of(std::string_view peer) const;
  // The watermark, or the last one before it was withdrawn.
  std::optional<Position> LastConfirmedBy(std::string_view peer) const;
  // The most that it has confirmed since it was last cleared, whatever it has answered since.
  Position Highest(std::string_view peer) const;
  // As ServedLog's.
  Position SeedReach(std::string_view peer) const;

  // The peer needs no entry through this position: it holds them, or its seed will start later.
  Position NeedsNoneThrough(std::string_view peer) const;

  // False for a receipt that is no news, which changes nothing.
  bool Move(const std::string& peer, WatermarkMove move);
  // These last until the peer's watermark next moves.
  void SetSeedReach(const std::string& peer, Position position);
  // The peer has no watermark, and any seed of it will start at this position or later.
  void SetSeedStart(const std::string& peer, Position position);

 private:
  struct Mark {
    std::optional<Position> confirmed;
    bool withdrawn = false;
    Position seed_start = 0;
    Position seed_reach = 0;
    Position highest = 0;
  };

  Mark Find(std::string_view peer) const;

  uint64_t era_;
  std::map<std::string, Mark, std::less<>> marks_;
};

}  // namespace harbor
