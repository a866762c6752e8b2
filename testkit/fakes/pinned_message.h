#pragma once

// For tests only.

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "core/base/pack.h"
#include "testkit/fakes/test_bytes.h"

namespace harbor {

// `pinned` is a message as another build sends it, written as JSON and packed by another library.
// It must still read as `message`, so a field may be added at the end, but none moved or removed.
template <class Message>
void ExpectPinned(const Message& message, std::string_view pinned) {
  Bytes sent;
  nlohmann::json::to_msgpack(nlohmann::json::parse(pinned), sent);
  EXPECT_EQ(Hex(Pack(UnpackWhole<Message>("the message", sent))), Hex(Pack(message))) << pinned;
}

template <class Request>
void ExpectPinned(std::string_view method, const Request& request, std::string_view pinned) {
  EXPECT_EQ(Request::kMethod, method);
  ExpectPinned(request, pinned);
}

}  // namespace harbor
