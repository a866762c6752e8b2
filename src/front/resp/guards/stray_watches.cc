#include "front/resp/guards/stray_watches.h"

#include "core/base/checksum.h"
#include "front/resp/session/client.h"
#include "log/state/watch_table.h"

namespace harbor::resp {
namespace {

constexpr size_t kMostBytes = 4 * kMiB;
constexpr size_t kMostHabits = 16'384;
constexpr int kMostTried = 64;
// For a program that sends one shape both ways, and leaves watches on its keys all the time.
constexpr int kMostErrorsInAnHour = 64;

}  // namespace

bool StrayWatches::Habit::MayBeStopped() const {
  return !needs_no_watch && errors < (watches ? kMostErrorsInAnHour : 1);
}

StrayWatches::Habit& StrayWatches::HabitOf(uint64_t sender, const RequestList& commands) {
  // Longer ones are batches, of any length.
  constexpr size_t kLongestShape = 4;
  uint64_t shape = sender;
  for (size_t i = 0; i < std::min(commands.requests().size(), kLongestShape); ++i) {
    const Command* command = commands.requests()[i].command;
    shape = Mix(shape ^ (command != nullptr && command->on_keys ? Crc32c(command->name) : 0));
  }
  if (habits_.size() == kMostHabits && !habits_.contains(shape)) habits_.clear();
  Habit& habit = habits_[shape];
  if (habit.watches && habit.counted_since + 1h <= Now()) habit = {true, habit.needs_no_watch};
  return habit;
}

void StrayWatches::NoteClosed(const Client& client) {
  const Watching& watching = client.watching;
  if (!watching.slot || client.access < Access::kReadWrite) return;
  Closed& closed = closed_.emplace_back(
      Closed{watching.watches, {}, client.last_input, Now(), watching.held_bytes()});
  for (const auto& watch : closed.watches) {
    closed.places.emplace_back(client.Sender(), Crc32c(watch->key), client.id);
    by_key_[closed.places.back()] = &closed;
  }
  bytes_ += closed.bytes;
  DropOld();
}

void StrayWatches::Unlist(const Closed& closed) {
  for (const Place& place : closed.places) {
    by_key_.erase(place);
  }
}

void StrayWatches::DropOld() {
  while (!closed_.empty() &&
         (bytes_ > kMostBytes || closed_.front().at + LostWatches::kLifetime <= Now())) {
    Unlist(closed_.front());
    bytes_ -= closed_.front().bytes;
    closed_.pop_front();
  }
}

// Any of several may be its own, so it gets all. The latest is used up, which has seen least
// change.
size_t StrayWatches::AdoptClosed(const Client& client, Multi& multi) {
  DropOld();
  if (by_key_.empty() || client.has_adopted) return 0;
  const std::set<uint32_t> watched = KeysWatchedBy(multi);
  std::map<uint64_t, const Closed*> found;  // By client.
  for (const uint32_t key : KeysNamedBy(multi.commands)) {
    if (watched.contains(key)) continue;
    const auto first = by_key_.lower_bound({multi.sender, key, 0});
    auto next = by_key_.upper_bound({multi.sender, key, client.id});
    for (int tried = 0; next != first && tried < kMostTried; ++tried) {
      const auto& [place, closed] = *--next;
      if (closed->last_input <= client.connected) found[std::get<2>(place)] = closed;
    }
  }
  for (const auto& [id, closed] : found) {
    std::ranges::copy(closed->watches, std::back_inserter(multi.adopted));
  }
  if (!found.empty()) Unlist(*found.rbegin()->second);
  return found.size();
}

void StrayWatches::Adopt(Client& client, Multi& multi) {
  if (!multi.commands.writes()) return;
  Habit& habit = HabitOf(multi.sender, multi.commands);
  if (!multi.watches.empty()) {
    habit.watches = true;
    client.has_adopted = AdoptClosed(client, multi) > 0;
  } else if (habit.MayBeStopped()) {
    const size_t found = AdoptClosed(client, multi);
    // If there was only one, the program's next try shows whether it needs a watch.
    habit.errors += found > 1 && std::ranges::any_of(multi.adopted, &KeyWatch::HasSeenChange);
    habit.needs_no_watch =
        found == 0 && !client.node.jobs->lost_watches.HasAny(multi.sender, multi.slot);
    client.has_adopted |= found > 0;
  }
}

}  // namespace harbor::resp
