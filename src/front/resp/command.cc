#include "front/resp/command.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <unordered_map>

#include "front/resp/keepers.h"
#include "front/resp/recent_keys.h"

namespace harbor::resp {
namespace {

constexpr size_t kMaxNameBytes = 32;

Commands BuildTable() {
  const std::pair<std::string_view, Commands> groups[] = {
      {"string", StringCommands()},      {"hash", HashCommands()},
      {"generic", KeyCommands()},        {"generic", ScanCommands()},
      {"transactions", MultiCommands()}, {"scripting", ScriptCommands()},
      {"generic", LogCommands()},        {"connection", ConnectionCommands()},
      {"cluster", ClusterCommands()},    {"server", InfoCommands()}};
  Commands table;
  for (const auto& [group, commands] : groups) {
    for (Command command : commands) {
      command.group = group;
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

const Command& ResolveCommand(Args args) {
  const Command* command = FindCommand(args[0]);
  if (command == nullptr || args[0].find('|') != BytesView::npos) RejectUnknown(args);
  if (!command->subcommands.empty() && args.size() > 1) {
    const std::string_view group = command->name;
    command = FindCommand(fmt::format("{}|{}", group, Quotable(args[1])));
    if (command == nullptr) {
      Reject("ERR unknown subcommand '{}'. Try {} HELP.", Quotable(args[1]),
             boost::to_upper_copy(std::string(group)));
    }
  }
  if (!command->Takes(args.size())) RejectArity(command->name);
  return *command;
}

void Call::Run(const Command& command) const {
  if (keepers != nullptr)
    command.ForEachKey(args, [this](BytesView key) { keepers->NoteKey(key); });
  command.on_keys(*this);
  // A script's own commands speak for it. MSETNX does not say which key stopped it.
  if (used_keys == nullptr || command.keys.counted || command.name == "msetnx") return;
  command.ForEachKey(args, [this](BytesView key) {
    if (used_keys->size() < RecentKeys::kLeastKept) used_keys->push_back(RecentKeys::Hash(key));
  });
}

}  // namespace harbor::resp
