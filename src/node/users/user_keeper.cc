#include "node/users/user_keeper.h"

#include "core/base/checksum.h"
#include "mirror/sites/known_sites.h"
#include "mirror/sites/reign_news.h"
#include "mirror/wire/own_settings.h"
#include "node/messages/log_messages.h"
#include "node/requests/bound_settings.h"

namespace harbor {
namespace {

constexpr Duration kSwapInterval = 3s;

std::vector<Peer> SitesThatMayLead(Cluster& cluster) {
  std::vector<Peer> sites = KnownSites(cluster);
  std::erase_if(sites, [&](const Peer& site) { return cluster.network().IsReceiver(site.name); });
  return sites;
}

// The settings name every site but the one that feeds a standby in a chain.
Task<bool> IsStranger(Cluster& cluster, std::string name) {
  if (std::ranges::count(SitesThatMayLead(cluster), name, &Peer::name) > 0) co_return false;
  if (!cluster.settings().TakesEntries()) co_return true;
  const LogDescription log =
      co_await cluster.Call(cluster.view().OwnerOf(LogId{}).node, DescribeLog{});
  co_return log.origin.name != name;
}

Task<> Hear(Cluster& cluster, SiteUsers theirs) {
  co_await HearNews(cluster, std::move(theirs.news));
  co_await ChangeOwnSettingsIfNeeded(cluster, [heard = theirs.records](Settings& settings) {
    UserRecords merged = UsersOf(settings);
    Merge(merged, heard);
    if (merged == UsersOf(settings)) return;
    RequireUsersMayChange(settings);
    settings.users = std::move(merged);
  });
}

Task<SiteUsers> SwapWith(Cluster& cluster, Peer site, SwapUsers request) {
  SiteUsers theirs =
      co_await AskAnyNode(cluster, std::move(site), std::move(request), ShareUsers::kPatience);
  if (!theirs.is_to_stranger) std::ignore = co_await Try(Hear(cluster, theirs));
  co_return theirs;
}

std::vector<std::string> Unconfirmed(const UserRecords& own, const UserRecords& theirs) {
  std::vector<std::string> names;
  for (const auto& [name, record] : own) {
    if (!theirs.contains(name) || theirs.at(name) != record) names.push_back(name);
  }
  return names;
}

UserComparison Compare(const Settings& settings, const SiteUsers& own, const std::string& site,
                       const SiteUsers& theirs) {
  UserComparison found{site, theirs.refusal, Unconfirmed(own.records, theirs.records)};
  const bool leads = settings.TakesWrites();
  if (theirs.is_to_stranger || (!leads && settings.leader != site)) return found;
  found.standby = leads ? site : settings.name;
  const UserAccounts& at_standby = (leads ? theirs : own).of_file;
  for (const auto& [name, account] : (leads ? own : theirs).of_file) {
    if (own.records.contains(name) || theirs.records.contains(name)) continue;
    if (!at_standby.contains(name)) {
      found.lacking.push_back(name);
    } else if (at_standby.at(name) != account) {
      found.differing.push_back(name);
    }
  }
  return found;
}

}  // namespace

UserKeeper::UserKeeper(Cluster& cluster, RpcServer& server) : cluster_(cluster) {
  server.Handle<SwapUsers>([this](SwapUsers request) { return Answer(std::move(request)); });
  server.Handle<ShareUsers>([this](ShareUsers) { return Share(); });
  scope_.Spawn(Run());
}

void UserKeeper::SetFileUsers(UserAccounts accounts) {
  for (auto& [name, account] : accounts) {
    account.password_hash = std::to_string(Crc32c(account.password_hash));
  }
  of_file_ = std::move(accounts);
  cluster_.changed().Notify();
}

Added<std::vector<UserComparison>> UserKeeper::status() const {
  if (!IsOnDuty()) return {};
  std::vector<UserComparison> all;
  for (const Peer& site : SitesThatMayLead(cluster_)) {
    const auto heard = heard_.find(site.name);
    // The last site of a chain is a stranger to the first, and its changes go through the others.
    if (heard == heard_.end() || heard->second.is_to_stranger) continue;
    all.push_back(Compare(cluster_.settings(), Own(), site.name, heard->second));
  }
  return all;
}

bool UserKeeper::IsOnDuty() const {
  const Settings& own = cluster_.settings();
  return (own.users || !of_file_.empty()) && own.level >= FormatLevel::kContinuity &&
         IsInCharge(cluster_);
}

SiteUsers UserKeeper::Own() const {
  return {NewsOf(cluster_.settings()), UsersOf(cluster_.settings()), of_file_};
}

Task<> UserKeeper::Run() {
  while (true) {
    if (!IsOnDuty()) {
      heard_.clear();
      co_await cluster_.changed().Wait();
      continue;
    }
    const UserRecords sent = UsersOf(cluster_.settings());
    for (auto& [site, answer] : co_await SwapWithAll(/*awaits_log=*/false)) {
      if (answer.ok()) heard_[site] = std::move(*answer);
    }
    for (const Instant next = Now() + kSwapInterval;
         Now() < next && UsersOf(cluster_.settings()) == sent;) {
      co_await cluster_.changed().Wait(next);
    }
  }
}

Task<UserKeeper::Answers> UserKeeper::SwapWithAll(bool awaits_log) {
  const std::vector<Peer> sites = SitesThatMayLead(cluster_);
  Gather<SiteUsers> swaps;
  for (size_t i = 0; i < sites.size(); ++i) {
    swaps.Add(i, SwapWith(cluster_, sites[i], {Own(), awaits_log, cluster_.settings().name}));
  }
  Answers answers;
  while (auto swap = co_await swaps.Next()) {
    answers.emplace(sites[swap->tag].name, std::move(swap->result));
  }
  co_return answers;
}

Task<SiteUsers> UserKeeper::Answer(SwapUsers request) {
  if (co_await IsStranger(cluster_, request.name)) {
    co_return {.refusal = fmt::format("it has no peer named {}", request.name),
               .is_to_stranger = true};
  }
  Result<> stored = co_await Try(Hear(cluster_, std::move(request.users)));
  if (!stored.ok() && !stored.Is(Fault::kRefused)) *stored;
  SiteUsers own = Own();
  if (!stored.ok()) own.refusal = stored.error().what();
  if (request.awaits_log) own.records = UsersOf(co_await BoundBySomeLog(cluster_));
  co_return own;
}

Task<std::vector<UserComparison>> UserKeeper::Share() {
  co_await cluster_.Commit({.get = {SettingsKey()}});
  std::vector<UserComparison> all;
  for (auto& [site, answer] : co_await SwapWithAll(/*awaits_log=*/true)) {
    all.push_back(answer.ok() ? Compare(cluster_.settings(), Own(), site, *answer)
                              : UserComparison{site, "it does not answer, or cannot store them now",
                                               Unconfirmed(Own().records, {})});
  }
  co_return all;
}

}  // namespace harbor
