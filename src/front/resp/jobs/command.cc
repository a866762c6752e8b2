#include "front/resp/jobs/command.h"

#include <bit>
#include <boost/algorithm/string/case_conv.hpp>
#include <unordered_map>

#include "front/resp/jobs/keepers.h"
#include "front/resp/jobs/recent_keys.h"

namespace harbor::resp {
namespace {

constexpr size_t kMaxNameBytes = 32;

// Pops and conditional writes are not among them: one that does nothing has only read the key. Nor
// are those that always have an effect, or use Call::Delete.
constexpr std::string_view kDictating[] = {"hdel",
                                           "lrem",
                                           "ltrim",
                                           "persist",
                                           "sadd",
                                           "sdiffstore",
                                           "sinterstore",
                                           "srem",
                                           "sunionstore",
                                           "xack",
                                           "xdel",
                                           "xgroup|createconsumer",
                                           "xgroup|delconsumer",
                                           "xgroup|destroy",
                                           "xgroup|setid",
                                           "xsetid",
                                           "xtrim",
                                           "zadd",
                                           "zdiffstore",
                                           "zinterstore",
                                           "zrangestore",
                                           "zrem",
                                           "zremrangebylex",
                                           "zremrangebyrank",
                                           "zremrangebyscore",
                                           "zunionstore"};

Commands BuildTable() {
  const std::pair<std::string_view, Commands> groups[] = {{"string", StringCommands()},
                                                          {"hash", HashCommands()},
                                                          {"list", ListCommands()},
                                                          {"set", SetCommands()},
                                                          {"sorted-set", SortedSetCommands()},
                                                          {"sorted-set", SortedRangeCommands()},
                                                          {"sorted-set", SortedUnionCommands()},
                                                          {"stream", StreamCommands()},
                                                          {"stream", StreamReadCommands()},
                                                          {"stream", GroupCommands()},
                                                          {"stream", PendingCommands()},
                                                          {"stream", StreamInfoCommands()},
                                                          {"generic", KeyCommands()},
                                                          {"generic", DumpCommands()},
                                                          {"generic", ScanCommands()},
                                                          {"transactions", MultiCommands()},
                                                          {"scripting", ScriptCommands()},
                                                          {"generic", LogCommands()},
                                                          {"connection", ConnectionCommands()},
                                                          {"cluster", ClusterCommands()},
                                                          {"server", InfoCommands()}};
  Commands table;
  for (const auto& [group, commands] : groups) {
    for (Command command : commands) {
      command.group = group;
      command.dictates = std::ranges::count(kDictating, command.name) > 0;
      const bool is_subcommand = command.name.find('|') != std::string_view::npos;
      (is_subcommand ? table.back().subcommands : table).push_back(std::move(command));
    }
  }
  return table;
}

std::unordered_map<std::string_view, const Command*> BuildIndex() {
  std::unordered_map<std::string_view, const Command*> index;
  for (const Command& command : CommandTable()) {
    index[command.name] = &command;
    for (const Command& subcommand : command.subcommands) {
      index[subcommand.name] = &subcommand;
    }
  }
  return index;
}

// If so, its reply does not tell of the others.
bool MayStopAtOneKey(const Command& command, Args args) {
  size_t keys = 0;
  command.ForEachKey(args, [&](BytesView) { ++keys; });
  return command.name == "msetnx" ||
         (keys > 1 && (command.may_block || command.name.ends_with("mpop")));
}

[[noreturn]] void RejectUnknown(Args args) {
  std::string quoted;
  for (size_t i = 1; i < args.size() && quoted.size() < 128; ++i) {
    quoted += fmt::format("'{}' ", args[i].substr(0, 128 - quoted.size()));
  }
  Reject("ERR unknown command '{}', with args beginning with: {}", Quotable(args[0]), quoted);
}

}  // namespace

Transaction::Key Call::Get(BytesView key, Transaction::Type type) const {
  Transaction::Key found = data.Get(key);
  if (found.type != type && found.type != Transaction::Type::kNone) {
    Reject("WRONGTYPE Operation against a key holding the wrong kind of value");
  }
  return found;
}

bool Call::Delete(BytesView key) const {
  const bool existed = data.Delete(key);
  if (!existed) data.AddNote({EffectKind::kNoteWrite, key});
  return existed;
}

Args CountedKeys(Args args) {
  const int64_t count = IntegerArg(args[2]);
  if (count < 0) Reject("ERR Number of keys can't be negative");
  if (count > std::ssize(args) - 3)
    Reject("ERR Number of keys can't be greater than number of args");
  return args.subspan(3, count);
}

const Commands& CommandTable() {
  static const Commands kTable = BuildTable();
  return kTable;
}

const Command* FindCommand(BytesView name) {
  static const auto kIndex = BuildIndex();
  if (name.size() > kMaxNameBytes) return nullptr;
  const auto found = kIndex.find(Lower(name));
  return found == kIndex.end() ? nullptr : found->second;
}

const Command* FindCommandOf(Args args) {
  const Command* command = args[0].find('|') == BytesView::npos ? FindCommand(args[0]) : nullptr;
  if (command == nullptr || command->subcommands.empty() || args.size() == 1) return command;
  return FindCommand(fmt::format("{}|{}", command->name, Quotable(args[1])));
}

const Command& ResolveCommand(Args args) {
  const Command* command = FindCommandOf(args);
  if (command == nullptr) {
    if (FindCommandOf(args.first(1)) == nullptr) RejectUnknown(args);
    Reject("ERR unknown subcommand '{}'. Try {} HELP.", Quotable(args[1]),
           boost::to_upper_copy(std::string(args[0])));
  }
  if (!command->Takes(args.size())) RejectArity(command->name);
  return *command;
}

void Call::Run(const Command& command) const {
  if (keepers != nullptr)
    command.ForEachKey(args, [this](BytesView key) { keepers->NoteKey(key); });
  const size_t bytes_before = command.writes() ? data.effects().size() : 0;
  const Reply::Mark start = reply.mark();
  try {
    command.on_keys(*this);
  } catch (const Rejection&) {
    // Behind half of a reply, the error would put the connection out of step.
    reply.ReturnTo(start);
    throw;
  }
  // A transaction or script is stopped as it grows, and before it can read a value of its own that
  // is too long. Its end is checked exactly.
  const size_t bytes = command.writes() ? data.effects().size() : 0;
  if (std::bit_width(bytes) > std::bit_width(bytes_before) || bytes > bytes_before + limits.value) {
    limits.Check(data.effects(), data.read_sizes());
  }
  if (command.dictates && data.effects().size() == bytes_before) {
    data.AddNote({EffectKind::kNoteWrite, args[command.keys.first]});
  }
  // A script's own commands speak for it.
  if (used_keys == nullptr || command.keys.counted || MayStopAtOneKey(command, args)) return;
  command.ForEachKey(args, [this](BytesView key) {
    if (used_keys->size() < RecentKeys::kLeastKept) used_keys->push_back(RecentKeys::Hash(key));
  });
}

}  // namespace harbor::resp
