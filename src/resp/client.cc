#include "resp/client.h"

#include "base/slots.h"

namespace harbor::resp {

void Client::Reset() {
  protocol = Protocol::kResp2;
  user = "default";
  access = node.authenticator.required() ? Access::kNone : Access::kAdmin;
  name.clear();
  multi.reset();
  watching = {};
}

uint16_t SlotOfKeys(const Command& command, Args args) {
  std::optional<uint16_t> slot;
  command.ForEachKey(args, [&](BytesView key) {
    if (key.size() > kMaxKeyBytes) Reject("ERR key exceeds the limit of 64 KiB");
    const uint16_t own = SlotOf(key);
    if (slot && slot != own) RejectCrossSlot();
    slot = own;
  });
  return *slot;
}

}  // namespace harbor::resp
