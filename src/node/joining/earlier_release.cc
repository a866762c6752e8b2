#include "node/joining/earlier_release.h"

#include "cluster/members/records/callee.h"
#include "cluster/members/records/levels.h"
#include "node/messages/identity_messages.h"

namespace harbor {
namespace {

constexpr uint8_t kFirstReleaseWithRosters = 3;

// A record with no incarnation is from `recover`, which knows no silent node's release.
bool LastRanBeforeRosters(const Member& known) {
  return known.release < kFirstReleaseWithRosters && known.incarnation != Incarnation{};
}

}  // namespace

Task<> RequireNoEarlierRelease(Network& network, const View& view, FormatLevel ceiling) {
  const bool is_below_floor = view.settings.level < FloorOf(ceiling);
  Gather<NodeIdentity> answers;
  for (const auto& [id, member] : view.members) {
    if ((member.release >= kRelease && !is_below_floor) || member.duty == Duty::kEvicted) continue;
    answers.Add(Raw(id), network.Call(CalleeFor(view, member), GetIdentity{}, {.timeout = 2s}));
  }
  while (auto answer = co_await answers.Next()) {
    const Member& member = *view.Find(static_cast<NodeId>(answer->tag));
    if (member.release < kRelease && answer->result.Is(Fault::kRefused)) {
      Fail(Fault::kRefused,
           "stop all nodes of the earlier release before starting this one; {} at {}", member.name,
           answer->result.error().what());
    }
    if (is_below_floor && answer->result.ok() && answer->result->member.ceiling < ceiling) {
      Fail(Fault::kRefused,
           "stop all nodes of the earlier release before starting this one; {} at {} runs one, and "
           "{} is at level {}. Only a site at level {} is upgraded node by node",
           member.name, member.address, view.settings.name, Raw(view.settings.level),
           Raw(FloorOf(ceiling)));
    }
  }
}

bool MayBeAnotherFolderOfItsName(const View& view, const Member& self, FolderOrigin folder) {
  const Member* known = view.Find(self.id());
  // An evicted name holds no data, and only an empty folder can take it.
  if (known == nullptr || known->address == self.address || known->duty == Duty::kEvicted) {
    return false;
  }
  return folder == FolderOrigin::kFromBeforeRosters ||
         (folder == FolderOrigin::kEmpty && LastRanBeforeRosters(*known));
}

void RefuseAtAnotherAddress(const Member& known) {
  if (LastRanBeforeRosters(known)) {
    Fail(Fault::kRefused,
         "{} last ran at {}, under 0.1.0 or 0.2.0, so this may be a retired folder. Start it there "
         "or, if it has moved here, start it once with --moved",
         known.name, known.address);
  }
  Fail(Fault::kRefused,
       "this folder is from 0.1.0 or 0.2.0, and has been superseded by the {} at {}, which has the "
       "later writes. Do not start it again",
       known.name, known.address);
}

}  // namespace harbor
