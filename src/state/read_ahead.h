#pragma once

#include "state/row_layer.h"

namespace harbor {

// A snapshot, with the rows that were fetched from it ahead of need. For one thread at a time.
class ReadAhead final : public Snapshot {
 public:
  void Reset(std::shared_ptr<const Snapshot> base) {
    base_ = std::move(base);
    Forget();
  }
  void Forget() { fetched_ = {}; }
  void Fetch(std::vector<Bytes> row_keys) { fetched_.merge(base_->GetMany(std::move(row_keys))); }
  bool IsKnownMissing(BytesView row_key) const {
    const auto found = fetched_.find(row_key);
    return found != fetched_.end() && !found->second;
  }

  Applied applied() const override { return base_->applied(); }
  std::optional<Bytes> Get(BytesView row_key) const override {
    const auto found = fetched_.find(row_key);
    return found != fetched_.end() ? found->second : base_->Get(row_key);
  }
  void Scan(BytesView from, BytesView to, const RowVisitor& visit) const override {
    base_->Scan(from, to, visit);
  }

 private:
  std::shared_ptr<const Snapshot> base_;
  FetchedRows fetched_;
};

}  // namespace harbor
