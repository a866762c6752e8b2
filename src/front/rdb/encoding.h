#pragma once

// The pieces of RDB, which is the format of Redis's files and of DUMP. Harbor writes version 10,
// the first that has all of a stream's state and one that both Redis and Valkey load. It uses each
// type's plainest encoding, and reads only that. Whatever takes from `in` throws kCorrupt.

#include <boost/endian/conversion.hpp>

#include "log/collections/whole_key.h"

namespace harbor::rdb {

constexpr uint16_t kRdbNumber = 10;

// The byte that stands before a value.
char CodeOf(KeyType type);
KeyType TypeOf(char code);

// Pass an earlier result as `so_far` to extend it.
uint64_t Checksum(BytesView bytes, uint64_t so_far = 0);

BytesView TakeBytes(BytesView& in, uint64_t size);

template <class Number>
void AppendLittle(Bytes& out, Number number) {
  boost::endian::native_to_little_inplace(number);
  out.append(reinterpret_cast<const char*>(&number), sizeof number);
}

template <class Number>
Number TakeLittle(BytesView& in) {
  Number number;
  std::memcpy(&number, TakeBytes(in, sizeof number).data(), sizeof number);
  return boost::endian::little_to_native(number);
}

void AppendNumber(Bytes& out, uint64_t number);
// Always of one size, so that it can be filled in later.
Bytes WideNumber(uint64_t number);
uint64_t TakeNumber(BytesView& in);

void AppendString(Bytes& out, BytesView string);
BytesView TakeString(BytesView& in);

[[noreturn]] void FailForeign();

}  // namespace harbor::rdb
