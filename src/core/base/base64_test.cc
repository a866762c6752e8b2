#include "core/base/base64.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

TEST(Base64, KeepsZerosAtTheEndApartFromPadding) {
  EXPECT_EQ(ToBase64("harbor!"), "aGFyYm9yIQ==");
  for (size_t size = 0; size < 8; ++size) {
    EXPECT_EQ(FromBase64(ToBase64(Bytes(size, '\0'))), Bytes(size, '\0'));
  }
}

TEST(Base64, RefusesOtherText) {
  for (const char* text : {"=", "==", "abc", "a!bc"}) {
    EXPECT_EQ(FromBase64(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace harbor
