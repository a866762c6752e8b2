#include "cli/operate/slot_writes.h"

#include <algorithm>
#include <ranges>

#include "cli/operate/lost_deadlines.h"
#include "core/base/slots.h"

namespace harbor {
namespace {

using enum EffectKind;

// Of a string's or a header's effect.
bool LeavesKeyAt(const ExportedEffect& effect, WallMs date_ms) {
  return !IsDelete(effect.kind) && (effect.date_ms == 0 || effect.date_ms > date_ms);
}

// The last effect on each row of one key.
class NetChange {
 public:
  void Add(ExportedEffect effect, size_t write, WallMs date_ms) {
    // An export leaves out the removal of a collection that had expired.
    const bool has_expired = header_ && !IsDelete(header_->kind) && !LeavesKeyAt(*header_, date_ms);
    const bool is_new_write = std::exchange(last_write_, write) != write;
    const KindTraits& traits = TraitsOf(effect.kind);
    if ((has_expired && is_new_write) || traits.op == RowOp::kDeletePrefix) {
      members_.clear();
      is_cleared_ = true;
    }
    if (traits.row == RowKind::kString) {
      if (!IsPatch(effect.kind)) string_.clear();
      string_.push_back(std::move(effect));
    } else if (effect.IsHeader()) {
      // No entry deletes a string that has expired.
      if (!IsDelete(effect.kind) && !string_.empty()) string_ = {{kDeleteString, effect.key}};
      header_ = std::move(effect);
    } else if (traits.op != RowOp::kDeletePrefix) {
      const MemberName name = NameOf(effect);
      members_[name] = std::move(effect);
    }
  }

  void MoveTo(ExportedEffects& out, const Bytes& key, WallMs date_ms) {
    if (!string_.empty() && LeavesKeyAt(string_.back(), date_ms)) {
      return void(std::ranges::move(string_, std::back_inserter(out)));
    }
    if (!string_.empty()) out.push_back({kDeleteString, key});
    const bool is_gone = header_ && !LeavesKeyAt(*header_, date_ms);
    if (is_cleared_ || is_gone) out.push_back({kDeleteCollection, key});
    if (is_gone || (is_cleared_ && !header_)) return;
    if (header_) out.push_back(*header_);
    // A collection must not be empty in between, or it loses its deadline. A stream may be, and
    // the deletion of a group or a consumer takes along what it has.
    for (const bool first : {true, false}) {
      for (ExportedEffect& effect : std::views::values(members_)) {
        const KeyType owner = OwnerOf(effect.kind);
        if (header_ && owner != TraitsOf(header_->kind).type) continue;
        const bool comes_first = IsDelete(effect.kind) == (owner == KeyType::kStream);
        if (comes_first == first) out.push_back(std::move(effect));
      }
    }
  }

 private:
  using MemberName = std::tuple<EffectKind, Bytes, Bytes, int64_t, MessageId>;

  static MemberName NameOf(const ExportedEffect& effect) {
    const MemberKind member = TraitsOf(effect.kind).member;
    return {KindThatPuts(member), effect.name,
            member == MemberKind::kConsumer ? effect.consumer : "", effect.place,
            member == MemberKind::kGroup ? MessageId() : effect.id};
  }

  std::optional<size_t> last_write_;
  ExportedEffects string_;  // A patch needs those before it.
  std::optional<ExportedEffect> header_;
  bool is_cleared_ = false;  // It has none of the members that it had at the fork.
  std::map<MemberName, ExportedEffect> members_;
};

LostWrite Join(std::vector<LostWrite> parts) {
  LostWrite whole{.lines = parts.front().lines, .is_rows = true};
  for (const LostWrite& part : parts) {
    if (!whole.dating) whole.dating = part.dating;
    whole.position = std::max(whole.position, part.position);
    whole.time_ms = std::max(whole.time_ms, part.time_ms);
  }
  const Dating dating = whole.dating.value_or(Dating());
  DateByFork(parts, dating);
  // With no dating, only the primary can tell what has expired.
  const auto date_of = [&](const LostWrite& write) {
    return whole.dating ? write.time_ms - dating.ahead_of_date_ms : 0;
  };
  std::map<Bytes, NetChange> changes;
  for (size_t i = 0; i < parts.size(); ++i) {
    if (parts[i].is_withheld()) whole.fate = parts[i].fate;
    for (ExportedEffect& effect : parts[i].effects) {
      NetChange& change = changes[effect.key];
      change.Add(std::move(effect), i, date_of(parts[i]));
    }
  }
  for (auto& [key, change] : changes) {
    change.MoveTo(whole.effects, key, date_of(whole));
  }
  return whole;
}

}  // namespace

std::vector<SlotWrite> JoinBySlot(std::span<const LostWrite> writes) {
  std::map<uint16_t, std::vector<size_t>> slots;
  for (size_t i = 0; i < writes.size(); ++i) {
    slots[SlotOf(writes[i].effects.at(0).key)].push_back(i);
  }
  std::vector<SlotWrite> joined;
  for (std::vector<size_t>& indexes : std::views::values(slots)) {
    std::vector<LostWrite> parts;
    std::ranges::transform(indexes, std::back_inserter(parts), [&](size_t i) { return writes[i]; });
    joined.push_back({Join(std::move(parts)), std::move(indexes)});
  }
  return joined;
}

}  // namespace harbor
