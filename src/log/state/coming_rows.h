#pragma once

#include <map>
#include <vector>

#include "core/base/types.h"

namespace harbor {

// Works out, from one batch's pops, which elements of lists the next batches will pop. A command's
// own hints cannot tell that, since the header that is fetched for it lacks the pops under way.
class ComingRows {
 public:
  // `inward` is 1 for a pop at the head, and -1 at the tail.
  void NotePop(BytesView key, int64_t place, int64_t inward, size_t element_bytes, uint64_t left);
  // The keys of about two rows in each block that is worth reading ahead. Starts a new batch.
  std::vector<Bytes> Take();

 private:
  struct Course {
    int64_t place = 0;
    int64_t step = 0;
    uint64_t steps_taken = 0;
    uint64_t steps_left = 0;
  };

  std::map<Bytes, Course> lists_;
};

}  // namespace harbor
