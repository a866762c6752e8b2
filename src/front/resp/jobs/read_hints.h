#pragma once

#include "front/resp/jobs/request_list.h"

namespace harbor::resp {

// Adds what the requests from `first` on will read, as far as their arguments tell.
void AddReadHints(const RequestList& list, size_t first, std::vector<ReadHint>& hints);
// All hints of one request, if it has more than a job foresees. Otherwise none, nor if it has
// a script or half a million arguments.
std::vector<ReadHint> HintsOfLongRequest(const RequestList& list,
                                         const RequestList::Request& request);

}  // namespace harbor::resp
