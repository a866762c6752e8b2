#include "log/landing/landing_hold.h"

#include <algorithm>

#include "cluster/members/placement/landing_streams.h"
#include "log/landing/stream_records.h"

namespace harbor {
namespace {

constexpr Duration kLeastRepeat = 10ms;
// An owner that is still opening the log ignores reminders, and at a restart thousands are.
constexpr Duration kLongestRepeat = 2s;

size_t MemoryOf(const Piece& piece) { return BytesInRecord(piece) + sizeof(Piece); }
// Tiny pieces count for their overhead, so that their number is bounded too.
size_t RawMemoryOf(const Piece& piece) { return piece.raw_bytes + 2 * sizeof(Piece); }

}  // namespace

bool LandingHold::IsOpen(LogId log, GrantId grant, TermId term) const {
  const auto found = logs_.find(log);
  return found != logs_.end() && found->second.grant == grant && found->second.open_for == term;
}

void LandingHold::Add(Piece piece, Position record) {
  HARBOR_CHECK(record > 0 && piece.chunk.first <= piece.chunk.last);
  OfLog& log = logs_[piece.log];
  if (piece.grant < log.grant) return;
  bytes_ += MemoryOf(piece);
  log.raw_bytes += RawMemoryOf(piece);
  if (log.pieces.empty()) ++logs_with_pieces_;
  log.pieces.push_back({std::move(piece), record});
}

void LandingHold::Obey(const Collect& request, Instant now) {
  OfLog& log = logs_[request.log];
  if (request.order.first < log.obeyed.first) {
    Fail(Fault::kFenced, "log {} has a later owner", Raw(request.log));
  }
  if (request.order < log.obeyed) return;
  log.obeyed = request.order;
  log.streams = request.streams;
  if (std::exchange(log.grant, request.grant) != request.grant || request.close) {
    log.open_for.reset();
  }
  if (std::exchange(log.voiding, false)) log.voided = request.grant;
  if (!request.close && request.open_at == context_ && log.voided != request.grant) {
    log.open_for = request.term;
  }
  HARBOR_CHECK(!log.open_for || (!request.close && log.voided != log.grant));
  FreeThrough(log, request.grant, request.stored);
  log.wants_owner = false;
  log.remind_interval = 1ms * request.remind_ms;
  // Reads collect all the time, but it is a reminder that has a new lander's grant opened.
  if (!request.linearizable) log.remind_at = now + log.remind_interval;
}

void LandingHold::Free(LogId log, GrantId grant, Position stored, Instant now) {
  if (!IsOpen(log, grant, TermId{})) return;
  OfLog& of_log = logs_.at(log);
  if (std::exchange(of_log.told_stored, stored) != stored) FreeThrough(of_log, grant, stored);
  of_log.remind_at = now + of_log.remind_interval;
}

void LandingHold::FreeThrough(OfLog& log, GrantId grant, Position stored) {
  const size_t freed = std::erase_if(log.pieces, [&](const Held& held) {
    const Piece& piece = held.piece;
    if (std::pair(piece.grant, piece.chunk.last) > std::pair(grant, stored)) {
      return false;
    }
    HARBOR_CHECK(bytes_ >= MemoryOf(piece) && log.raw_bytes >= RawMemoryOf(piece));
    bytes_ -= MemoryOf(piece);
    log.raw_bytes -= RawMemoryOf(piece);
    return true;
  });
  if (freed > 0 && log.pieces.empty()) --logs_with_pieces_;
  HARBOR_CHECK(log.pieces.empty() == (log.raw_bytes == 0));
  HARBOR_CHECK((logs_with_pieces_ == 0) == (bytes_ == 0));
}

Collected LandingHold::Answer(const Collect& request) const {
  Collected answer{context_, IsOpen(request.log, request.grant, request.term)};
  const OfLog& log = logs_.at(request.log);
  answer.is_void = log.voided == request.grant;
  HARBOR_CHECK(!(answer.open && answer.is_void));
  for (const auto& [piece, record] : log.pieces) {
    if (piece.grant == request.grant && piece.chunk.last > request.shown) answer.Add(piece);
  }
  DropRepeats(answer.chunks);
  return answer;
}

void LandingHold::Void(LogId lost) {
  const auto close = [](OfLog& log) {
    log.open_for.reset();
    log.voiding = log.wants_owner = true;
  };
  if (!IsLandingStream(lost)) return close(logs_[lost]);
  for (auto& [id, log] : logs_) {
    if (log.streams.empty() || std::ranges::count(log.streams, lost) > 0) close(log);
  }
}

std::vector<LogId> LandingHold::TakeDue(Instant now) {
  std::vector<LogId> due;
  for (auto& [id, log] : logs_) {
    if (now < log.remind_at || (log.pieces.empty() && !log.wants_owner)) continue;
    log.wants_owner = false;
    log.remind_at = now + log.remind_interval;
    log.remind_interval = std::clamp(2 * log.remind_interval, kLeastRepeat, kLongestRepeat);
    due.push_back(id);
  }
  return due;
}

bool LandingHold::idle() const {
  return bytes_ == 0 &&
         std::ranges::none_of(logs_, [](const auto& log) { return log.second.wants_owner; });
}

size_t LandingHold::RawBytesOf(LogId log) const { return logs_.at(log).raw_bytes; }

std::optional<Position> LandingHold::OldestRecord() const {
  std::optional<Position> oldest;
  for (const auto& [id, log] : logs_) {
    for (const Held& held : log.pieces) {
      oldest = std::min(held.record, oldest.value_or(held.record));
    }
  }
  return oldest;
}

bool LandingHold::Has(const Piece& piece) const {
  const auto name = [](const Piece& one) {
    return std::tuple(one.grant, one.chunk.first, one.chunk.last);
  };
  const auto log = logs_.find(piece.log);
  return log != logs_.end() && std::ranges::any_of(log->second.pieces, [&](const Held& held) {
           return name(held.piece) == name(piece);
         });
}

std::vector<size_t> LandingHold::ChunkBytesIn(const std::vector<Position>& lasts) const {
  std::vector<size_t> bytes(lasts.size());
  for (const auto& [id, log] : logs_) {
    for (const Held& held : log.pieces) {
      const auto last = std::ranges::lower_bound(lasts, held.record);
      if (last != lasts.end()) bytes[last - lasts.begin()] += held.piece.chunk.bytes.size();
    }
  }
  return bytes;
}

std::vector<Piece> LandingHold::MoveSome(Position through, Position record) {
  HARBOR_CHECK(record > through);
  std::vector<Piece> pieces;
  RecordRoom room;
  for (auto& [id, log] : logs_) {
    for (Held& held : log.pieces) {
      if (held.record > through) continue;
      if (!room.TryToAdd(held.piece)) return pieces;
      pieces.push_back(held.piece);
      held.record = record;
    }
  }
  return pieces;
}

}  // namespace harbor
