#include "front/resp/client.h"

#include "core/base/slots.h"

namespace harbor::resp {
namespace {

uint64_t UserOf(const Client& client, const Command& command) {
  return command.keys.counted ? RecentKeys::ScriptsOf(client.id) : client.id;
}

}  // namespace

void Client::Reset() {
  protocol = Protocol::kResp2;
  user = "default";
  access = node.authenticator.required() ? Access::kNone : Access::kAdmin;
  name.clear();
  multi.reset();
  watching = {};
}

std::optional<uint16_t> SlotOfKeys(const Command& command, Args args) {
  std::optional<uint16_t> slot;
  command.ForEachKey(args, [&](BytesView key) {
    if (key.size() > kMaxKeyBytes) throw Abort("ERR key exceeds the limit of 64 KiB");
    const uint16_t own = SlotOf(key);
    if (slot && slot != own) RejectCrossSlot();
    slot = own;
  });
  return slot;
}

uint16_t Client::UseKeys(const Command& command, Args args) {
  const std::optional<uint16_t> slot = SlotOfKeys(command, args);
  // What a transaction queues may never run.
  if (!multi) NoteKeys(command, args);
  return slot ? *slot : NearestSlot();
}

void Client::NoteKeys(const Command& command, Args args) const {
  const Settings& settings = node.view().settings;
  if (!RecentKeys::AreNeeded(settings)) return;
  // No reply of theirs says that a key is missing.
  if (command.name == "watch" || command.name == "msetnx") return;
  command.ForEachKey(args, [&](BytesView key) {
    node.recent_keys.Note(settings, UserOf(*this, command), RecentKeys::Hash(key));
  });
}

void Client::ForgetKeys(const Command& command, Args args) const {
  const Settings& settings = node.view().settings;
  if (!RecentKeys::AreNeeded(settings)) return;
  command.ForEachKey(
      args, [&](BytesView key) { node.recent_keys.Forget(settings, UserOf(*this, command), key); });
}

void Client::ForgetKeys(const RequestList& list, const RequestList::Request& request) const {
  if (request.multi) {
    for (const RequestList::Request& part : request.multi->commands.requests()) {
      ForgetKeys(request.multi->commands, part);
    }
  } else if (request.command != nullptr) {
    std::vector<BytesView> scratch;
    ForgetKeys(*request.command, list.ArgsOf(request, scratch));
  }
}

uint16_t Client::NearestSlot() const {
  const uint32_t logs = node.view().settings.logs;
  for (uint32_t log = 0; log < logs; ++log) {
    if (node.RouteOf(LogId{log}).here) return FirstSlot(log, logs);
  }
  return 0;
}

std::string Client::Redirect(uint16_t slot, const Member& owner) {
  if (!Watches(node.LogOf(slot))) return node.Moved(slot, owner);
  // A library would follow MOVED unseen, and then send the transaction where nothing is watched.
  watching = {.failed = true};
  return "ERR a watched key has moved to another node; start the transaction again from WATCH";
}

Task<> Client::WithLog(uint16_t slot, std::function<Task<>(std::shared_ptr<ServedLog>)> work) {
  const LogId log = node.LogOf(slot);
  Instant give_up = kNever;
  while (true) {
    if (const Route route = node.RouteOf(log); route.elsewhere) {
      throw Rejection(Redirect(slot, *route.elsewhere));
    } else if (route.here) {
      const Instant began = Now();
      Result<> result = co_await Try(work(route.here));
      // Only the time without a log counts.
      if (give_up != kNever) give_up += Now() - began;
      if (result.ok()) co_return;
      if (!result.Is(Fault::kNotOwner) && !result.Is(Fault::kUnknownOutcome)) {
        throw Error(result.error());
      }
      if (route.here->closed()) continue;
    }
    give_up = std::min(give_up, Now() + node.options.handoff_hold);
    if (Now() >= give_up) throw Rejection(node.NoOwner(log));
    co_await node.router.changed().WaitFor(Node::kRetryPause);
  }
}

}  // namespace harbor::resp
