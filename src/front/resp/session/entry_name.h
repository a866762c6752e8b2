#pragma once

// What HARBOR.ENTRY gives a client, and HARBOR.WAIT takes back.

#include "log/state/transaction.h"

namespace harbor::resp {

// It has the slot and not the log, since slots may go to another log that keeps their positions.
struct EntryName {
  uint16_t slot = 0;
  EntryId id;

  // Throws a Rejection if the text is none.
  static EntryName Parse(BytesView text);
  std::string Text() const;
};

}  // namespace harbor::resp
