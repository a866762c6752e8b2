#include "front/resp/session/client.h"

namespace harbor::resp {
namespace {

constexpr size_t kMaxWatchedBytes = 256 * kKiB;
constexpr size_t kAlwaysWatchedBytes = 4 * kKiB;
constexpr size_t kBytesPerWatch = 64;
// The longest string counts as half of this.
constexpr uint64_t kMostRowsOfWatch = 1 << 12;
constexpr size_t kCommandsPerTurn = 4096;

void RejectIfLarge(const Client& client, const RequestList& commands) {
  const SizeLimits& limits = client.node.options.sizes;
  if (commands.bytes() <= limits.request) return;
  Reject("ERR transaction exceeds the limit of {}", limits.DescribeEntry());
}

class WatchJob final : public Job {
 public:
  explicit WatchJob(Args keys) : keys_(keys.begin(), keys.end()) {}

  // It reads whole strings, so it may leave some keys for another turn.
  void Run(Transaction& transaction) override {
    transaction.AllowRows(kMostRowsOfWatch);
    try {
      for (const Bytes& key : keys_) {
        watches.push_back(transaction.Watch(key));
      }
    } catch (const TurnTooLong&) {
      HARBOR_CHECK(!watches.empty());
    }
    transaction.AllowRows(UINT64_MAX);
  }

  Duration time_taken() const override { return watches.size() < keys_.size() ? kTurn : 0s; }

  void Foresee(std::vector<ReadHint>& hints) const override {
    for (const Bytes& key : keys_) {
      hints.push_back({key});
    }
  }

  std::vector<std::shared_ptr<KeyWatch>> watches;

 private:
  const std::vector<Bytes> keys_;
};

Task<> AddWatches(std::shared_ptr<ServedLog> log, Args keys, Watching& watching) {
  std::vector<std::shared_ptr<KeyWatch>> watches;
  while (watches.size() < keys.size()) {
    const auto job = std::make_shared<WatchJob>(keys.subspan(watches.size()));
    co_await log->Submit(job).Get();
    watches.insert(watches.end(), job->watches.begin(), job->watches.end());
  }
  watching.watches.insert(watching.watches.end(), watches.begin(), watches.end());
}

// Each slot that a connection watches may leave a lost watch.
bool HasRoomToLose(const Client& client, uint16_t slot) {
  if (client.access < Access::kReadWrite || client.watching.slot == slot) return true;
  if (client.watching.slot && client.node.watch_copies.size() >= LostWatches::kMany) return false;
  return !client.node.jobs->lost_watches.HasTooManyOf(client.Sender());
}

Task<> WatchKeys(Client& client, Args args) {
  Node& node = client.node;
  Watching& watching = client.watching;
  const uint16_t slot = client.SlotFor(ResolveCommand(args), args);
  if (const Address* owner = client.RouteOf(node.LogOf(slot)).elsewhere) {
    throw Rejection(client.Redirect(slot, *owner));
  }
  if (watching.slot && !client.Watches(node.LogOf(slot))) RejectCrossSlot();
  const Args keys = args.subspan(1);
  size_t bytes = watching.bytes;
  for (const BytesView key : keys) {
    bytes += key.size() + kBytesPerWatch;
  }
  if (bytes > kMaxWatchedBytes) Reject("ERR watched keys exceed the limit of 256 KiB");
  if ((bytes > kAlwaysWatchedBytes && !client.pipeline.account().HasRoomForLong()) ||
      !HasRoomToLose(client, slot)) {
    Reject("ERR too many keys are watched on this node; try again later");
  }
  co_await client.WithLog(slot, [&](auto log) { return AddWatches(log, keys, watching); });
  watching.slot = slot;
  watching.bytes = bytes;
  if (client.access < Access::kReadWrite) co_return;
  for (const BytesView key : keys) {
    client.watched_slots.Add(client.Sender(), key);
  }
  client.LoseWatchesOfMovedLogs();
  co_await node.watch_copies.AwaitKept();
}

Task<> Watch(Client& client, Args args, Reply& reply) {
  if (client.multi) Reject("ERR WATCH inside MULTI is not allowed");
  // An EXEC may already be on its way. If this fails, that must not run unguarded.
  const bool failed_before = std::exchange(client.watching.failed, true);
  try {
    co_await WatchKeys(client, args);
  } catch (const Rejection& rejection) {
    // A library follows that unseen, and keeps this connection for other transactions.
    if (rejection.redirects()) client.watching.failed = failed_before;
    throw;
  }
  client.watching.failed = failed_before;
  reply.Ok();
}

void Unwatch(Client& client, Args /*args*/, Reply& reply) {
  // Within MULTI it takes effect at EXEC, which has checked the watches by then.
  if (!client.multi) client.Unwatch();
  reply.Ok();
}

void Begin(Client& client, Args /*args*/, Reply& reply) {
  // Not a Rejection, which would spoil the open transaction.
  if (client.multi) return reply.Error("ERR MULTI calls can not be nested");
  client.multi.emplace();
  reply.Ok();
}

void Discard(Client& client, Args /*args*/, Reply& reply) {
  if (!client.multi) Reject("ERR DISCARD without MULTI");
  client.multi.reset();
  client.Unwatch();
  reply.Ok();
}

// A command without keys has no place among the log's changes, so it runs now and its reply waits.
void AnswerKeyless(Client& client, const RequestList& commands,
                   std::span<const RequestList::Request> part, RequestList& answered) {
  std::vector<BytesView> scratch;
  for (const RequestList::Request& request : part) {
    const Args args = commands.ArgsOf(request, scratch);
    if (request.command->on_keys) {
      answered.Add(request.command, args, request.slot, request.protocol);
      continue;
    }
    Bytes text;
    Reply reply(text, request.protocol);
    try {
      request.command->at_once(client, args, reply);
    } catch (const Abort&) {
      throw;
    } catch (const Rejection& rejection) {
      reply.Error(rejection.what());
    }
    const BytesView encoded[] = {text};
    answered.Add(nullptr, encoded, 0, request.protocol);
    RejectIfLarge(client, answered);
  }
}

void AnswerKeyless(Client& client, OpenMulti& open) {
  if (!std::exchange(open.has_keyless, false)) return;
  RequestList answered;
  AnswerKeyless(client, open.commands, open.commands.requests(), answered);
  open.commands = std::move(answered);
}

// Whether so many may be without keys that they would hold up the loop, and they can run before
// EXEC has judged the transaction. Those that change the node may only if nothing can stop it.
bool AnswersInParts(const Client& client) {
  const OpenMulti& open = *client.multi;
  if (!open.has_keyless || open.commands.requests().size() <= kCommandsPerTurn) return false;
  if (open.spoiled || open.crosses_slots || client.watching.failed) return false;
  return !open.changes_node || !(open.slot || open.has_script || client.watching.slot);
}

// The transaction stays open meanwhile, and its watches in force.
Task<> AnswerKeylessInParts(Client& client) {
  OpenMulti& open = *client.multi;
  RequestList answered;
  try {
    for (std::span rest = open.commands.requests(); !rest.empty();) {
      const auto part = rest.first(std::min(rest.size(), kCommandsPerTurn));
      AnswerKeyless(client, open.commands, part, answered);
      rest = rest.subspan(part.size());
      co_await NextTurn();
    }
  } catch (const std::exception&) {
    client.multi.reset();
    client.Unwatch();
    throw;
  }
  open.commands = std::move(answered);
  open.has_keyless = false;
}

void ReplyWithoutKeys(const RequestList& commands, Reply& reply) {
  std::vector<BytesView> scratch;
  reply.Array(commands.requests().size());
  for (const RequestList::Request& request : commands.requests()) {
    reply.Encoded(commands.ArgsOf(request, scratch)[0]);
  }
}

void Exec(Client& client, Args args, Reply& reply) {
  // Checked here and not by the table, since even a malformed EXEC ends the transaction.
  if (args.size() > 1) {
    client.multi.reset();
    client.Unwatch();
    Reject(
        "EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command");
  }
  if (!client.multi) Reject("ERR EXEC without MULTI");
  OpenMulti open = *std::exchange(client.multi, std::nullopt);
  Watching watching = std::exchange(client.watching, {});
  client.watched_slots.EndByExec();
  if (open.crosses_slots) RejectCrossSlot();
  if (open.spoiled) Reject("EXECABORT Transaction discarded because of previous errors.");
  if (watching.failed) return reply.NilArray();
  std::optional<uint16_t> slot = open.slot ? open.slot : watching.slot;
  if (!slot && open.has_script) slot = client.NearestSlot();
  if (!slot) {
    AnswerKeyless(client, open);
    return ReplyWithoutKeys(open.commands, reply);
  }
  // The log may yet refuse the transaction, and they could not be undone.
  if (open.changes_node) {
    Reject(
        "EXECABORT CLIENT SETNAME, SETINFO and KILL, and SCRIPT FLUSH, cannot share a transaction "
        "with keys or scripts");
  }
  if (watching.slot && client.node.LogOf(*watching.slot) != client.node.LogOf(*slot)) {
    RejectCrossSlot();
  }
  if (watching.slot && client.RouteOf(client.node.LogOf(*slot)).elsewhere) {
    return reply.NilArray();
  }
  AnswerKeyless(client, open);
  auto multi = std::make_shared<Multi>(std::move(open.commands), std::move(watching.watches),
                                       client.Sender(), *slot, client.id);
  client.watched_slots.NoteTransaction(*multi);
  client.node.stray_watches.Adopt(client, *multi);
  try {
    client.pipeline.Extend(*slot, client.service()).Add(multi, *slot, client.protocol);
  } catch (const Rejection& rejection) {
    client.pipeline.refused_writes().Note(client.node.LogOf(*slot), multi->commands,
                                          RefusedWrites::FateOf(rejection.what()));
    throw;
  }
}

Task<> ExecAfterOthers(Client& client, Args args, Reply& reply) {
  if (args.size() == 1 && AnswersInParts(client)) co_await AnswerKeylessInParts(client);
  Exec(client, args, reply);
}

const Command& ChooseExec(Client& client, Args args) {
  static const Command kAfterOthers{
      .name = "exec", .arity = -1, .alone = ExecAfterOthers, .steers_multi = true};
  if (!client.multi) return ResolveCommand(args);
  const bool waits =
      (client.multi->shows_time && !client.pipeline.queues_idle()) || AnswersInParts(client);
  return waits ? kAfterOthers : ResolveCommand(args);
}

void QueueOnKeys(Client& client, const Command& command, Args args) {
  const uint16_t slot = client.SlotFor(command, args);
  const LogId log = client.node.LogOf(slot);
  const Route route = client.RouteOf(log);
  // On these errors a library sends the transaction again without its WATCH. So EXEC answers
  // instead.
  const bool guarded = client.watching.failed || client.Watches(log);
  if (route.elsewhere && !guarded) throw Rejection(client.node.Moved(slot, *route.elsewhere));
  if (!guarded && command.writes() && route.here && !route.here->settings().TakesWrites()) {
    throw Rejection(ErrorText(Error(Fault::kReadOnly, "")));
  }
  OpenMulti& multi = *client.multi;
  multi.crosses_slots |= multi.slot && multi.slot != slot;
  multi.slot = slot;
  if (!multi.spoiled) multi.commands.Add(&command, args, slot, client.protocol);
}

}  // namespace

void QueueInMulti(Client& client, const Command& command, Args args) {
  if (command.on_keys && !SlotOfKeys(command, args)) {
    client.multi->has_script = true;
    client.multi->commands.Add(&command, args, 0, client.protocol);
  } else if (command.on_keys) {
    QueueOnKeys(client, command, args);
  } else if (command.at_once) {
    client.multi->has_keyless = true;
    client.multi->changes_node |= command.changes_node;
    client.multi->commands.Add(&command, args, 0, client.protocol);
  } else {
    Reject("ERR Command not allowed inside a transaction");
  }
  RejectIfLarge(client, client.multi->commands);
}

Commands MultiCommands() {
  return {
      {.name = "multi", .arity = 1, .at_once = Begin, .steers_multi = true},
      {.name = "exec", .arity = -1, .at_once = Exec, .choose = ChooseExec, .steers_multi = true},
      {.name = "discard", .arity = 1, .at_once = Discard, .steers_multi = true},
      {.name = "watch",
       .usage = "key [key ...]",
       .arity = -2,
       .keys = kAllKeys,
       .alone = Watch,
       .steers_multi = true},
      {.name = "unwatch", .arity = 1, .at_once = Unwatch},
  };
}

}  // namespace harbor::resp
