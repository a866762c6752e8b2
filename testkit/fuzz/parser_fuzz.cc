// Any bytes must parse the same whole or in parts, and what is parsed must survive being written
// out and parsed again.

#include "front/resp/protocol/parser.h"
#include "front/resp/protocol/reply.h"

namespace harbor::resp {
namespace {

struct Parsed {
  Bytes requests;  // As arrays.
  Bytes errors;
  bool operator==(const Parsed&) const = default;
};

Parsed Parse(BytesView stream, size_t step, bool trusted) {
  Parser parser;
  Parsed parsed;
  Reply writer(parsed.requests, Protocol::kResp2);
  for (size_t at = 0; at < stream.size(); at += step) {
    parser.Feed(stream.substr(at, step));
    for (Parser::Found found; (found = parser.Next(trusted)) != Parser::Found::kNothing;) {
      if (found != Parser::Found::kRequest) {
        parsed.errors += parser.error();
        if (found == Parser::Found::kBroken) return parsed;
        continue;
      }
      HARBOR_CHECK(!parser.args().empty());
      GlobMatches(parser.args().front(), parser.args().back());
      writer.Array(parser.args().size());
      for (const BytesView arg : parser.args()) {
        writer.Bulk(arg);
      }
    }
  }
  return parsed;
}

}  // namespace
}  // namespace harbor::resp

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using harbor::resp::Parse;
  if (size < 2) return 0;
  const bool trusted = data[0] % 2 == 0;
  const harbor::BytesView stream(reinterpret_cast<const char*>(data) + 1, size - 1);
  const auto whole = Parse(stream, size, trusted);
  HARBOR_CHECK(whole == Parse(stream, data[0] / 2 + 1, trusted));
  HARBOR_CHECK(Parse(whole.requests, size, true).requests == whole.requests);
  return 0;
}
