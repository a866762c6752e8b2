#pragma once

#include "log/owner/open_log.h"
#include "node/messages/backup_messages.h"

namespace harbor {

// The owner's answers. They take turns with reads of the past, which bounds their memory and cores.
Task<BaseRows> AnswerReadBase(OpenLog& open_log, ReadBase request);
Task<NewEntries> AnswerReadNewEntries(OpenLog& open_log, ReadNewEntries request);
Task<Empty> AnswerMoveHold(OpenLog& open_log, MoveHold request);
Task<ReadHolds::Reply> AnswerReadHolds(OpenLog& open_log, ReadHolds request);

}  // namespace harbor
