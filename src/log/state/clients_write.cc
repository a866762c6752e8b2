#include "log/state/clients_write.h"

#include <algorithm>
#include <set>

namespace harbor {

bool IsClientsWrite(const Entry& entry) {
  std::set<BytesView> deleted;
  std::set<BytesView> expired;
  for (BytesView rest = entry.effects; const auto effect = TakeEffect(rest);) {
    const EffectKind kind = effect->kind;
    if ((kind == EffectKind::kDeleteDeadline && effect->due_ms <= entry.time_ms) ||
        (kind == EffectKind::kPutLife && effect->deadline.IsReachedBy(entry.time_ms))) {
      expired.insert(effect->key);
    } else if (IsDelete(kind) && !IsBookkeeping(kind)) {
      deleted.insert(effect->key);
    } else if (!IsBookkeeping(kind)) {
      return true;
    }
  }
  return !std::ranges::includes(expired, deleted);
}

}  // namespace harbor
