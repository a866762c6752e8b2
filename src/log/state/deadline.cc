#include "log/state/deadline.h"

#include <limits>

#include "core/base/varint.h"

namespace harbor {
namespace {

constexpr BytesView kAfterGaps{"\x80\x00", 2};

}  // namespace

void AppendDeadline(Bytes& out, Deadline deadline) {
  HARBOR_CHECK(deadline.at_ms >= 0);
  if (deadline.gaps != 0 && !deadline.never()) AppendVarint(out.append(kAfterGaps), deadline.gaps);
  AppendVarint(out, deadline.at_ms);
}

Deadline TakeDeadline(BytesView& in) {
  Deadline deadline;
  const bool after_gaps = in.starts_with(kAfterGaps);
  if (after_gaps) {
    in.remove_prefix(kAfterGaps.size());
    deadline.gaps = TakeVarint(in, std::numeric_limits<uint32_t>::max(), "a count of gaps");
  }
  deadline.at_ms = TakeVarint(in, std::numeric_limits<WallMs>::max(), "an expiry time");
  if (after_gaps && (deadline.gaps == 0 || deadline.never())) {
    Fail(Fault::kCorrupt, "an expiry time is malformed");
  }
  return deadline;
}

}  // namespace harbor
