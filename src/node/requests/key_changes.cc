#include "node/requests/key_changes.h"

#include <algorithm>

#include "core/base/checksum.h"
#include "log/format/held_keys.h"
#include "log/owner/past_entries.h"
#include "log/state/clients_write.h"
#include "log/state/slot_note.h"

namespace harbor {
namespace {

constexpr size_t kScannedBytes = 32 * kMiB;
// With an entry of the largest size after them, so many still fit a message.
constexpr size_t kReplyBytes = 8 * kMiB;

// One reply, as it grows. It runs on any thread.
class ChangeScan {
 public:
  explicit ChangeScan(ListChanges request) : request_(std::move(request)) {
    found_.through = request_.span.after;
  }

  Position position() const { return found_.through.position; }
  bool is_full() const { return bytes_ >= kReplyBytes; }

  void Add(std::span<const RunPtr> runs) {
    for (const RunPtr& run : runs) {
      for (BytesView rest = run->entries; !rest.empty() && !is_full();) {
        Add(TakeEntry(rest).value());
      }
    }
  }

  KeyChanges Take() {
    std::ranges::sort(found_.keys);
    found_.keys.erase(std::ranges::unique(found_.keys).begin(), found_.keys.end());
    return std::move(found_);
  }

 private:
  void Add(Entry entry) {
    ++found_.through.position;
    const std::vector<uint32_t>& sums = request_.key_sums;
    const bool only_notes = request_.skips_expiries.value_or(false) && !IsClientsWrite(entry);
    bool is_inside = false;
    bool is_outside = false;
    while (const auto effect = TakeEffect(entry.effects)) {
      if (only_notes ? !IsNote(effect->kind) : !ShowsWrite(effect->kind)) continue;
      if (const std::optional<uint16_t> slot = NotedSlot(*effect)) {
        found_.noted_slots.insert(*slot);
        is_inside |= !sums.empty();
      } else if (!request_.filter.Keeps(effect->key)) {
        is_outside = true;
      } else if (sums.empty()) {
        is_inside = true;
        AddKey(effect->key);
      } else {
        is_inside |= std::ranges::binary_search(sums, Crc32c(effect->key));
      }
    }
    if (is_inside && is_outside) ++found_.straddling;
    if (!is_inside || sums.empty()) return;
    found_.entries.emplace_back(entry.encoded);
    bytes_ += sizeof(uint32_t) + entry.encoded.size();
  }

  void AddKey(BytesView key) {
    if (!found_.keys.empty() && found_.keys.back() == key) return;
    found_.keys.emplace_back(key);
    bytes_ += sizeof(uint32_t) + key.size();
  }

  const ListChanges request_;
  KeyChanges found_;
  size_t bytes_ = 0;
};

}  // namespace

Task<KeyChanges> ListChangesOf(OpenLog& open_log, ListChanges request) {
  const auto turn = co_await open_log.context.node->past_reads.Take();
  const LogPoint after = request.span.after;
  const Position last = std::min(co_await open_log.ConfirmLast(), request.span.through);
  const DirectoryState& state = open_log.state();
  RequirePoint(open_log, after);

  KeptEntries entries(open_log, after.position + 1, {last, state.history.IdAt(last)});
  const auto scan = std::make_shared<ChangeScan>(request);
  for (size_t scanned = 0; scan->position() < last && !scan->is_full() &&
                           (scanned < kScannedBytes || entries.has_fetched());) {
    std::vector<RunPtr> runs = co_await entries.Next();
    for (const RunPtr& run : runs) {
      scanned += run->entries.size();
    }
    co_await Blocking([scan, runs = std::move(runs)] { scan->Add(runs); });
  }
  KeyChanges found = co_await Blocking([scan] { return scan->Take(); });

  const std::optional<Filter> held = KeysHeldAt(after.position, state.origin, state.widening);
  if (!held || !held->Covers(request.filter)) {
    Fail(Fault::kRefused, "this copy's filter leaves out some of those keys");
  }
  found.through.term = state.history.IdAt(found.through.position);
  found.is_last = found.through.position >= last;
  co_return found;
}

}  // namespace harbor
