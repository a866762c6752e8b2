#pragma once

#include "cli/load/router.h"

namespace harbor::migrate {

constexpr Duration kSourcePatience = 30s;

struct SourceOptions {
  std::vector<std::string> servers;  // Any that answers will do.
  load::Credentials credentials;
  bool only_this_database = false;  // Otherwise keys in another one are a failure.
};

// Yields the reply of a command that must succeed. An error that may pass is thrown as
// kUnavailable, and any other as kRefused.
load::Reply Demand(load::Client& client, const std::string& server, const load::Command& command);
// Whether an error says that the server cannot answer for now, or for that key.
bool MayPass(const load::Reply& reply);

// The Redis, Valkey or Harbor that an import reads, as it was at one time. Scans and reports of
// changes miss no key only while it stays so. Other threads may use its router and const methods.
class Source {
 public:
  // Throws kRefused for one that cannot be imported.
  Source(SourceOptions options, std::function<WallMs()> target_date);

  load::Router& router() { return router_; }
  bool is_harbor() const { return router_.is_harbor(); }
  // The servers that have keys. Harbor's logs move without harm, so one node stands for them all.
  const std::vector<std::string>& shards() const { return shards_; }
  // Whether a field of a hash can have a deadline there.
  bool has_field_deadlines() const { return has_field_deadlines_; }
  // How far the clock of the key's server is ahead of the target's date. It is 0 if they are close,
  // so that deadlines are then carried exactly.
  int64_t SkewOf(BytesView key) const;
  // About what the target's date is now.
  WallMs TargetDate() const;

  // Throws kUnavailable if a server has restarted, slots have moved or a clock has jumped.
  void RequireUnchanged();

 private:
  struct Survey {
    std::string identity;
    uint32_t slots = 0;
    int64_t skew_ms = 0;
  };

  Survey Examine(const std::string& server);
  void ExamineSlots(const std::string& server, Survey& survey);
  // How far a clock is ahead of this machine's monotonic one.
  static int64_t OffsetOf(const std::function<WallMs()>& read_clock);

  const SourceOptions options_;
  const std::function<WallMs()> target_date_;
  load::Router router_;
  load::Client client_;
  std::atomic<int64_t> target_offset_ms_;
  bool has_field_deadlines_ = false;
  std::vector<std::string> shards_;
  std::map<std::string, Survey> surveys_;
};

}  // namespace harbor::migrate
