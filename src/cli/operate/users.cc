#include "cli/operate/users.h"

#include "cli/operate/first_answer.h"
#include "cli/operate/recorded_change.h"
#include "node/users/user_keeper.h"

namespace harbor {
namespace {

struct Recorded {
  UserRecord record;
  std::vector<UserComparison> sites;
};

Task<> AwaitOthers(Site& site, Recorded& recorded) {
  co_await site.DescribeLogs();
  recorded.sites = co_await CompareUsers(site);
  co_await site.Refresh();
}

}  // namespace

Task<std::vector<UserComparison>> CompareUsers(Site& site) {
  return FirstAnswer(site, ShareUsers{}, {.timeout = 2 * ShareUsers::kPatience});
}

Task<UserChanged> ChangeUser(Site& site, std::string name, UserChange change) {
  Recorded recorded;
  const auto record = [&, id = Random()](Settings& settings) {
    const UserRecords before = UsersOf(settings);
    // etcd's answer to the first try may have been lost.
    if (!before.contains(name) || before.at(name).id != id) {
      RecordUser(settings, name, change(before), id);
    }
    recorded.record = settings.users->at(name);
  };
  const ChangeWords words{"the change of the user " + name, "Run this again to check"};
  co_await RecordAndAwait(site, words, record,
                          [&](const Settings&) { return AwaitOthers(site, recorded); });
  if (UsersOf(site.settings())[name] != recorded.record) {
    Fail(Fault::kRefused, "another change of the user {} has overridden this one; run it again",
         name);
  }
  UserChanged changed;
  for (const UserComparison& other : recorded.sites) {
    if (std::ranges::count(other.unconfirmed, name) == 0) {
      changed.confirmed.push_back(other.site);
    } else {
      changed.unconfirmed[other.site] =
          other.problem.empty() ? "it has another change" : other.problem;
    }
  }
  co_return changed;
}

}  // namespace harbor
