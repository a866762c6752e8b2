#pragma once

#include "cluster/etcd/connection_pool.h"

namespace harbor {

// Sends requests to one member of etcd, and moves on to the next when that one fails.
class EtcdGateway {
 public:
  enum class Kind {
    kWrite,      // Never sent twice, since the second answer would hide that the first applied.
    kRead,       // Soon tried on another member if the answer is late.
    kLargeRead,  // Given long, since repeating it would add to the load that makes it late.
  };

  EtcdGateway(AsioLoop& loop, TlsCredentials& credentials, std::vector<std::string> endpoints);

  // Yields the response's body. Throws kUnreachable or kTimeout; kInvalid if etcd rejects it.
  // Notes in `answered_by` which member that is from.
  Task<Bytes> Post(Kind kind, std::string path, std::string json, size_t* answered_by = nullptr);

  // The member in use.
  size_t member() const { return member_; }
  size_t members() const { return addresses_.size(); }
  const std::vector<std::string>& addresses() const { return addresses_; }
  // How long the last answer took.
  Duration delay() const { return delay_; }
  void UseNextMember();
  std::unique_ptr<HttpConnection> Connect(size_t member);
  // Stops using `member`, and returns `error` with the member's address added.
  Error GiveUpOn(size_t member, const Error& error);

 private:
  struct Attempt {
    size_t member;
    Instant connect_by;
    Instant answer_by;
    bool may_have_run = false;
    bool leaderless = false;
  };

  Task<Bytes> TryOn(Attempt& attempt, Kind kind, const std::string& path, const std::string& json);

  AsioLoop& loop_;
  TlsCredentials& credentials_;
  std::vector<std::string> addresses_;
  size_t member_ = 0;
  std::vector<ConnectionPool> pools_;  // By member.
  Duration delay_{};
  size_t in_flight_ = 0;
  Signal finished_;
};

}  // namespace harbor
