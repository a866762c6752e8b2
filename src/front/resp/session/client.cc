#include "front/resp/session/client.h"

#include "core/base/checksum.h"
#include "core/base/slots.h"

namespace harbor::resp {
namespace {

using LogWork = std::function<Task<>(std::shared_ptr<ServedLog>)>;

Task<> RunToBeConfirmed(Client& client, std::shared_ptr<ServedLog> log, const LogWork& work) {
  client.shown.push_back(co_await Shown::By(
      [&] { return work(log); }, log, client.node.options.confirm_timeout, client.may_be_alone));
}

}  // namespace

void Client::Reset() {
  protocol = Protocol::kResp2;
  user = "default";
  access = node.authenticator.required() ? Access::kNone : Access::kAdmin;
  confirms = false;
  may_be_alone = false;
  follows = false;
  wants_positions = false;
  name.clear();
  multi.reset();
  Unwatch();
}

void Client::Unwatch() {
  watching = {};
  watched_slots.End();
}

void Client::LoseWatchesOfMovedLogs() {
  watched_slots.LoseWhere([this](uint16_t slot) { return !node.RouteOf(node.LogOf(slot)).here; });
}

// Libraries also close their connections to a node that has left the slot map.
void Client::Depart() {
  LoseWatchesOfMovedLogs();
  watched_slots.Forget();
}

uint64_t Client::Sender() const {
  return Mix(Mix(Crc32c(user)) ^ Crc32c(BytesView(address).substr(0, address.rfind(':'))));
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

uint16_t Client::SlotFor(const Command& command, Args args) const {
  const std::optional<uint16_t> slot = SlotOfKeys(command, args);
  return slot ? *slot : NearestSlot();
}

uint16_t Client::NearestSlot() const {
  const LogMap logs = node.view().log_map();
  for (uint32_t log = 0; log < logs.size(); ++log) {
    if (!node.RouteOf(LogId{log}).here) continue;
    if (const auto slot = logs.FirstSlotOf(LogId{log})) return *slot;
  }
  return 0;
}

std::string Client::Redirect(uint16_t slot, const Address& owner) {
  if (!Watches(node.LogOf(slot))) return node.Moved(slot, owner);
  // A library would follow MOVED unseen, and then send the transaction where nothing is watched.
  watching = {.failed = true};
  return "ERR a watched key has moved to another node; start the transaction again from WATCH";
}

Task<> Client::ShowLog(uint16_t slot, LogWork work) {
  if (!service().confirms) co_return co_await WithLog(slot, std::move(work));
  co_await WithLog(slot, [&](auto log) { return RunToBeConfirmed(*this, log, work); });
}

Task<> Client::WithLog(uint16_t slot, LogWork work) {
  const LogId log = node.LogOf(slot);
  Instant give_up = kNever;
  while (true) {
    if (const Route route = RouteOf(log); route.elsewhere) {
      throw Rejection(Redirect(slot, *route.elsewhere));
    } else if (route.lacks_primary) {
      throw Rejection(node.NoPrimary());
    } else if (route.here) {
      const Instant began = Now();
      Result<> result = co_await Try(work(route.here));
      // Only the time without a log counts.
      if (give_up != kNever) give_up += Now() - began;
      if (result.ok()) co_return;
      const bool role_changes = follows && result.Is(Fault::kReadOnly);
      if (!result.Is(Fault::kNotOwner) && !result.Is(Fault::kUnknownOutcome) && !role_changes) {
        throw Error(result.error());
      }
      if (route.here->closed()) continue;
    }
    give_up = std::min(give_up, node.EndOfHold(log, follows));
    if (Now() >= give_up) throw Rejection(node.NoOwner(log, follows));
    co_await node.router.changed().WaitFor(Node::kRetryPause);
  }
}

}  // namespace harbor::resp
