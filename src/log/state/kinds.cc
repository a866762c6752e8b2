#include "log/state/kinds.h"

#include <algorithm>
#include <ranges>

#include "core/base/error.h"

namespace harbor {
namespace {

static_assert(std::ranges::all_of(kEffectKinds,
                                  [](const KindTraits& row) {
                                    return &TraitsOf(row.kind) == &row;
                                  }),
              "the table is in the order of the kinds' numbers");
static_assert(std::ranges::all_of(kEffectKinds,
                                  [](const KindTraits& row) {
                                    return row.export_name.empty() == IsBookkeeping(row.kind) &&
                                           row.log_word.empty() == IsBookkeeping(row.kind);
                                  }),
              "a kind has both of its names, unless it is bookkeeping");

// By the byte of a MemberKind, the first kind that does this to it.
constexpr std::array<EffectKind, 256> KindsOfMembers(RowOp op) {
  std::array<EffectKind, 256> kinds{};
  for (const KindTraits& row : std::views::reverse(kEffectKinds)) {
    if (row.row == RowKind::kField && row.op == op)
      kinds[static_cast<uint8_t>(row.member)] = row.kind;
  }
  return kinds;
}

constexpr auto kPuts = KindsOfMembers(RowOp::kPut);
constexpr auto kDeletes = KindsOfMembers(RowOp::kDelete);

}  // namespace

bool IsKnown(MemberKind member) { return IsKnown(KindThatPuts(member)); }
EffectKind KindThatPuts(MemberKind member) { return kPuts[static_cast<uint8_t>(member)]; }
EffectKind KindThatDeletes(MemberKind member) { return kDeletes[static_cast<uint8_t>(member)]; }

EffectKind KindThatPuts(KeyType type) {
  HARBOR_CHECK(type != KeyType::kNone);
  if (type == KeyType::kString) return EffectKind::kPutString;
  return std::ranges::find(kEffectKinds, type, &KindTraits::type)->kind;
}

EffectKind KindThatDeletes(KeyType type) {
  HARBOR_CHECK(type != KeyType::kNone);
  if (type == KeyType::kString) return EffectKind::kDeleteString;
  return type == KeyType::kHash ? EffectKind::kDeleteHash : EffectKind::kDeleteCollection;
}

}  // namespace harbor
