#pragma once

#include "cluster/members/records/view.h"

namespace harbor {

// Throws kRefused while a member runs an earlier release, which would close its logs on meeting a
// record that this one wrote.
Task<> RequireNoEarlierRelease(Network& network, const View& view);

enum class FolderOrigin { kEmpty, kFromBeforeRosters, kLater };

// 0.1.0 and 0.2.0 kept nothing that tells two folders of one name apart, such as a retired disk and
// its replacement. So a name leaves those releases only at the address in its record, and after
// that no folder of theirs joins from another. Otherwise one folder could take writes, and the
// other displace it.
bool MayBeAnotherFolderOfItsName(const View& view, const Member& self, FolderOrigin folder);
[[noreturn]] void RefuseAtAnotherAddress(const Member& known);

}  // namespace harbor
