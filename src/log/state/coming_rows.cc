#include "log/state/coming_rows.h"

#include <bit>
#include <utility>

#include "log/state/members.h"
#include "log/state/rows.h"

namespace harbor {
namespace {

// A little under a table's block.
constexpr size_t kStepBytes = 3 * kKiB;
constexpr size_t kRowOverheadBytes = 16;
constexpr size_t kLargestElementBytes = 64 * kKiB;
constexpr size_t kMostKeyBytes = 256 * kKiB;

}  // namespace

void ComingRows::NotePop(BytesView key, int64_t place, int64_t inward, size_t element_bytes,
                         uint64_t left) {
  const uint64_t step =
      std::bit_floor(std::max<size_t>(kStepBytes / (element_bytes + kRowOverheadBytes), 1));
  if (static_cast<uint64_t>(place) % step != 0 || left < step ||
      element_bytes > kLargestElementBytes)
    return;
  Course& course = lists_[Bytes(key)];
  course = {place, inward * static_cast<int64_t>(step), course.steps_taken + 1, left / step};
}

// The next batch may have run before they are read, so they reach as far as two.
std::vector<Bytes> ComingRows::Take() {
  std::vector<Bytes> row_keys;
  size_t bytes = 0;
  for (auto& [key, course] : std::exchange(lists_, {})) {
    uint64_t steps = std::min(2 * course.steps_taken + 1, course.steps_left);
    for (; steps > 0 && bytes < kMostKeyBytes; --steps) {
      row_keys.push_back(
          MemberRowKey(key, MemberKind::kElement, EncodePlace(course.place += course.step)));
      bytes += row_keys.back().size();
    }
  }
  return row_keys;
}

}  // namespace harbor
