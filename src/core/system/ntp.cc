#include "core/system/ntp.h"

#include <sys/timex.h>

namespace harbor {

bool IsClockSynchronized() {
  timex status{};  // With no modes, the call only reads.
  return adjtimex(&status) >= 0 && (status.status & STA_UNSYNC) == 0;
}

}  // namespace harbor
