#include "node/roster.h"

#include <algorithm>

#include "node/checked_file.h"

namespace harbor {
namespace {

constexpr uint8_t kRosterVersion = 1;
constexpr const char* kFile = "roster";
constexpr Duration kLookInterval = 250ms;
constexpr Duration kRetryPause = 5s;

// In what `recover` needs.
bool AreAlike(const Roster& one, const Roster& other) {
  const auto gist = [](const Member& member) {
    return std::tie(member.name, member.domain, member.address, member.duty);
  };
  return one.cluster == other.cluster &&
         std::ranges::equal(one.members, other.members, {}, gist, gist);
}

Task<Roster> Read(std::shared_ptr<Disk> disk) {
  const Bytes record = co_await ReadCheckedFile(std::move(disk), kFile);
  co_return UnpackVersioned<Roster>(kRosterVersion, "the roster file", record);
}

}  // namespace

Roster RosterOf(const View& view) {
  Roster roster{view.settings.id, view.settings.generation};
  for (const auto& [id, member] : view.members) {
    roster.revision = std::max(roster.revision, view.RevisionOf(MemberKey(member.name)));
    roster.members.push_back(member);
  }
  return roster;
}

Task<> RosterKeeper::Load() {
  if (auto roster = co_await Try(Read(disk_)); roster.ok()) saved_ = std::move(*roster);
}

Roster RosterKeeper::Latest() const {
  const Roster seen = RosterOf(cluster_.view());
  const bool has_moved = seen.cluster != ClusterId{} && seen.cluster != saved_.cluster;
  return has_moved || seen.IsLaterThan(saved_) ? seen : saved_;
}

Task<> RosterKeeper::Run() {
  // Once at the start too, since a duty may have come and gone while this node was down.
  bool is_due = true;
  while (true) {
    while (!is_due && AreAlike(Latest(), saved_)) {
      co_await cluster_.changed().Wait();
      co_await Sleep(kLookInterval);
    }
    Roster roster = Latest();
    const Bytes record = PackVersioned(kRosterVersion, roster);
    is_due = !(co_await Try(WriteCheckedFile(disk_, kFile, record))).ok();
    saved_ = std::move(roster);
    if (is_due) co_await Sleep(kRetryPause);
  }
}

}  // namespace harbor
