#pragma once

#include <stop_token>

#include "cli/chaos/dice.h"
#include "cli/chaos/recorder.h"

namespace harbor::load {

// A client of both sites that makes one call at a time, and records it. Each action returns
// whether it got its answer.
class User {
 public:
  // A reckless user is often impatient, and sometimes asks a node that it knows is not the owner.
  User(Recorder& recorder, Dice dice, bool reckless)
      : recorder_(recorder), dice_(dice), reckless_(reckless), client_({}) {}

  // One action, on a log and a group picked at random.
  void Act();
  // After a handoff, writes through the new owner and then calls the former one, which may be
  // paused, over a connection that it accepted earlier. So that call is the first it sees on
  // waking.
  void Haunt();

  bool Write(uint32_t log, uint32_t group, Object object);
  bool Read(uint32_t log, uint32_t group, Object object);
  bool ReadSnapshot(Site& site, uint32_t log, uint32_t group);
  bool WaitForStandby(uint32_t log);
  // Reads positions, the watermark and the entries above it from both sites.
  void Inspect(uint32_t log);

  // These do what client libraries do, and check that no reply would mislead one.
  // Leaves time for the log to move between WATCH and MULTI.
  void WatchSlowly(uint32_t log);
  // Sends WAIT on a connection that did not write, behind a wait for any peer.
  void WaitWithoutWriting(uint32_t log);
  // Scans the whole source, trying each page until it is answered.
  void Scan(const std::stop_token& stop);

  // Why the last action failed.
  const std::string& problem() const { return problem_; }

 private:
  struct Answer {
    Span span;
    Outcome outcome;  // Of the last command.
    std::vector<Reply> replies;
    std::string server;

    bool done() const { return outcome == Outcome::kDone; }
    const Reply& last() const { return replies.back(); }
  };

  std::string PickServer(Site& site, uint32_t log);
  // Sends the commands in one pipeline; on the same connection, if they follow an answer.
  Answer Ask(Site& site, uint32_t log, const std::vector<Command>& commands,
             const Answer* follows = nullptr);
  // Asks the source. If a wait is refused for its missing key, reads that and asks again.
  Answer AskWaiting(uint32_t log, BytesView key, std::vector<Command> commands);
  // Runs `action`, and reports a reply of an impossible shape as a violation.
  bool Guarded(uint32_t log, const std::function<bool()>& action);
  std::vector<Command> WriteCommands(uint32_t log, uint32_t group, Object object, Token token);
  bool IncrementUnderWatch(uint32_t log, uint32_t group);
  // Returns false if the first of them has been trimmed.
  bool ReadEntries(Site& site, uint32_t log, Position from);

  Recorder& recorder_;
  Dice dice_;
  const bool reckless_;
  Client client_;
  std::string problem_;
  std::string haunted_;  // Gets the next call, in place of the owner.
  std::map<std::string, Instant> shunned_until_;
};

}  // namespace harbor::load
