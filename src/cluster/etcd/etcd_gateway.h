#pragma once

#include "cluster/etcd/member_line.h"

namespace harbor {

// Sends requests to one member of etcd, and moves on to the next when that one fails.
class EtcdGateway {
 public:
  enum class Kind {
    kWrite,      // Never sent twice, since the second answer would hide that the first applied.
    kRead,       // If it is late, other members are asked too, and the first answer counts.
    kLargeRead,  // Given long, since repeating it would add to the load that makes it late.
  };

  EtcdGateway(AsioLoop& loop, TlsCredentials& credentials, std::vector<std::string> endpoints);
  // Talks to one member of `all`, over the same connections.
  EtcdGateway(const EtcdGateway& all, size_t member);

  // Yields the response's body. Throws kUnreachable or kTimeout; kInvalid if etcd rejects it.
  // Notes in `answered_by` which member that is from.
  Task<Bytes> Post(Kind kind, std::string path, std::string json, size_t* answered_by = nullptr);

  // The member in use.
  size_t member() const { return member_; }
  size_t members() const { return addresses_.size(); }
  const std::vector<std::string>& addresses() const { return addresses_; }
  // Of the member in use. See MemberLine.
  Duration delay() const { return lines_[member_]->delay(); }
  Duration patience() const { return lines_[member_]->patience(); }
  void UseNextMember();
  std::unique_ptr<HttpConnection> ConnectForStream(size_t member);
  // Stops using `member`, and returns `error` with the member's address added.
  Error GiveUpOn(size_t member, const Error& error);

 private:
  struct Request {
    Kind kind;
    std::string path;
    std::string json;
    Instant deadline;
  };
  struct Attempt {
    size_t member;
    Instant connect_by;
    Instant answer_by;
    bool may_have_run = false;
    bool leaderless = false;
  };

  Task<Bytes> TryMembers(const Request& request, size_t* answered_by);
  Attempt PlanAttempt(const Request& request, size_t member, int factor) const;
  Task<Bytes> TryOn(Attempt& attempt, const Request& request);

  std::vector<std::string> addresses_;
  size_t member_ = 0;
  std::vector<std::shared_ptr<MemberLine>> lines_;  // By member.
  size_t in_flight_ = 0;
  Signal finished_;
};

}  // namespace harbor
