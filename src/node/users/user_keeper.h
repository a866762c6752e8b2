#pragma once

#include "cluster/members/records/user_rules.h"
#include "cluster/members/site/cluster.h"
#include "mirror/wire/messages.h"
#include "node/messages/user_comparison.h"

namespace harbor {

struct SiteUsers {
  // A primary that has been replaced must stop before it learns that a user no longer confirms.
  ReignNews news;
  UserRecords records;
  UserAccounts of_file;         // With a digest in the place of each hash.
  std::string refusal;          // In an answer: why it has not stored the caller's records.
  bool is_to_stranger = false;  // An answer with nothing but the refusal.
  HARBOR_FIELDS(news, records, of_file, refusal, is_to_stranger);
};

// Both sides merge the records. A peer that only receives is not called, and may not call. A site
// that is no peer, as one that was removed, neither gets nor changes any.
struct SwapUsers {
  static constexpr std::string_view kMethod = "mirror.swap_users";
  using Reply = SiteUsers;

  SiteUsers users;
  bool awaits_log = false;  // Answer with the records that `recover` would find.
  std::string name;         // Of the caller.

  void CheckSender(const Signer& caller) const { caller.RequireSpeaksFor(name); }
  HARBOR_FIELDS(users, awaits_log, name);
};

// Has a node swap with every other site that may lead, and await their logs.
struct ShareUsers {
  static constexpr std::string_view kMethod = "node.share_users";
  static constexpr Duration kPatience = 4s;
  using Reply = std::vector<UserComparison>;
  HARBOR_FIELDS();
};

// On the node in charge, swaps users with the other sites. A cluster that has none sends nothing.
class UserKeeper {
 public:
  UserKeeper(Cluster& cluster, RpcServer& server);

  void SetFileUsers(UserAccounts accounts);
  // Only the node in charge has any, of the sites that have answered it.
  Added<std::vector<UserComparison>> status() const;

 private:
  using Answers = std::map<std::string, Result<SiteUsers>>;

  Task<> Run();
  bool IsOnDuty() const;
  SiteUsers Own() const;
  Task<Answers> SwapWithAll(bool awaits_log);
  Task<SiteUsers> Answer(SwapUsers request);
  Task<std::vector<UserComparison>> Share();

  Cluster& cluster_;
  UserAccounts of_file_;                    // As in SiteUsers.
  std::map<std::string, SiteUsers> heard_;  // Each site's last answer.
  Scope scope_;
};

}  // namespace harbor
