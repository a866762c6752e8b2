#include "mirror/sink/new_values.h"

#include "log/state/patch.h"
#include "log/state/rows.h"

namespace harbor {
namespace {

constexpr size_t kRowsAtOnce = 512;

bool StoresValue(const Effect& effect) { return TraitsOf(effect.kind).Has(KindTraits::kGrows); }

bool MayBeHeld(const Effect& effect) {
  return effect.kind == EffectKind::kPutString && effect.value.size() <= kMaxWholeStringBytes;
}

// Goes through the effects that store values.
class Values {
 public:
  explicit Values(BytesView entries) : entries_(entries) {}

  std::optional<Effect> Next() {
    while (true) {
      while (const auto effect = TakeEffect(effects_)) {
        if (StoresValue(*effect)) return effect;
      }
      const auto entry = TakeEntry(entries_);
      if (!entry) return std::nullopt;
      effects_ = entry->effects;
      ++entries_begun_;
    }
  }
  size_t entries_begun() const { return entries_begun_; }

 private:
  BytesView entries_;
  BytesView effects_;
  size_t entries_begun_ = 0;
};

FetchedRows FetchAhead(const Snapshot& rows, const Bytes& first, Values later) {
  std::vector<Bytes> keys{first};
  for (auto value = later.Next(); value && MayBeHeld(*value) && keys.size() < kRowsAtOnce;
       value = later.Next()) {
    keys.push_back(RowKey(RowKind::kString, value->key));
  }
  return rows.GetMany(std::move(keys));
}

}  // namespace

bool FirstValueMayBeHeld(BytesView entries) {
  const std::optional<Effect> first = Values(entries).Next();
  return first && MayBeHeld(*first);
}

size_t CountBeforeNewValue(BytesView entries, const Snapshot& rows) {
  Values values(entries);
  FetchedRows fetched;
  size_t reads = 0;
  const auto is_held = [&](const Effect& string) {
    const Bytes key = RowKey(RowKind::kString, string.key);
    if (reads++ % kRowsAtOnce == 0) fetched = FetchAhead(rows, key, values);
    const auto found = fetched.find(key);
    const std::optional<Bytes> row = found != fetched.end() ? found->second : rows.Get(key);
    return row && ParseRow(key, *row).value == string.value;
  };
  while (const auto value = values.Next()) {
    if (!MayBeHeld(*value) || !is_held(*value)) return values.entries_begun() - 1;
  }
  return values.entries_begun();
}

}  // namespace harbor
