#pragma once

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>

#define TRIAL(name, otherwise)                                                   \
  [] {                                                                           \
    static const long value = getenv(name) ? atol(getenv(name)) : (otherwise);   \
    return value;                                                                \
  }()

inline void TrialSchedule(bool bulk) {
  struct {
    uint32_t size = 48, policy = 0;
    uint64_t flags = 0;
    int32_t nice = 0;
    uint32_t priority = 0;
    uint64_t runtime = 0, deadline = 0, period = 0;
  } attr;
  attr.policy = bulk ? TRIAL("HB_POLICY", 0) : 0;
  attr.runtime = bulk ? 0 : 1000 * TRIAL("HB_SLICE", 0);
  syscall(SYS_sched_setattr, 0, &attr, 0);
}
