#include "front/resp/protocol/parser.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace harbor::resp {
namespace {

// Requests and errors, each followed by ';'.
std::string Parse(BytesView stream, size_t step) {
  Parser parser;
  std::string seen;
  for (size_t at = 0; at < stream.size(); at += step) {
    parser.Feed(stream.substr(at, step));
    for (Parser::Found found; (found = parser.Next(true)) != Parser::Found::kNothing;) {
      const bool request = found == Parser::Found::kRequest;
      seen +=
          request ? fmt::format("{};", fmt::join(parser.args(), ",")) : Bytes(parser.error()) + ";";
      if (found == Parser::Found::kBroken) return seen;
    }
  }
  return seen;
}

void ExpectParsed(BytesView stream, std::string_view expected) {
  for (size_t step = 1; step <= stream.size(); ++step) {
    ASSERT_EQ(Parse(stream, step), expected) << "in parts of " << step;
  }
}

TEST(Parser, TakesArraysAndInlineCommandsHoweverTheyAreCut) {
  ExpectParsed("*2\r\n$3\r\nGET\r\n$4\r\na\r\nb\r\n*0\r\n*-1\r\n\r\nPING\n*1\r\n$0\r\n\r\n",
               "GET,a\r\nb;PING;;");
  ExpectParsed("SET  \"a b\\x41\\n\" 'it\\'s' \"\"\r\n", "SET,a bA\n,it's,;");
}

TEST(Parser, NamesWhatIsMalformed) {
  ExpectParsed("*x\r\n", "ERR Protocol error: invalid multibulk length;");
  ExpectParsed("*1\r\n:1\r\n", "ERR Protocol error: expected '$', got ':';");
  ExpectParsed("*1\r\n$-1\r\n", "ERR Protocol error: invalid bulk length;");
  ExpectParsed("*1\r\n$" + Bytes(40, '9'), "ERR Protocol error: invalid bulk length;");
  ExpectParsed("*1\r\n$1\r\nab\r\n",
               "ERR Protocol error: a bulk string is longer than its stated length;");
  ExpectParsed("GET \"a\n", "ERR Protocol error: unbalanced quotes in request;");
  EXPECT_EQ(Parse(Bytes(70000, 'a'), 999), "ERR Protocol error: too big inline request;");
}

TEST(Parser, RefusesAnOversizedValueAtOnceAndKeepsNoneOfIt) {
  Parser parser;
  parser.Feed(fmt::format("*3\r\n$3\r\nSET\r\n${}\r\n", 20 * kMiB));
  EXPECT_EQ(parser.Next(true), Parser::Found::kTooLarge);
  for (int i = 0; i < 20; ++i) {
    parser.Feed(Bytes(kMiB, '*'));
    EXPECT_EQ(parser.Next(true), Parser::Found::kNothing);
    EXPECT_EQ(parser.buffered_bytes(), 0);
  }
  parser.Feed("\r\n$4\r\nEVIL\r\nPING\r\n");
  ASSERT_EQ(parser.Next(true), Parser::Found::kRequest);
  EXPECT_EQ(parser.args()[0], "PING");
}

}  // namespace
}  // namespace harbor::resp
