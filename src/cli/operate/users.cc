#include "cli/operate/users.h"

#include "cli/operate/first_answer.h"
#include "cli/operate/recorded_change.h"
#include "node/users/user_keeper.h"

namespace harbor {
namespace {

struct Recorded {
  std::optional<UserRecord> before;  // The first try, whose answer from etcd may have been lost.
  UserRecord record;
  std::vector<UserComparison> sites;
};

Task<> AwaitOthers(Site& site, Recorded& recorded) {
  co_await site.DescribeLogs();
  recorded.sites = co_await CompareUsers(site);
  co_await site.Refresh();
}

// A user that has that setting keeps it when the witness is removed, and then always confirms.
void RequireWitnessIfMayBeAlone(const Settings& own, const std::string& name,
                                const std::optional<UserAccount>& account) {
  if (own.witness || !account || !account->may_be_alone) return;
  if (AccountsInForce({}, UsersOf(own))[name].may_be_alone) return;
  Fail(Fault::kRefused,
       "--confirm-when-available needs a witness, or a standby could be promoted without that "
       "user's writes; see `harbor witness add`");
}

}  // namespace

Task<std::vector<UserComparison>> CompareUsers(Site& site) {
  return FirstAnswer(site, ShareUsers{}, {.timeout = 2 * ShareUsers::kPatience});
}

Task<UserChanged> ChangeUser(Site& site, std::string name, UserChange change,
                             std::optional<UserAccount> of_file) {
  Recorded recorded;
  const auto record = [&](Settings& settings) {
    if (!recorded.before) recorded.before = UsersOf(settings)[name];
    const std::optional<UserAccount> account = change(UsersOf(settings));
    RequireWitnessIfMayBeAlone(settings, name, account);
    RecordUser(settings, name, account, of_file);
    recorded.record = settings.users->at(name);
  };
  const ChangeWords words{"the change of the user " + name, "Run this again to check"};
  co_await RecordAndAwait(site, words, record,
                          [&](const Settings&) { return AwaitOthers(site, recorded); });
  if (!StillHolds(*recorded.before, recorded.record, UsersOf(site.settings())[name])) {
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
