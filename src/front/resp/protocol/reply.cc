#include "front/resp/protocol/reply.h"

#include <algorithm>

namespace harbor::resp {

std::string ErrorText(const Error& error) {
  switch (error.fault()) {
    case Fault::kReadOnly:
      return "READONLY You can't write against a read only replica.";
    case Fault::kNoSpace:
      return fmt::format("OOM {}", error.what());
    case Fault::kUnavailable:
    case Fault::kNotOwner:
      return fmt::format("CLUSTERDOWN {}", error.what());
    default:
      return fmt::format("ERR {}", error.what());
  }
}

void Reply::Error(std::string_view text) {
  ++errors_;
  Line('-', text);
}

void Reply::Bulk(BytesView bytes) {
  Header('$', bytes.size());
  Encoded(bytes);
  out_.append("\r\n");
}

void Reply::Verbatim(std::string_view text, std::string_view format) {
  if (!resp3()) return Bulk(text);
  Header('=', text.size() + 4);
  format = format.substr(0, 3);
  out_.append(format).append(3 - format.size(), ' ').append(":").append(text).append("\r\n");
}

void Reply::Encoded(BytesView replies) {
  if (bound_ != nullptr) bound_->Allow(out_.size() + replies.size());
  out_.append(replies);
}

void Reply::Enclose(Mark start, void (Reply::*header)(size_t), size_t size) {
  Bytes text;
  (Reply(text, protocol_).*header)(size);
  out_.insert(Raw(start), text);
}

void Reply::Pair(std::string_view name, BytesView value) {
  Bulk(name);
  Bulk(value);
}

void Reply::Pair(std::string_view name, int64_t value) {
  Bulk(name);
  Integer(value);
}

void Reply::Header(char type, int64_t number) {
  const fmt::format_int digits(number);
  out_.push_back(type);
  out_.append(digits.data(), digits.size()).append("\r\n");
}

void Reply::Line(char type, std::string_view text) {
  out_.push_back(type);
  out_.append(text);
  // Errors quote what the client sent, which must not be able to end the line.
  const auto breaks_line = [](char c) { return c == '\r' || c == '\n'; };
  std::replace_if(out_.end() - text.size(), out_.end(), breaks_line, ' ');
  out_.append("\r\n");
}

}  // namespace harbor::resp
