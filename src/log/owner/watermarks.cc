#include "log/owner/watermarks.h"

#include <algorithm>

namespace harbor {

Watermarks::Mark Watermarks::Find(std::string_view peer) const {
  const auto found = marks_.find(peer);
  return found != marks_.end() ? found->second : Mark{};
}

std::optional<Position> Watermarks::Of(std::string_view peer) const {
  const Mark mark = Find(peer);
  return mark.withdrawn ? std::nullopt : mark.confirmed;
}

std::optional<Position> Watermarks::LastConfirmedBy(std::string_view peer) const {
  return Find(peer).confirmed;
}

Position Watermarks::Highest(std::string_view peer) const { return Find(peer).highest; }

Position Watermarks::SeedReach(std::string_view peer) const { return Find(peer).seed_reach; }

Position Watermarks::NeedsNoneThrough(std::string_view peer) const {
  return Of(peer).value_or(Find(peer).seed_start);
}

bool Watermarks::Move(const std::string& peer, WatermarkMove move) {
  switch (move.kind) {
    case WatermarkMove::Kind::kRaise:
      if (Of(peer) >= move.position) return false;
      [[fallthrough]];
    case WatermarkMove::Kind::kSet:
      marks_[peer] = {.confirmed = move.position,
                      .highest = std::max(Highest(peer), move.position)};
      break;
    case WatermarkMove::Kind::kClear:
      marks_.erase(peer);
      break;
    case WatermarkMove::Kind::kWithdraw:
      marks_[peer] = {.confirmed = LastConfirmedBy(peer).value_or(move.position),
                      .withdrawn = true,
                      .highest = Highest(peer)};
      break;
  }
  return true;
}

void Watermarks::SetSeedReach(const std::string& peer, Position position) {
  marks_[peer].seed_reach = position;
}

void Watermarks::SetSeedStart(const std::string& peer, Position position) {
  marks_[peer].seed_start = position;
}

}  // namespace harbor
