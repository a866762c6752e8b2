#pragma once

#include "front/resp/guards/watched_slots.h"
#include "front/resp/session/pipeline.h"

namespace harbor::resp {

// A transaction between MULTI and EXEC.
struct OpenMulti {
  // Of the latest keys, if there are any.
  std::optional<uint16_t> slot;
  bool crosses_slots = false;
  // It must run in some log, even if it has no keys.
  bool has_script = false;
  // Some commands have no keys, and some of those change the node or the connection.
  bool has_keyless = false;
  bool changes_node = false;
  // It has a TIME that is answered before its turn in the log.
  bool shows_time = false;
  // A command was refused, so EXEC will be.
  bool spoiled = false;
  RequestList commands;
};

// What WATCH has set up for the next EXEC.
struct Watching {
  std::optional<uint16_t> slot;
  // A key could not be watched, or its log has moved, so it counts as changed.
  bool failed = false;
  size_t bytes = 0;
  std::vector<std::shared_ptr<KeyWatch>> watches;

  // With the log's table of them.
  size_t held_bytes() const { return bytes + 256 * watches.size(); }
};

// What commands know of a connection.
struct Client {
  Node& node;
  Pipeline& pipeline;
  const uint64_t id;
  const std::string address;
  // Closes the connection soon, whatever it is doing.
  const std::function<void()> kill;

  const Instant connected = Now();
  Instant last_input = connected;
  const uint64_t drops_before = DropsOf(node.view().settings);
  Protocol protocol = Protocol::kResp2;
  std::string user;
  Access access = Access::kNone;
  bool confirms = false;
  bool may_be_alone = false;
  bool follows = false;
  bool wants_positions = false;
  // By the command that runs by itself now, whose reply is held for them.
  std::vector<Shown> shown;
  std::string name;
  std::string library;
  std::string library_version;
  std::optional<OpenMulti> multi;
  Watching watching;
  bool has_adopted = false;  // A stray watch, so its next try adopts none.
  WatchedSlots watched_slots{node.jobs->lost_watches, node.watch_copies};
  // Set once the wait before the one that is starting has ended.
  Future<> earlier_wait;
  // Take no more requests, and close after the replies so far.
  bool quitting = false;
  // A wait has found that writes from before may be dropped, so it is to quit soon.
  bool outdated = false;

  // Returns it to the state of a new connection.
  void Reset();
  void Unwatch();
  void LoseWatchesOfMovedLogs();
  // It has ended the connection by choice.
  void Depart();
  // A hash of its user and host, which is all that a program's connections are known to share.
  uint64_t Sender() const;
  // A branch has no peer, and an application must run there unchanged. So its commit is enough.
  Service service() const {
    return {confirms && node.branch() == nullptr, follows, access < Access::kReadWrite,
            wants_positions, may_be_alone};
  }
  // It follows the primary, which is not this cluster.
  bool BelongsElsewhere() const { return follows && !KeepsFollowers(node.view().settings); }
  Route RouteOf(LogId log) const { return node.RouteOf(log, follows); }
  // The slot in which a request runs. Throws as SlotOfKeys does.
  uint16_t SlotFor(const Command& command, Args args) const;
  // Where a script without keys runs: in a log of this node, if it has one.
  uint16_t NearestSlot() const;
  bool Watches(LogId log) const { return watching.slot && node.LogOf(*watching.slot) == log; }
  // The error for a request whose log is elsewhere.
  std::string Redirect(uint16_t slot, const Address& owner);
  // Runs `work`, which must be safe to repeat, on the slot's log, holding it through a handoff.
  // Throws a Rejection if the log is elsewhere.
  Task<> WithLog(uint16_t slot, std::function<Task<>(std::shared_ptr<ServedLog>)> work);
  // The same, for work whose reply shows the log and may name any of its keys.
  Task<> ShowLog(uint16_t slot, std::function<Task<>(std::shared_ptr<ServedLog>)> work);
};

// The slot of a request's keys, if it has any. Throws a Rejection if they are in several, or one is
// too long.
std::optional<uint16_t> SlotOfKeys(const Command& command, Args args);

// Adds a request to the client's open transaction. Throws a Rejection if it cannot be part of one.
void QueueInMulti(Client& client, const Command& command, Args args);

// Answers "<group> HELP".
void ReplyHelp(Client& client, Args args, Reply& reply);

}  // namespace harbor::resp
