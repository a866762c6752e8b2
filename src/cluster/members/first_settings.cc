#include "cluster/members/first_settings.h"

#include "core/runtime/signal.h"

namespace harbor {

Settings FirstSettings(Settings initial) {
  initial.version = 1;
  initial.id = ClusterId{Random() | 1};
  initial.era = initial.TakesWrites() ? 1 : 0;
  return initial;
}

}  // namespace harbor
