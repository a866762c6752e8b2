#pragma once

#include <map>
#include <set>

#include "log/format/history.h"
#include "log/state/engine.h"

namespace harbor {

// The last entry of a log that two clusters share. It has no term if that is not known.
struct Fork {
  Position position = 0;
  TermId term{};

  auto operator<=>(const Fork&) const = default;
};

// Where writes go before they are dropped. A second run may offer the same ones again.
class Export {
 public:
  virtual ~Export() = default;
  virtual void Add(LogId log, Position position, const Entry& entry) = 0;
  // A row in which the log that ends at `end` differs from the primary's, as the effect that would
  // restore it. Unless it is `certain` to be a lost write, it may just be older than the primary's.
  virtual void AddRow(LogId log, Applied end, const Effect& effect, bool certain) = 0;
  // The terms of the entries and rows that come next, by which their deadlines become dates.
  virtual void NoteTerms(LogId /*log*/, const History& /*history*/) {}
  // Another cluster wrote the log's end, and may have gone on to undo any of it.
  virtual void NoteCopy(LogId /*log*/) {}
  // The log's writer has trimmed the entries from `first` to `last`. Its rows stand for them, and
  // one that another cluster exported may have been undone by the rest.
  virtual void NoteTrimmed(LogId /*log*/, Position /*first*/, Position /*last*/) {}
  // The log's entries do not tell all of its lost writes, so its rows will be compared.
  virtual void NoteIncomplete(LogId /*log*/) {}
  // Kept with the log's entries and certain rows, since nothing else tells it once the log has been
  // dropped.
  virtual void NoteFork(LogId /*log*/, Fork /*fork*/) {}
  // The keys of the log's rows that earlier runs left certain, by their fork.
  virtual std::map<Fork, std::set<Bytes>> EarlierKeys(LogId /*log*/) { return {}; }
  // Those rows stay certain only if their keys are still `unwritten`.
  virtual void ReviewEarlierRows(LogId /*log*/, Fork /*fork*/,
                                 const std::set<Bytes>& /*unwritten*/) {}
  // The whole values that the log's writes only amend cannot all be read.
  virtual void NoteMissingRows(LogId /*log*/, std::string_view /*why*/) {}
  // Makes all that was added durable.
  virtual void Sync() = 0;
};

}  // namespace harbor
