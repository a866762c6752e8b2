#pragma once

#include <functional>

#include "log/state/engine.h"

namespace harbor {

// Where writes go before they are dropped. A second run may offer the same ones again.
class Export {
 public:
  virtual ~Export() = default;
  virtual void Add(LogId log, Position position, const Entry& entry) = 0;
  // A row in which the log that ends at `end` differs from the primary's, as the effect that would
  // restore it. Unless it is `certain` to be a lost write, it may just be older than the primary's.
  virtual void AddRow(LogId log, Applied end, const Effect& effect, bool certain) = 0;
  // The log's rows from earlier runs stay certain only if their keys are still `unwritten`.
  virtual void ReviewEarlierRows(LogId /*log*/,
                                 const std::function<bool(BytesView)>& /*unwritten*/) {}
  // The whole values that the log's writes only amend cannot all be read.
  virtual void NoteMissingRows(LogId /*log*/, std::string_view /*why*/) {}
  // Makes all that was added durable.
  virtual void Sync() = 0;
};

}  // namespace harbor
