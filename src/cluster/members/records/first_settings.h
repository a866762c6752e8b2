#pragma once

#include "cluster/members/records/settings.h"

namespace harbor {

// The settings with which a cluster is created, from those of its file. A primary awaits the word
// of the peers that the file names, and of the clusters that it trusts.
Settings FirstSettings(Settings initial, std::vector<std::string> trusted);

}  // namespace harbor
