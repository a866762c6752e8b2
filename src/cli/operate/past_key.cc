#include "cli/operate/past_key.h"

#include "core/base/slots.h"
#include "log/state/patch.h"
#include "log/state/row_map.h"

namespace harbor {
namespace {

constexpr CallOptions kPageCall{.timeout = 60s};

// One key's rows, within kMaxPastKeyBytes. Unlike a RowMap, it keeps no trace of deleted ones.
class KeyRows {
 public:
  void Put(const Bytes& row_key, Bytes value) {
    Erase(row_key, row_key + '\0');
    bytes_ += CostOf(*rows_.emplace(row_key, std::move(value)).first);
    if (bytes_ <= kMaxPastKeyBytes) return;
    Fail(Fault::kRefused, "the key took more than {} MiB, which is too much to read in this way",
         kMaxPastKeyBytes / kMiB);
  }

  void Apply(const Effect& effect) {
    change_.Assign(effect);
    const Bytes& row_key = change_.key;
    Bytes value = change_.value_head + Bytes(change_.value_tail);
    switch (change_.op) {
      case RowChange::Op::kNone:
        return;
      case RowChange::Op::kPut:
        return Put(row_key, std::move(value));
      case RowChange::Op::kDelete:
        return Erase(row_key, row_key + '\0');
      case RowChange::Op::kDeletePrefix:
        return Erase(row_key, PrefixEnd(row_key));
      case RowChange::Op::kPatch:
        if (const auto row = rows_.find(row_key); row != rows_.end()) {
          bytes_ -= CostOf(*row);
          ApplyPatch(value, row->second);
          bytes_ += CostOf(*row);
        }
    }
  }

  Rows Take() { return {std::move_iterator(rows_.begin()), std::move_iterator(rows_.end())}; }

 private:
  using Map = std::map<Bytes, Bytes>;

  static size_t CostOf(const Map::value_type& row) {
    return 2 * sizeof row + row.first.size() + row.second.size();
  }

  void Erase(const Bytes& from, const Bytes& to) {
    for (auto row = rows_.lower_bound(from); row != rows_.end() && row->first < to;) {
      bytes_ -= CostOf(*row);
      row = rows_.erase(row);
    }
  }

  Map rows_;
  size_t bytes_ = 0;
  RowChange change_;
};

// Yields the checkpoint's position.
Task<Position> LoadCheckpoint(Site& site, ReadPastRows request, KeyRows& rows) {
  for (std::optional<Position> position;;) {
    PastRows page = co_await site.CallOwner(request, kPageCall);
    // The checkpoint of the earlier pages has been thinned out, or a newer one has been taken.
    if (position && page.position != *position) {
      rows = {};
      position.reset();
      request.from_row.clear();
      continue;
    }
    position = page.position;
    for (auto& [row_key, value] : page.rows) {
      rows.Put(row_key, std::move(value));
    }
    if (!page.next) co_return page.position;
    request.from_row = std::move(*page.next);
  }
}

}  // namespace

Task<Rows> ReadPastKeyRows(Site& site, LogId log, LogPoint at, Bytes key) {
  KeyRows rows;
  ReadPastEffects request{log, at, key};
  const ReadPastRows first_page{log, at, key};
  request.after = co_await LoadCheckpoint(site, first_page, rows);
  while (request.after < at.position) {
    const PastEffects page = co_await site.CallOwner(request, kPageCall);
    for (BytesView rest = page.effects; const auto effect = TakeEffect(rest);) {
      rows.Apply(*effect);
    }
    request.after = page.through;
  }
  co_return rows.Take();
}

Task<PastKey> ReadPastKey(Site& site, Bytes key, PastTime time) {
  if (site.settings().version == 0) co_await site.Refresh();
  PastKey found{.log = site.view().LogOf(SlotOf(key))};
  found.cut = co_await FindPastCut(site, time, found.log);
  auto layer = std::make_shared<RowMap>();
  for (auto& [row_key, value] : co_await ReadPastKeyRows(site, found.log, found.cut.point, key)) {
    layer->Set(row_key, std::move(value));
  }
  const Applied applied{found.cut.point.position, found.cut.kept.time_ms};
  found.reading =
      Reading::Create(Layered(EmptySnapshot(), std::move(layer), applied), found.cut.Time());
  co_return found;
}

}  // namespace harbor
