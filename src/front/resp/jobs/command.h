#pragma once

#include <algorithm>
#include <vector>

#include "front/resp/auth/users.h"
#include "front/resp/protocol/arguments.h"
#include "front/resp/protocol/reply.h"
#include "front/resp/protocol/size_limits.h"
#include "log/state/transaction.h"

namespace harbor::resp {

struct BlockingState;
struct Client;
struct Command;
class Cursors;
class KeeperTally;
class Scripts;

// A command on one log's keys. It may run on any thread.
struct Call {
  Transaction& data;
  Args args;
  Reply& reply;
  Cursors& cursors;
  Scripts& scripts;
  // What the request's scripts have taken so far. Those of a transaction share one limit.
  Duration& script_time;
  // If set, gathers the hashes of the keys that the request has shown to exist or be missing.
  std::vector<size_t>* used_keys;
  // For a confirming user, is told each key before it is used.
  KeeperTally* keepers;
  // Within a script, the cursor that it was last answered with.
  uint64_t* last_cursor = nullptr;
  // For a command that may block, unless it is in a transaction or a script.
  BlockingState* blocking = nullptr;
  SizeLimits limits{};
  bool in_multi = false;

  bool in_script() const { return last_cursor != nullptr; }

  // Runs the command that `args` names.
  void Run(const Command& command) const;
  // Throws a Rejection if the key exists with another type.
  Transaction::Key Get(BytesView key, Transaction::Type type) const;
  // Returns whether the key existed, and leaves a note in the log if not.
  bool Delete(BytesView key) const;
};

// Is called before each of a script's writes, and may throw to refuse it.
using WriteCheck = void (*)();

// The keys of EVAL and the like, which follow their count. Throws a Rejection if that is wrong.
Args CountedKeys(Args args);

// A row of the command table. A handler that throws a Rejection has changed nothing and written no
// reply.
struct Command {
  // Which arguments are keys. A negative `last` counts from the end.
  struct Keys {
    int first = 0;
    int last = 0;
    int step = 0;
    bool counted = false;          // See CountedKeys.
    Args (*find)(Args) = nullptr;  // Further keys, whose place depends on the arguments.
  };

  std::string_view name;  // In lower case. A subcommand is "group|name".
  std::string_view usage;
  int arity = 0;  // The number of words, or if negative the least.
  Access access = Access::kReadOnly;
  Keys keys;

  // Runs in a job of the keys' log.
  void (*on_keys)(const Call&) = nullptr;
  // Runs on the loop, as soon as it is parsed.
  void (*at_once)(Client&, Args, Reply&) = nullptr;
  // Runs on the loop after the connection's earlier requests, and holds up the later ones. Within
  // MULTI, `at_once` stands in for it.
  Task<> (*alone)(Client&, Args, Reply&) = nullptr;

  // Runs on the loop, as soon as it is parsed, and gives the command to run in its place.
  const Command& (*choose)(Client&, Args) = nullptr;

  // Whether these arguments need no reads.
  bool (*blind)(Args) = nullptr;
  // It runs as a read only because the cluster took no writes when it arrived.
  bool writes_on_primary = false;
  // Not queued by MULTI.
  bool steers_multi = false;
  // It has no keys, but changes the node or a connection.
  bool changes_node = false;
  // `alone` may make a large reply, so it starts only once the node has room for the largest.
  bool prepaid = false;
  // `alone` waits for a peer. It starts as soon as it is parsed, awaits the earlier requests
  // itself, and holds up only the replies of later ones.
  bool overlaps = false;

  // Whether, with these arguments, `on_keys` may wait for a key, and hold up the later requests.
  bool (*may_block)(Args) = nullptr;
  // Adds the rows that it will read, if they are more than its keys' own.
  void (*foresee)(Args, std::vector<ReadHint>&) = nullptr;
  // It scans its keys' members in the log's turn.
  bool scans = false;

  // Filled in by the table.
  std::string_view group;
  // It says what its first key is to hold or lack. So it leaves a note in the log if that is
  // already so, lest a restore or a replay undo it.
  bool dictates = false;
  std::vector<Command> subcommands;

  bool writes() const { return access == Access::kReadWrite; }
  bool Takes(int words) const { return arity > 0 ? words == arity : words >= -arity; }

  template <class Visit>
  void ForEachKey(Args args, Visit visit) const {
    if (keys.counted) std::ranges::for_each(CountedKeys(args), visit);
    const int last = keys.last < 0 ? args.size() + keys.last : keys.last;
    for (int i = keys.first; i > 0 && i <= last; i += keys.step) {
      visit(args[i]);
    }
    if (keys.find != nullptr) std::ranges::for_each(keys.find(args), visit);
  }
};

constexpr Command::Keys kOneKey = {1, 1, 1};
constexpr Command::Keys kAllKeys = {1, -1, 1};
constexpr Command::Keys kTwoKeys = {1, 2, 1};
constexpr Command::Keys kAllButLast = {1, -2, 1};

constexpr Command::Keys KeysFoundBy(Args (*find)(Args), Command::Keys others = {}) {
  others.find = find;
  return others;
}

inline Command AtOnce(std::string_view name, std::string_view usage, int arity, Access access,
                      decltype(Command::at_once) handler) {
  return {.name = name, .usage = usage, .arity = arity, .access = access, .at_once = handler};
}

inline Command Alone(std::string_view name, std::string_view usage, int arity, Access access,
                     decltype(Command::alone) handler, Command::Keys keys = {}) {
  return {name, usage, arity, access, keys, nullptr, nullptr, handler};
}

// A command that is only its subcommands.
inline Command Group(std::string_view name) { return {name, "subcommand [argument ...]", -2}; }

using Commands = std::vector<Command>;

// Every top-level command.
const Commands& CommandTable();
// By the name in the table, in any case. Null if there is none.
const Command* FindCommand(BytesView name);
// The command or subcommand of a request, or null.
const Command* FindCommandOf(Args args);
// The same, but it throws a Rejection if there is none, or the number of arguments is wrong.
const Command& ResolveCommand(Args args);

// The table's rows. Each stands beside its handlers, and a group before its subcommands.
Commands StringCommands();
Commands HashCommands();
Commands ListCommands();
Commands SetCommands();
Commands SortedSetCommands();
Commands SortedRangeCommands();
Commands SortedUnionCommands();
Commands StreamCommands();
Commands StreamReadCommands();
Commands GroupCommands();
Commands PendingCommands();
Commands StreamInfoCommands();
Commands KeyCommands();
Commands DumpCommands();
Commands ScanCommands();
Commands MultiCommands();
Commands ScriptCommands();
Commands LogCommands();
Commands ConnectionCommands();
Commands ClusterCommands();
Commands InfoCommands();

inline Command ChangingNode(Command command) {
  command.changes_node = true;
  return command;
}

}  // namespace harbor::resp
