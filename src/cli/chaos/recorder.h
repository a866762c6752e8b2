#pragma once

#include <atomic>
#include <deque>
#include <ostream>

#include "cli/chaos/history.h"
#include "cli/load/record.h"
#include "cli/load/router.h"

namespace harbor::load {

// One cluster as clients see it. Thread-safe.
class Site {
 public:
  struct Handoff {
    uint32_t log;
    std::string former_owner;
  };

  Site(std::string name, std::vector<std::string> servers);

  const std::string& name() const { return name_; }
  const std::vector<std::string>& servers() const { return servers_; }
  Router& router() { return router_; }
  uint32_t logs() const { return router_.logs().size(); }
  uint32_t SlotOf(uint32_t log) const { return router_.logs()[log].first; }

  // Notes that `server` answered for a log, which is a handoff if another did before.
  void NoteOwner(uint32_t log, const std::string& server, Span span);
  uint64_t handoffs() const { return handoffs_; }
  // The latest that nobody has taken, if it is recent.
  std::optional<Handoff> TakeHandoff();

 private:
  struct Owner {
    std::string server;
    Instant since;
  };

  const std::string name_;
  const std::vector<std::string> servers_;
  Router router_;
  std::mutex mutex_;
  std::vector<Owner> owners_;
  std::deque<Handoff> recent_;
  std::atomic<uint64_t> handoffs_ = 0;
};

// What a run's checks covered, and what they found.
struct Findings {
  std::map<std::string, uint64_t> counts;
  Complaints errors;  // Error replies, which break no promise.
  Complaints violations;
};

// The histories of all logs during one round. Thread-safe.
class Recorder {
 public:
  // Keys start with `prefix`, which no other round may use.
  Recorder(std::string prefix, Site& source, Site& standby);

  Site& source() { return source_; }
  Site& standby() { return standby_; }
  Token NextToken() { return ++tokens_; }
  uint32_t NewestGroup(uint32_t log);
  Bytes Key(uint32_t log, uint32_t group, std::string_view name) const;

  void Add(uint32_t log, uint32_t group, Object object, Operation operation);
  void Add(uint32_t log, uint32_t group, Snapshot snapshot);
  void Add(uint32_t log, Reading reading);
  void Add(uint32_t log, SeenEntry entry);
  void AddCover(uint32_t log, Span span);
  // Counts a check that needs no history.
  void AddCheck(const std::string& kind);
  void AddError(const std::string& text);
  void AddViolation(const std::string& text);

  // Runs the checkers, and writes the history of each group that fails to `evidence`.
  void Check(Findings& findings, std::ostream& evidence);

 private:
  const std::string prefix_;
  Site& source_;
  Site& standby_;
  std::atomic<Token> tokens_ = 0;
  std::mutex mutex_;
  std::vector<LogHistory> logs_;
  std::vector<uint32_t> operation_counts_;
  std::map<std::string, uint64_t> checks_;
  Complaints errors_;
  Complaints violations_;
};

}  // namespace harbor::load
