#include "front/resp/jobs/read_hints.h"

#include <algorithm>
#include <array>

#include "log/state/job.h"

namespace harbor::resp {
namespace {

// Nobody is charged for the hints, and a longer request takes all that a small node has by itself.
constexpr size_t kMostArgsWithHints = 1 << 19;

bool ListsFields(const Command& command) {
  constexpr std::array<std::string_view, 6> kNames = {"rename", "renamenx", "hgetall",
                                                      "hkeys",  "hvals",    "hscan"};
  // A script declares its keys, but not their fields.
  return command.scans || command.keys.counted ||
         std::ranges::find(kNames, command.name) != kNames.end();
}

void AddForCommand(const Command& command, Args args, size_t most, std::vector<ReadHint>& hints) {
  if (command.foresee != nullptr) {
    if (hints.size() < most) command.foresee(args, hints);
    return hints.resize(std::min(hints.size(), most));
  }
  if (command.usage.starts_with("key field")) {
    const size_t step = command.usage.starts_with("key field [field") ? 1 : 2;
    for (size_t i = 2; i < args.size() && hints.size() < most; i += step) {
      hints.push_back({.key = args[1], .field = args[i]});
    }
    return;
  }
  const bool replaces = command.blind != nullptr && command.blind(args);
  const bool all_fields = ListsFields(command);
  command.ForEachKey(args, [&](BytesView key) {
    if (hints.size() == most) return;
    hints.push_back({.key = key, .only_replaced = replaces, .all_fields = all_fields});
  });
}

void AddUpTo(size_t most, const RequestList& list, size_t first, std::vector<ReadHint>& hints) {
  std::vector<BytesView> scratch;
  for (const RequestList::Request& request : std::span(list.requests()).subspan(first)) {
    if (request.multi) AddUpTo(most, request.multi->commands, 0, hints);
    // The first rows of a very long one would gain it little, and take the room of others' rows.
    if (request.command && request.arg_count <= 4 * Job::kMostHints) {
      AddForCommand(*request.command, list.ArgsOf(request, scratch), most, hints);
    }
  }
}

}  // namespace

void AddReadHints(const RequestList& list, size_t first, std::vector<ReadHint>& hints) {
  AddUpTo(hints.size() + Job::kMostHints, list, first, hints);
}

std::vector<ReadHint> HintsOfLongRequest(const RequestList& list,
                                         const RequestList::Request& request) {
  const RequestList& holder = request.multi ? request.multi->commands : list;
  if (holder.bytes() <= Job::kMostHints || holder.blind()) return {};
  const auto commands = request.multi ? std::span(holder.requests()) : std::span(&request, 1);
  size_t args = 0;
  for (const RequestList::Request& one : commands) {
    // A script may use few of its keys, and each fetch would count against its time.
    if (one.command && one.command->keys.counted) return {};
    args += one.arg_count;
  }
  if (args <= Job::kMostHints || args > kMostArgsWithHints) return {};
  std::vector<ReadHint> hints;
  hints.reserve(args);  // Pages that stay unused take no memory.
  std::vector<BytesView> scratch;
  for (const RequestList::Request& one : commands) {
    if (one.command) AddForCommand(*one.command, holder.ArgsOf(one, scratch), SIZE_MAX, hints);
  }
  if (hints.size() <= Job::kMostHints) return {};
  return hints;
}

}  // namespace harbor::resp
