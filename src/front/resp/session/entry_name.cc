#include "front/resp/session/entry_name.h"

#include <charconv>

#include "front/resp/protocol/reply.h"

namespace harbor::resp {

EntryName EntryName::Parse(BytesView text) {
  BytesView rest = text;
  const auto take = [&rest](int base) {
    uint64_t number = 0;
    const char* end = std::from_chars(rest.begin(), rest.end(), number, base).ptr;
    rest = BytesView(end == rest.end() ? end : end + 1, rest.end());
    return number;
  };
  const EntryName name{static_cast<uint16_t>(take(10)), {TermId{take(16)}, take(10)}};
  if (name.Text() != text || name.id.term == TermId{} || name.id.position == 0) {
    Reject("ERR ENTRY takes the word that HARBOR.ENTRY gave");
  }
  return name;
}

std::string EntryName::Text() const {
  return fmt::format("{}-{:016x}-{}", slot, Raw(id.term), id.position);
}

}  // namespace harbor::resp
