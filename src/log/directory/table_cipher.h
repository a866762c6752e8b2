#pragma once

#include "core/cipher/keyring.h"
#include "core/runtime/task.h"

namespace harbor {

// Encrypts or decrypts the bytes at that offset of a table, off the loop if they are many.
Task<Bytes> ApplyCipher(const OffsetCipher& cipher, uint64_t offset, Bytes bytes);

}  // namespace harbor
