#include "core/base/slots.h"

#include <boost/crc.hpp>

namespace harbor {

uint16_t SlotOf(BytesView key) {
  const size_t open = key.find('{');
  const size_t close = open == BytesView::npos ? open : key.find('}', open);
  if (close != BytesView::npos && close > open + 1) key = key.substr(open + 1, close - open - 1);
  boost::crc_optimal<16, 0x1021> crc;
  crc.process_bytes(key.data(), key.size());
  return crc.checksum() % kSlots;
}

}  // namespace harbor
