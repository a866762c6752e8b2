#pragma once

#include <algorithm>

#include "core/base/types.h"

namespace harbor {

// How long to wait for work whose speed is not known. It doubles with each timeout, so work that is
// only slow gets through at a later try. A quick answer brings it back down.
class Patience {
 public:
  Patience(Duration least, Duration most) : least_(least), most_(most), present_(least) {}

  Duration get() const { return present_; }
  // `given` is what the call began with, so calls that time out together count once.
  void NoteTimeout(Duration given) { present_ = std::clamp(2 * given, present_, most_); }
  void NoteAnswer(Duration took) {
    if (took < least_ / 2) present_ = least_;
  }

 private:
  Duration least_;
  Duration most_;
  Duration present_;
};

}  // namespace harbor
