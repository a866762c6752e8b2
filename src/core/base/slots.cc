#include "core/base/slots.h"

#include <array>
#include <boost/crc.hpp>
#include <utility>

#include "core/base/hash_tag.h"

namespace harbor {
namespace {

constexpr size_t kStride = 8;
using Tables = std::array<std::array<uint16_t, 256>, kStride>;

// Table i has the CRC of each byte at place i of a stride, among zeros.
Tables MakeTables() {
  Tables tables{};
  for (size_t place = 0; place < kStride; ++place) {
    for (size_t value = 0; value < tables[place].size(); ++value) {
      std::array<uint8_t, kStride> stride{};
      stride[place] = value;
      tables[place][value] = boost::crc<16, 0x1021, 0, 0, false, false>(stride.data(), kStride);
    }
  }
  return tables;
}

// Redis's. A byte at a time took a twelfth of a busy log's loop.
uint16_t Crc16(BytesView bytes) {
  static const Tables kTables = MakeTables();
  uint16_t crc = 0;
  for (; bytes.size() >= kStride; bytes.remove_prefix(kStride)) {
    uint16_t carried = std::exchange(crc, 0);
    for (size_t place = 0; place < kStride; ++place, carried <<= 8) {
      crc ^= kTables[place][static_cast<uint8_t>(bytes[place]) ^ (carried >> 8)];
    }
  }
  for (const char byte : bytes) {
    crc = (crc << 8) ^ kTables.back()[static_cast<uint8_t>(byte) ^ (crc >> 8)];
  }
  return crc;
}

}  // namespace

uint16_t SlotOf(BytesView key) { return Crc16(HashTagOf(key)) % kSlots; }

}  // namespace harbor
