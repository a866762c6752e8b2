#pragma once

#include "cluster/members/settings.h"

namespace harbor {

// The settings with which a cluster is created, from those of its file.
Settings FirstSettings(Settings initial);

}  // namespace harbor
