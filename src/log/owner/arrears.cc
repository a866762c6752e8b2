#include "log/owner/arrears.h"

#include <algorithm>

namespace harbor {

void Arrears::Doubt() {
  owed_ = kOwesUnknown;
  is_named_ = false;
  silent_at_.reset();
  ++doubts_;
  doubted_.Notify();
}

void Arrears::NoteSourceEnd(Position end) {
  if (!is_named_) owed_ = std::min(owed_, end);
}

// A source of 0.4.1 names less once it has heard where the log ends.
void Arrears::NoteWord(Position most) {
  NoteSourceEnd(most);
  is_named_ = true;
  silent_at_.reset();
}

}  // namespace harbor
