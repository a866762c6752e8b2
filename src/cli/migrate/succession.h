#pragma once

#include "cli/migrate/sentinels.h"
#include "cli/migrate/source.h"

namespace harbor::migrate {

// Who leads a source, through its failovers. A primary that was replaced while it was stalled or
// cut off still calls itself one. So this remembers every replica that the import has seen listed,
// and asks those and the Sentinels.
class Succession {
 public:
  // With `is_primary`, the operator's word stands in for that of Sentinels which cannot be asked.
  Succession(const load::Credentials& credentials, bool is_primary)
      : credentials_(credentials),
        is_primary_(is_primary),
        bystanders_(credentials),
        sentinels_(credentials) {}

  // Call this for each new Source, and the next whenever it has been examined.
  void Begin(const Source& source);
  void Observe(const Source& source);

  // Throws kUnavailable if another server has, or may have, taken over from one of the source's.
  void RequireNoSuccessor(const Source& source);
  // Those that said themselves, in that call, that they follow the source.
  std::vector<std::string> ReachedReplicas() const;
  // Every server that is known to lead the source, or to be able to.
  const std::set<std::string>& members() const { return members_; }
  // A server's count of evicted keys when it was first seen as a replica, or else 0.
  uint64_t EvictedAsReplica(const std::string& run_id) const;
  // Whether any has been heard to name a primary, in any session.
  bool has_sentinels() const { return !sentinels_.announced().empty(); }
  bool has_begun() const { return !last_.names.empty(); }

  // Where a standalone source that was at this address is now. Only that server or the Sentinels
  // can name another, since a replica may also be split off on purpose. Throws kUnavailable.
  std::string FindPrimary(const std::string& last);

 private:
  struct Replica {
    bool is_vouched_for = false;  // A primary has just heard from it.
    bool follows = false;         // By its own last answer.
    bool has_followed = false;    // So its address is right from here too.
    std::string primary;          // The address by which it knows that.
  };

  // Yields false if the source has Sentinels, and only their old announcements speak for it.
  bool RequireConsentOfSentinels(const std::string& shard, const ServerInfo& info);
  void Hear(const Source& source, const std::string& address, Result<load::Reply>& reply);
  // Yields the address and INFO of that server, or of its primary if it is a replica.
  std::pair<std::string, ServerInfo> PrimaryOf(std::string address) const;

  const load::Credentials credentials_;
  const bool is_primary_;
  Bystanders bystanders_;
  Sentinels sentinels_;
  Lineage last_;
  std::set<std::string> members_;
  std::map<std::string, uint64_t> evicted_as_replica_;
  std::map<std::string, Replica> replicas_;  // By address.
};

}  // namespace harbor::migrate
