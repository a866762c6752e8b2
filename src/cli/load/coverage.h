#pragma once

#include <deque>

#include "cli/load/backlog.h"

namespace harbor::load {

// Which of one lane's acknowledged writes are covered, for each of the figures of lag. Times count
// from the start of the run, and never go back.
class Coverage {
 public:
  explicit Coverage(Measurements& measured)
      : by_owner_(measured, Figure::kOwner), by_any_(measured, Figure::kAny) {}

  // It hears of each acknowledgement from now on. Its owner covers and finishes it.
  void AlsoTell(Backlog& backlog) { other_ = &backlog; }
  // The writes that are acknowledged from now on are at or below this, if it is set.
  void NotePosition(std::optional<Position> position) { position_ = position; }
  void Acknowledge(uint64_t sequence, Duration now);
  // The log's owner has said that the first `count` acknowledged writes are covered.
  void Cover(uint64_t count, Duration now);
  // Any node has told of this watermark. That counts only for Figure::kAny.
  void CoverThrough(Position watermark, Duration now) { by_any_.CoverThrough(watermark, now); }
  // Charges the writes that were never covered with their age so far.
  void Finish(Duration now);

  uint64_t acknowledged() const { return acknowledged_; }
  // The count at the first break in the sequence numbers from `count` on, or else the whole count.
  uint64_t UnbrokenThrough(uint64_t count) const;
  bool awaits_position() const { return by_any_.awaits_position(); }
  // Whether the last write that was acknowledged had one.
  bool has_positions() const { return has_positions_; }
  bool caught_up() const { return by_owner_.empty(); }
  // One past the sequence number of the last write that the owner said is covered.
  uint64_t covered_end() const { return by_owner_.covered_end(); }

 private:
  Backlog by_owner_;
  Backlog by_any_;
  Backlog* other_ = nullptr;
  uint64_t acknowledged_ = 0;
  uint64_t next_sequence_ = 0;
  std::vector<uint64_t> breaks_;  // The counts after which a request was not acknowledged.
  std::optional<Position> position_;
  bool has_positions_ = false;
};

// Turns a log's positions into counts of covered writes. It needs no positions in replies, which
// 0.4.1 lacks. A sample bounds them: the writes acknowledged before it are at or below its `last`,
// and in a lane each is at least one below the next.
class PositionSamples {
 public:
  using Counts = std::vector<uint64_t>;  // Acknowledged writes, by lane.

  // Returns false if the sample bounds nothing.
  bool Add(Counts acknowledged, Position last);
  // How many writes of `lane` the watermark is sure to cover.
  uint64_t Covered(size_t lane, Position watermark) const;
  // Drops the samples that can tell no more.
  void Forget(Position watermark);

 private:
  struct Sample {
    Counts acknowledged;
    Position last;
  };

  std::deque<Sample> samples_;
  Position highest_ = 0;
};

}  // namespace harbor::load
