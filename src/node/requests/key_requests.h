#pragma once

#include "log/owner/open_log.h"
#include "node/messages/key_messages.h"

namespace harbor {

Task<std::vector<KeyOutcome>> AnswerWriteKeyParts(OpenLog& open_log, WriteKeyParts request);
Task<KeyDigests> AnswerReadKeyDigests(OpenLog& open_log, ReadKeyDigests request);

}  // namespace harbor
