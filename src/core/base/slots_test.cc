#include "core/base/slots.h"

#include <gtest/gtest.h>

#include <boost/crc.hpp>

namespace harbor {
namespace {

TEST(Slots, AreThoseOfRedisAtAnyLength) {
  EXPECT_EQ(SlotOf("123456789"), 0x31C3);
  EXPECT_EQ(SlotOf("a{123456789}b"), 0x31C3);
  for (Bytes key; key.size() < 100; key += static_cast<char>(key.size() * 74)) {
    const uint16_t crc = boost::crc<16, 0x1021, 0, 0, false, false>(key.data(), key.size());
    ASSERT_EQ(SlotOf(key), crc % kSlots);
  }
}

}  // namespace
}  // namespace harbor
