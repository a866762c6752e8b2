#pragma once

#include "core/base/pack.h"

namespace harbor {

// What a process can get of its machine.
struct CpuPower {
  uint64_t core_set = 0;        // Tells the cores that it may run on from others of that machine.
  uint32_t millicores = 0;      // Their number.
  uint32_t quota = 0;           // The millicores that it may use, or 0 if it has no limit.
  uint32_t speed = 0;           // How often one of them can do a fixed piece of work in a second.
  uint32_t stolen_percent = 0;  // Of their time, by a hypervisor.
  uint32_t busy_percent = 0;    // With any program, or the kernel.
  uint32_t loop_percent = 0;    // Of the time, in which the node's loop ran or waited for a core.
  HARBOR_FIELDS(core_set, millicores, quota, speed, stolen_percent, busy_percent, loop_percent);
};

}  // namespace harbor
