#include "core/base/checksum.h"

#include <isa-l/crc.h>

namespace harbor {

uint32_t Crc32c(BytesView bytes, uint32_t so_far) {
  // ISA-L inverts neither seed nor result; without that a page of zeros would check as valid.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~so_far);
}

}  // namespace harbor
