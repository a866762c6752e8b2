#include "cli/load/reply.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>

#include "core/base/error.h"

namespace harbor::load {
namespace {

constexpr int kMaxDepth = 8;
constexpr size_t kDescribedBytes = 200;

int64_t ParseInteger(BytesView text) {
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) {
    Fail(Fault::kCorrupt, "the server sent {:?} in place of a number", text.substr(0, 40));
  }
  return value;
}

bool Parse(BytesView& input, Reply& reply, int depth);

bool ParseBulk(BytesView& input, size_t size, Reply& reply) {
  if (input.size() < size + 2) return false;
  if (input.substr(size, 2) != "\r\n") Fail(Fault::kCorrupt, "a bulk reply overruns its length");
  reply.kind = Reply::Kind::kBulk;
  reply.text = input.substr(0, size);
  input.remove_prefix(size + 2);
  return true;
}

bool ParseArray(BytesView& input, size_t size, Reply& reply, int depth) {
  if (depth == kMaxDepth) Fail(Fault::kCorrupt, "a reply is nested too deeply");
  reply.kind = Reply::Kind::kArray;
  while (reply.items.size() < size) {
    if (!Parse(input, reply.items.emplace_back(), depth + 1)) return false;
  }
  return true;
}

bool ParseAfterAttributes(BytesView& input, size_t pairs, Reply& reply, int depth) {
  Reply attributes;
  if (!ParseArray(input, 2 * pairs, attributes, depth)) return false;
  for (size_t i = 0; i < attributes.items.size(); i += 2) {
    if (attributes.At(i).IsStatus("position")) reply.position = attributes.At(i + 1).AsInteger();
  }
  return Parse(input, reply, depth + 1);
}

bool Parse(BytesView& input, Reply& reply, int depth) {
  if (input.empty()) return false;
  const char type = input[0];
  if (BytesView("+-:$*|").find(type) == BytesView::npos) {
    Fail(Fault::kCorrupt, "the server does not speak the Redis protocol: it sent {:?}",
         input.substr(0, 40));
  }
  const size_t end = input.find("\r\n");
  if (end == BytesView::npos) return false;
  const BytesView line = input.substr(1, end - 1);
  input.remove_prefix(end + 2);

  if (type == '+' || type == '-') {
    reply.kind = type == '+' ? Reply::Kind::kStatus : Reply::Kind::kError;
    reply.text = line;
    return true;
  }
  const int64_t number = ParseInteger(line);
  if (type == ':') {
    reply.kind = Reply::Kind::kInteger;
    reply.integer = number;
    return true;
  }
  if (number < 0) return true;
  if (type == '|') return ParseAfterAttributes(input, number, reply, depth);
  return type == '$' ? ParseBulk(input, number, reply) : ParseArray(input, number, reply, depth);
}

void AppendLength(Bytes& out, char type, size_t length) {
  char line[24] = {type};
  char* end = std::to_chars(line + 1, line + 22, length).ptr;
  *end++ = '\r';
  *end++ = '\n';
  out.append(line, end - line);
}

template <class Words>
void AppendWords(Bytes& out, const Words& words) {
  AppendLength(out, '*', words.size());
  for (const BytesView word : words) {
    AppendLength(out, '$', word.size());
    out += word;
    out += "\r\n";
  }
}

}  // namespace

bool Reply::IsRefusal() const {
  static constexpr BytesView kRefusals[] = {"MOVED",     "TRYAGAIN",   "CLUSTERDOWN", "LOADING",
                                            "READONLY",  "OOM",        "NOAUTH",      "NOPERM",
                                            "EXECABORT", "MASTERDOWN", "NOREPLICAS"};
  const BytesView word = BytesView(text).substr(0, text.find(' '));
  return IsError() && std::ranges::count(kRefusals, word) > 0;
}

bool Reply::MayPass() const {
  static constexpr BytesView kWords[] = {"MOVED",   "ASK",  "TRYAGAIN",   "CLUSTERDOWN",
                                         "LOADING", "BUSY", "MASTERDOWN", "UNCONFIRMED"};
  return IsError() && (std::ranges::count(kWords, text.substr(0, text.find(' '))) > 0 ||
                       text.starts_with("ERR max number of clients"));
}

std::optional<std::string> Reply::MovedTo() const {
  if (!IsError() || !text.starts_with("MOVED ")) return std::nullopt;
  return text.substr(text.rfind(' ') + 1);
}

std::string Reply::Describe() const {
  if (Is(Kind::kNil)) return "nil";
  if (Is(Kind::kInteger)) return std::to_string(integer);
  if (!Is(Kind::kArray)) return fmt::format("{:?}", BytesView(text).substr(0, kDescribedBytes));
  std::vector<std::string> parts;
  for (const Reply& item : items) {
    parts.push_back(item.Describe());
  }
  return fmt::format("[{}]", fmt::join(parts, ", ")).substr(0, kDescribedBytes);
}

const Reply& Reply::At(size_t index) const {
  if (index >= items.size()) {
    Fail(Fault::kCorrupt, "expected an array of {} or more, but got {}", index + 1, Describe());
  }
  return items[index];
}

int64_t Reply::AsInteger() const {
  if (!Is(Kind::kInteger)) Fail(Fault::kCorrupt, "expected an integer, but got {}", Describe());
  return integer;
}

std::optional<Reply> TakeReply(BytesView& input) {
  BytesView rest = input;
  Reply reply;
  if (!Parse(rest, reply, 0)) return std::nullopt;
  input = rest;
  return reply;
}

void AppendCommand(Bytes& out, std::initializer_list<BytesView> words) { AppendWords(out, words); }
void AppendCommand(Bytes& out, const Command& words) { AppendWords(out, words); }

}  // namespace harbor::load
