#include "core/system/frames.h"

// Feeds the reader any bytes after a valid preface, in two pieces.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace harbor;
  Bytes preface;
  FrameWriter().Fill(preface, 0);
  const BytesView input(reinterpret_cast<const char*>(data), size);
  FrameReader reader;
  try {
    for (BytesView piece :
         {BytesView(preface), input.substr(0, size / 2), input.substr(size / 2)}) {
      while (const auto message = reader.Next(piece)) {
        HARBOR_CHECK(message->body.size() <= size && Raw(message->priority) < kPriorities);
      }
      HARBOR_CHECK(piece.empty());
    }
  } catch (const Error& error) {
    HARBOR_CHECK(error.fault() == Fault::kUnreachable);
  }
  return 0;
}
