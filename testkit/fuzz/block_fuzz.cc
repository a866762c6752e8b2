// Damages the copies of a stripe and of a table extent as the input says. Whatever then passes its
// checks must be what was written.

#include <fuzzer/FuzzedDataProvider.h>

#include "core/erasure/table_layout.h"

namespace harbor {
namespace {

const CopyId kExtent{LogId{1}, Epoch{2}, 3, StreamKind::kLog};

void Damage(FuzzedDataProvider& input, std::vector<Bytes>& copies) {
  const auto pick = [&]() -> Bytes& {
    return copies[input.ConsumeIntegralInRange<size_t>(0, copies.size() - 1)];
  };
  while (input.ConsumeBool()) {
    Bytes& copy = pick();
    const auto at = input.ConsumeIntegralInRange<size_t>(0, copy.size());
    const auto removed = input.ConsumeIntegral<uint8_t>();
    copy.replace(at, removed,
                 input.ConsumeBool() ? Bytes(pick()) : input.ConsumeRandomLengthString(64));
  }
}

void FuzzStripe(FuzzedDataProvider& input, Code code, const Bytes& payload) {
  std::vector<Bytes> copies = EncodeStripe(code, {kExtent, 0}, payload);
  Damage(input, copies);
  std::vector<Block> blocks;
  BlockSet present;
  for (size_t index = 0; index < copies.size(); ++index) {
    (void)HasBlockAfter(copies[index], kExtent, index, 0);
    if (const auto block = ParseAnyBlock(copies[index], {kExtent, 0})) {
      blocks.push_back(*block);
      present.set(block->index);
    }
  }
  if (present.count() >= code.k) HARBOR_CHECK(DecodeStripe(code, {kExtent, 0}, blocks) == payload);
}

void FuzzTable(FuzzedDataProvider& input, Code code, const Bytes& payload) {
  const TableLayout layout(kExtent, code, BestLayout(code), payload.size());
  const std::vector<Bytes> written = layout.Encode(payload);
  std::vector<Bytes> copies = written;
  Damage(input, copies);
  for (size_t block = 0; block < copies.size(); ++block) {
    HARBOR_CHECK(!layout.FormatOf(block).Intact(0, copies[block]) ||
                 written[block].starts_with(copies[block]));
  }
}

}  // namespace
}  // namespace harbor

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace harbor;
  try {
    (void)ParseAnyBlock({reinterpret_cast<const char*>(data), size}, {kExtent, 0});
  } catch (const Error& error) {
    HARBOR_CHECK(error.fault() == Fault::kRefused);
  }
  FuzzedDataProvider input(data, size);
  const Code code = input.PickValueInArray({Code{1, 2}, Code{2, 2}, Code{10, 4}});
  const Bytes payload = input.ConsumeRandomLengthString();
  FuzzStripe(input, code, payload);
  FuzzTable(input, code, payload);
  return 0;
}
