#pragma once

// One node's answers to a census.

#include "log/takeover/census_messages.h"
#include "storage/blocks/block_store.h"

namespace harbor {

// Each answer is read when its question arrives, and none is kept.
void ServeCensusAnswers(RpcServer& server, BlockStore& store, std::function<EtcdMemory()> recall);

}  // namespace harbor
