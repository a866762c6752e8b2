#include "front/resp/refused_writes.h"

#include <algorithm>

namespace harbor::resp {
namespace {

constexpr size_t kMostKeys = 64;

}  // namespace

void RefusedWrites::Note(const RequestList& list, const RequestList::Request& request,
                         bool refused) {
  if (!request.writes()) return;
  if (request.multi) {
    for (const RequestList::Request& part : request.multi->commands.requests()) {
      Note(request.multi->commands, part, refused);
    }
    return;
  }
  std::vector<BytesView> scratch;
  request.command->ForEachKey(list.ArgsOf(request, scratch), [&](BytesView key) {
    const size_t hash = std::hash<BytesView>()(key);
    keys_.erase(hash);
    if (!refused) return;
    if (keys_.size() == kMostKeys) {
      const auto oldest = std::ranges::min_element(keys_, {}, [](auto& one) { return one.second; });
      unknown_at_ = std::max(unknown_at_, std::optional(oldest->second));
      keys_.erase(oldest);
    }
    keys_[hash] = Now();
  });
}

bool RefusedWrites::Concern(Instant wait_arrived) const {
  const auto recent = [&](Instant refused_at) { return refused_at + kMemory > wait_arrived; };
  return (unknown_at_ && recent(*unknown_at_)) ||
         std::ranges::any_of(keys_, recent, [](auto& one) { return one.second; });
}

}  // namespace harbor::resp
