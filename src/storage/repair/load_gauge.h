#pragma once

#include <set>

#include "storage/repair/ledger.h"
#include "storage/repair/messages.h"

namespace harbor {

// Reads this node's load, for its own pacer and for those of the owners that it works for.
class LoadGauge {
 public:
  LoadGauge(const BlockStore& store, std::function<Duration()> lag)
      : store_(store), lag_(std::move(lag)) {}

  void Add(const Ledger& ledger) { ledgers_.insert(&ledger); }
  void Remove(const Ledger& ledger) { ledgers_.erase(&ledger); }

  bool busy() const { return store_.usage().busy; }

  NodeLoad Read() const {
    NodeLoad load{.lag_ms = lag_() / 1ms, .busy = busy()};
    for (const Ledger* ledger : ledgers_) {
      load.backlog += ledger->bytes_to_rebuild();
    }
    return load;
  }

 private:
  const BlockStore& store_;
  std::function<Duration()> lag_;
  std::set<const Ledger*> ledgers_;
};

}  // namespace harbor
