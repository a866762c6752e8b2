#include "front/resp/stray_watches.h"

#include "core/base/checksum.h"
#include "front/resp/client.h"
#include "log/state/watch_table.h"

namespace harbor::resp {
namespace {

constexpr size_t kMostBytes = 4 * kMiB;
constexpr size_t kMostHabits = 16'384;
constexpr int kMostTried = 64;
// For a program that sends one shape both ways, and leaves watches on its keys all the time.
constexpr int kMostErrorsInAnHour = 64;

size_t CountAmong(std::span<const std::shared_ptr<KeyWatch>> watches,
                  const std::set<uint32_t>& keys) {
  return std::ranges::count_if(
      watches, [&](const auto& watch) { return keys.contains(Crc32c(watch->key)); });
}

// Those that watch one of its keys, and have sent nothing since the client connected.
std::vector<Client*> QuietWatchers(const Client& client, const RequestList& commands) {
  const std::set<uint32_t> named = KeysNamedBy(commands);
  std::vector<Client*> found;
  for (const auto& [id, other] : client.node.clients) {
    if (other->watching.slot && !other->watching.is_passed_on &&
        other->last_input <= client.connected && other->Sender() == client.Sender() &&
        CountAmong(other->watching.watches, named) > 0) {
      found.push_back(other);
    }
  }
  std::ranges::sort(found, {}, &Client::last_input);
  return found;
}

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
  if (!watching.slot || watching.is_passed_on || client.access < Access::kReadWrite) return;
  const Place place{client.Sender(), *watching.slot, ++last_closing_};
  closed_[place] = {watching.watches, client.last_input};
  closings_.push_back({place, Now(), watching.held_bytes()});
  bytes_ += closings_.back().bytes;
  DropOld();
}

void StrayWatches::DropOld() {
  while (!closings_.empty() &&
         (bytes_ > kMostBytes || closings_.front().at + LostWatches::kLifetime <= Now())) {
    closed_.erase(closings_.front().place);
    bytes_ -= closings_.front().bytes;
    closings_.pop_front();
  }
}

bool StrayWatches::MayAdoptOpen(const Client& client) {
  return client.multi && client.multi->commands.writes() && !client.watching.slot &&
         !client.watching.failed && !client.has_adopted &&
         HabitOf(client.Sender(), client.multi->commands).MayBeStopped() &&
         !QuietWatchers(client, client.multi->commands).empty();
}

bool StrayWatches::IsInDoubt(const Client& client) {
  return std::ranges::any_of(
      QuietWatchers(client, client.multi->commands), [](const Client* other) {
        return Now() < other->last_input + kSilence &&
               std::ranges::any_of(other->watching.watches, &KeyWatch::HasSeenChange);
      });
}

// Any of several may be its own, so it gets all. The latest is used up, which has seen least
// change.
void StrayWatches::AdoptClosed(const Client& client, Multi& multi) {
  DropOld();
  const auto first = closed_.lower_bound({multi.sender, multi.slot, 0});
  auto next = closed_.upper_bound({multi.sender, multi.slot, UINT64_MAX});
  if (next == first) return;
  const std::set<uint32_t> watched = KeysWatchedBy(multi);
  const std::set<uint32_t> named = KeysNamedBy(multi.commands);
  std::optional<Place> latest;
  for (int tried = 0; next != first && tried < kMostTried; ++tried) {
    const auto& [watches, last_input] = (--next)->second;
    if (last_input > client.connected || CountAmong(watches, named) == 0 ||
        CountAmong(watches, watched) == watches.size()) {
      continue;
    }
    std::ranges::copy(watches, std::back_inserter(multi.adopted));
    if (!latest) latest = next->first;
  }
  if (latest) closed_.erase(*latest);
}

void StrayWatches::Adopt(Client& client, Multi& multi) {
  if (!multi.commands.writes()) return;
  Habit& habit = HabitOf(multi.sender, multi.commands);
  if (!multi.watches.empty()) {
    habit.watches = true;
    if (!std::exchange(client.has_adopted, false)) AdoptClosed(client, multi);
  } else if (habit.MayBeStopped()) {
    if (!client.has_adopted) {
      AdoptClosed(client, multi);
      const std::vector<Client*> quiet = QuietWatchers(client, multi.commands);
      if (multi.adopted.empty() && !quiet.empty()) quiet.back()->watching.is_passed_on = true;
      for (const Client* other : quiet) {
        std::ranges::copy(other->watching.watches, std::back_inserter(multi.adopted));
      }
    }
    habit.errors += std::ranges::any_of(multi.adopted, &KeyWatch::HasSeenChange);
    habit.needs_no_watch =
        multi.adopted.empty() && !client.node.jobs->lost_watches.HasAny(multi.sender, multi.slot);
  }
  client.has_adopted |= !multi.adopted.empty();
}

}  // namespace harbor::resp
