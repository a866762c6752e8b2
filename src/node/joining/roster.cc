#include "node/joining/roster.h"

#include <algorithm>
#include <ranges>

#include "node/joining/checked_file.h"

namespace harbor {
namespace {

constexpr uint8_t kRosterVersion = 1;
constexpr const char* kFile = "roster";
constexpr Duration kLookInterval = 250ms;
constexpr Duration kRetryPause = 5s;

// What `recover` needs.
auto GistOf(const Member& member) {
  return std::tie(member.name, member.domain, member.address, member.duty, member.duty_changes,
                  member.left_no_directory);
}

bool AreAlike(const Roster& one, const Roster& other) {
  return one.cluster == other.cluster &&
         std::ranges::equal(one.members, other.members, {}, GistOf, GistOf);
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

RosterDigest DigestOf(const Roster& roster) {
  Bytes gist;
  for (const Member& member : roster.members) {
    gist += Pack(GistOf(member));
  }
  return {roster.cluster, roster.generation, roster.revision, std::hash<Bytes>()(gist)};
}

Roster Merged(Roster one, Roster other) {
  if (std::pair(other.generation, other.revision) > std::pair(one.generation, one.revision)) {
    std::swap(one, other);
  }
  std::map<NodeId, Member> members;
  for (Member& member : one.members) {
    members[member.id()] = std::move(member);
  }
  // A restored etcd's revisions catch up, so they say nothing of duties.
  for (const Member& member : other.members) {
    Member& kept = members.try_emplace(member.id(), member).first->second;
    if (member.duty_changes <= kept.duty_changes) continue;
    kept.duty = member.duty;
    kept.duty_changes = member.duty_changes;
    kept.left_no_directory = member.left_no_directory;
  }
  one.members.clear();
  std::ranges::move(std::views::values(members), std::back_inserter(one.members));
  return one;
}

Task<> RosterKeeper::Load() {
  if (auto roster = co_await Try(Read(disk_)); roster.ok()) saved_ = std::move(*roster);
}

Roster RosterKeeper::Latest() const {
  const Roster seen = RosterOf(cluster_.view());
  if (seen.cluster == ClusterId{}) return saved_;
  return seen.cluster == saved_.cluster ? Merged(saved_, seen) : seen;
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
