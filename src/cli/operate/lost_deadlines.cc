#include "cli/operate/lost_deadlines.h"

#include <limits>
#include <unordered_map>

namespace harbor {
namespace {

constexpr WallMs kLongAgo = 1;
constexpr WallMs kNever = std::numeric_limits<WallMs>::max();

// What one write does to one key.
struct Step {
  void Add(ExportedEffect& effect, bool is_row) {
    effects.push_back(&effect);
    const KindTraits& traits = TraitsOf(effect.kind);
    if (traits.Has(KindTraits::kDeadline)) {
      ends_ms = effect.date_ms == 0 ? kNever : effect.date_ms;
      if (!IsPatch(effect.kind)) members = effect.count;
    } else if (traits.row != RowKind::kField) {
      deletes = true;
      // A row says only that the key is not of that type.
      if (!is_row) ends_ms = kLongAgo;
    } else if (traits.Has(KindTraits::kGrows)) {
      ++members_put;
    }
  }

  // If so, the key was there, whatever any clock says.
  bool amends() const { return !members || *members > members_put; }

  void Save() const {
    if (!ends_ms) return;
    for (ExportedEffect* effect : effects) {
      effect->ends_ms = *ends_ms == kNever ? 0 : *ends_ms;
      if (TraitsOf(effect->kind).Has(KindTraits::kDeadline)) effect->date_ms = effect->ends_ms;
    }
  }

  size_t write = 0;
  WallMs date_ms = 0;
  std::vector<ExportedEffect*> effects;
  std::optional<WallMs> ends_ms;    // Nothing while the key has the deadline of the fork.
  std::optional<uint64_t> members;  // Afterwards, if it tells. A whole string has none.
  uint64_t members_put = 0;
  bool deletes = false;  // It may then make the key anew.
};

void Prolong(std::span<Step> steps, std::vector<std::vector<BorrowedDeadline>>& borrowers) {
  for (size_t i = 1; i < steps.size(); ++i) {
    if (!steps[i].ends_ms) steps[i].ends_ms = steps[i - 1].ends_ms;
  }
  for (size_t i = steps.size() - 1; i > 0; --i) {
    Step& step = steps[i - 1];
    const Step& next = steps[i];
    if (!step.ends_ms || next.deletes || next.ends_ms <= step.ends_ms) continue;
    if (!next.amends() && next.date_ms >= step.ends_ms) continue;
    borrowers[next.write].push_back({step.write, step.effects.front()->key, *step.ends_ms});
    step.ends_ms = next.ends_ms;
  }
  for (const Step& step : steps) {
    step.Save();
  }
}

}  // namespace

void DateByFork(std::span<LostWrite> writes, Dating fork) {
  for (LostWrite& write : writes) {
    const Dating own = std::exchange(write.dating, fork).value_or(fork);
    const int64_t shift_ms = own.ahead_of_date_ms - fork.ahead_of_date_ms;
    if (own.gaps != fork.gaps) write.fate = LostWrite::Fate::kUncertain;
    for (ExportedEffect& effect : write.effects) {
      if (effect.date_ms == 0 || !TraitsOf(effect.kind).Has(KindTraits::kDeadline)) continue;
      effect.date_ms = std::max(effect.date_ms + shift_ms, kLongAgo);
    }
  }
}

std::vector<std::vector<BorrowedDeadline>> ProlongDeadlines(std::span<LostWrite> writes,
                                                            int64_t ahead_of_date_ms) {
  std::unordered_map<BytesView, std::vector<Step>> keys;
  for (size_t i = 0; i < writes.size(); ++i) {
    LostWrite& write = writes[i];
    const WallMs date_ms = write.time_ms - ahead_of_date_ms;
    for (ExportedEffect& effect : write.effects) {
      // The row of a string that had expired may lie beside those of a live collection.
      if (write.is_rows && effect.kind == EffectKind::kPutString && effect.date_ms != 0 &&
          effect.date_ms <= date_ms) {
        effect.kind = EffectKind::kDeleteString;
      }
      std::vector<Step>& steps = keys[effect.key];
      if (steps.empty() || steps.back().write != i) steps.push_back({i, date_ms});
      steps.back().Add(effect, write.is_rows);
    }
  }
  std::vector<std::vector<BorrowedDeadline>> borrowers(writes.size());
  for (auto& [key, steps] : keys) {
    Prolong(steps, borrowers);
  }
  return borrowers;
}

}  // namespace harbor
