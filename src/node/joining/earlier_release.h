#pragma once

#include "cluster/members/records/view.h"

namespace harbor {

// Throws kRefused while a member answers that runs a release which one with this ceiling cannot
// serve beside. That is 0.3.0 or earlier, and in a cluster below the floor any earlier release.
Task<> RequireNoEarlierRelease(Network& network, const View& view, FormatLevel ceiling);

enum class FolderOrigin { kEmpty, kFromBeforeRosters, kLater };

// 0.1.0 and 0.2.0 kept nothing that tells two folders of one name apart, such as a retired disk and
// its replacement. So a name leaves those releases only at the address in its record, and after
// that no folder of theirs joins from another. Otherwise one folder could take writes, and the
// other displace it.
bool MayBeAnotherFolderOfItsName(const View& view, const Member& self, FolderOrigin folder);
[[noreturn]] void RefuseAtAnotherAddress(const Member& known);

}  // namespace harbor
