// Any bytes that RESTORE takes must make a whole key, which survives another dump. A client can
// compute the checksum, so the input is the body that follows that check.

#include "front/rdb/value_writer.h"
#include "testkit/fakes/dump_check.h"

extern "C" size_t LLVMFuzzerMutate(uint8_t* data, size_t size, size_t most);

// Chance alone would seldom make a stream, so some inputs start from a real one.
extern "C" size_t LLVMFuzzerCustomMutator(uint8_t* data, size_t size, size_t most, unsigned seed) {
  if (seed % 64 == 0) {
    const harbor::KeyPart stream = harbor::SampleKey("k", harbor::KeyType::kStream, 2);
    harbor::Bytes body(1, harbor::rdb::CodeOf(stream.type));
    harbor::rdb::ValueWriter().Append(body, stream);
    size = body.copy(reinterpret_cast<char*>(data), most);
  }
  return LLVMFuzzerMutate(data, size, most);
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const harbor::BytesView bytes(reinterpret_cast<const char*>(data), size);
  harbor::rdb::BodyOf(bytes);
  harbor::rdb::RestoresSoundly(bytes);
  return 0;
}
