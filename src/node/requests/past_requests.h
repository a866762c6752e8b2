#pragma once

#include "log/owner/open_log.h"
#include "node/messages/past_messages.h"

namespace harbor {

// The owner's answers. A node works on only a few at a time, which bounds their memory.
Task<LogCut> AnswerCutLog(OpenLog& open_log, CutLog request);
Task<PastRows> AnswerPastRows(OpenLog& open_log, ReadPastRows request);
Task<PastEffects> AnswerPastEffects(OpenLog& open_log, ReadPastEffects request);

}  // namespace harbor
