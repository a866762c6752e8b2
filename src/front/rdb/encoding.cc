#include "front/rdb/encoding.h"

#include <isa-l/crc64.h>

#include <algorithm>

namespace harbor::rdb {
namespace {

// By KeyType, from kString on.
constexpr std::array<char, 6> kCodes = {0, 4, 1, 2, 5, 19};

// A number's first byte says how long it is.
constexpr uint8_t kOf14Bits = 0x40;
constexpr uint8_t kOf32Bits = 0x80;
constexpr uint8_t kOf64Bits = 0x81;

void AppendBig(Bytes& out, uint64_t number, int bytes) {
  while (bytes-- > 0) {
    out += static_cast<char>(number >> (8 * bytes));
  }
}

}  // namespace

char CodeOf(KeyType type) { return kCodes.at(Raw(type) - 1); }

KeyType TypeOf(char code) {
  const auto* const found = std::ranges::find(kCodes, code);
  if (found == kCodes.end()) FailForeign();
  return static_cast<KeyType>(found - kCodes.begin() + 1);
}

uint64_t Checksum(BytesView bytes, uint64_t so_far) {
  return ~crc64_jones_refl(~so_far, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
}

BytesView TakeBytes(BytesView& in, uint64_t size) {
  if (size > in.size()) Fail(Fault::kCorrupt, "it is cut short");
  return std::exchange(in, in.substr(size)).substr(0, size);
}

void AppendNumber(Bytes& out, uint64_t number) {
  if (number < kOf14Bits) return AppendBig(out, number, 1);
  if (number < kOf14Bits << 8) return AppendBig(out, kOf14Bits << 8 | number, 2);
  if (number <= UINT32_MAX) return AppendBig(out, uint64_t{kOf32Bits} << 32 | number, 5);
  out += WideNumber(number);
}

Bytes WideNumber(uint64_t number) {
  Bytes out(1, static_cast<char>(kOf64Bits));
  AppendBig(out, number, sizeof number);
  return out;
}

uint64_t TakeNumber(BytesView& in) {
  const auto first = TakeLittle<uint8_t>(in);
  if (first > kOf64Bits) FailForeign();
  uint64_t number = first < kOf32Bits ? first % kOf14Bits : 0;
  for (const uint8_t byte : TakeBytes(in, first < kOf32Bits    ? first / kOf14Bits
                                          : first == kOf32Bits ? 4
                                                               : 8)) {
    number = number << 8 | byte;
  }
  return number;
}

void AppendString(Bytes& out, BytesView string) {
  AppendNumber(out, string.size());
  out += string;
}

BytesView TakeString(BytesView& in) { return TakeBytes(in, TakeNumber(in)); }

void FailForeign() {
  Fail(Fault::kCorrupt,
       "Harbor restores only its own dumps; move keys from Redis with 'harbor import'");
}

}  // namespace harbor::rdb
