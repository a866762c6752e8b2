#include "front/resp/protocol/parser.h"

#include <fmt/format.h>

#include <charconv>
#include <limits>
#include <utility>

namespace harbor::resp {
namespace {

constexpr int64_t kMaxNameBytes = 32;
constexpr int64_t kMaxArgs = 1024 * 1024;
constexpr size_t kMaxInlineBytes = 64 * kKiB;
constexpr size_t kMaxHeaderBytes = 32;
// Past these a header is taken for garbage, as in Redis, and not for a request to skip.
constexpr int64_t kMaxLegalArgs = std::numeric_limits<int32_t>::max();
constexpr int64_t kMaxLegalBulkBytes = 512 * kMiB;

constexpr int64_t kMaxLoginArgs = 10;
constexpr int64_t kMaxLoginBulkBytes = 4 * kKiB;
// Nobody is charged for this, and there may be thousands of connections.
constexpr size_t kKeptCapacityBytes = 2 * kKiB;
// The read that ends a request may bring the start of the next ones.
constexpr size_t kMostSpareBytes = 128 * kKiB;

constexpr std::string_view kSpaces = " \t\r\n\v\f";

// The number in a line such as "$12\r".
std::optional<int64_t> HeaderNumber(BytesView line) {
  if (!line.ends_with('\r')) return std::nullopt;
  return ParseInteger(line.substr(1, line.size() - 2));
}

// Takes what follows a backslash within double quotes.
char TakeEscape(BytesView& line) {
  unsigned char byte = 0;
  if (line.size() >= 3 && line[0] == 'x' &&
      std::from_chars(line.data() + 1, line.data() + 3, byte, 16).ptr == line.data() + 3) {
    line.remove_prefix(3);
    return byte;
  }
  const char letter = line[0];
  line.remove_prefix(1);
  const size_t named = std::string_view("nrtba").find(letter);
  return named == BytesView::npos ? letter : "\n\r\t\b\a"[named];
}

// Yields nothing if a quote is left open, or is closed in the middle of a word.
std::optional<Bytes> TakeWord(BytesView& line) {
  const auto at_end = [&] { return line.empty() || kSpaces.find(line[0]) != BytesView::npos; };
  Bytes word;
  char quote = 0;
  while (quote != 0 || !at_end()) {
    if (line.empty()) return std::nullopt;
    const char c = line[0];
    line.remove_prefix(1);
    if (quote == 0 && (c == '"' || c == '\'')) {
      quote = c;
    } else if (quote != 0 && c == quote) {
      return at_end() ? std::optional(word) : std::nullopt;
    } else if (c == '\\' &&
               ((quote == '"' && !line.empty()) || (quote == '\'' && line.starts_with('\'')))) {
      word.push_back(TakeEscape(line));
    } else {
      word.push_back(c);
    }
  }
  return word;
}

}  // namespace

void Parser::Feed(BytesView bytes) {
  if (start_ >= buffered_bytes()) {
    buffer_.erase(0, start_);
    next_ -= start_;
    start_ = 0;
  }
  buffer_.append(bytes);
}

size_t Parser::TakenBytes() const {
  return buffered_bytes() + (args_left_ > 0 && !dropping_ ? places_.size() * kBytesPerArg : 0);
}

size_t Parser::BulkToCome() const {
  if (!bulk_left_ || dropping_) return 0;
  return *bulk_left_ - std::min(*bulk_left_, buffer_.size() - next_);
}

size_t Parser::LikelyTextToCome() const {
  const size_t args_not_begun = args_left_ - (bulk_left_ ? 1 : 0);
  const size_t sent = std::min(next_ - start_, limits_.request);
  // A little over the mean, since numbered keys grow.
  const size_t each = sent * 4 / 3 / places_.size();
  return BulkToCome() + std::min(args_not_begun * each, limits_.request - sent);
}

size_t Parser::awaited_bytes() const {
  if (args_left_ == 0 || dropping_ || places_.empty()) return 0;
  const size_t likely = TakenBytes() + LikelyTextToCome() + args_left_ * kBytesPerArg;
  return likely - std::min(likely, held_bytes());
}

void Parser::MakeRoom() {
  room_bytes_ = held_bytes() + awaited_bytes();
  // The last read may bring the start of the next request too.
  const size_t likely = LikelyTextToCome();
  buffer_.reserve(buffer_.size() + likely + std::min(likely, kMostSpareBytes));
  places_.reserve(places_.size() + args_left_);
}

Parser::Found Parser::Next(bool trusted) {
  std::optional<Found> found;
  while (!found) {
    if (args_left_ == 0 || dropping_) start_ = next_;
    if (next_ == buffer_.size()) {
      found = Found::kNothing;
    } else if (bulk_left_) {
      found = TakeBulk();
    } else if (args_left_ > 0) {
      found = TakeBulkHeader(trusted);
    } else if (buffer_[next_] == '*') {
      found = TakeArrayHeader(trusted);
    } else {
      found = TakeInline(trusted);
    }
  }
  return *found;
}

std::optional<Parser::Found> Parser::TakeInline(bool trusted) {
  const size_t limit = trusted ? kMaxInlineBytes : kMaxLoginBulkBytes;
  std::optional<BytesView> line = TakeLine(limit);
  if (!line) return AwaitLine(limit, "too big inline request");
  inline_words_.clear();
  for (size_t at; (at = line->find_first_not_of(kSpaces)) != BytesView::npos;) {
    line->remove_prefix(at);
    std::optional<Bytes> word = TakeWord(*line);
    if (!word) return Break("unbalanced quotes in request");
    inline_words_.push_back(std::move(*word));
  }
  if (inline_words_.empty()) return std::nullopt;
  args_.assign(inline_words_.begin(), inline_words_.end());
  start_ = next_;
  return Found::kRequest;
}

std::optional<Parser::Found> Parser::TakeArrayHeader(bool trusted) {
  const std::optional<BytesView> line = TakeLine(kMaxHeaderBytes);
  if (!line) return AwaitLine(kMaxHeaderBytes, "invalid multibulk length");
  const std::optional<int64_t> count = HeaderNumber(*line);
  if (!count || *count > kMaxLegalArgs) return Break("invalid multibulk length");
  if (!trusted && *count > kMaxLoginArgs) return Break("unauthenticated multibulk length");
  args_left_ = std::max<int64_t>(*count, 0);
  places_.clear();
  dropping_ = false;
  return std::nullopt;
}

std::optional<Parser::Found> Parser::TakeBulkHeader(bool trusted) {
  if (buffer_[next_] != '$') return Break(fmt::format("expected '$', got '{}'", buffer_[next_]));
  const std::optional<BytesView> line = TakeLine(kMaxHeaderBytes);
  if (!line) return AwaitLine(kMaxHeaderBytes, "invalid bulk length");
  const std::optional<int64_t> size = HeaderNumber(*line);
  if (!size || *size < 0 || *size > kMaxLegalBulkBytes) return Break("invalid bulk length");
  if (!trusted && *size > kMaxLoginBulkBytes) return Break("unauthenticated bulk length");
  bulk_left_ = *size + 2;
  if (dropping_) return std::nullopt;
  const bool is_name = places_.empty() && *size <= kMaxNameBytes;
  if (!is_name && args_left_ + std::ssize(places_) > kMaxArgs) {
    return Drop("request exceeds the limit of 1048576 arguments");
  }
  const SizeLimits limits =
      next_ - start_ + *size > limits_.value && NamesStoredElement() ? SizeLimits() : limits_;
  // A script or a dump may be longer than a value.
  if (std::cmp_greater(*size, std::min(kMaxValueBytes, limits.entry))) {
    return Drop(fmt::format("argument exceeds the limit of {}, or 64 KiB for a key",
                            limits.DescribeValue()));
  }
  if (next_ - start_ + *size > limits.request) {
    return Drop("request exceeds the limit of " + limits.DescribeEntry());
  }
  places_.push_back({static_cast<uint32_t>(next_ - start_), static_cast<uint32_t>(*size)});
  return std::nullopt;
}

// A queue's worker sends an element back to remove it, however long that is.
bool Parser::NamesStoredElement() const {
  if (places_.empty()) return false;
  const BytesView name = BytesView(buffer_).substr(start_ + places_[0].offset, places_[0].size);
  return (places_.size() == 3 && Is(name, "lrem")) || (places_.size() >= 2 && Is(name, "lpos"));
}

std::optional<Parser::Found> Parser::TakeBulk() {
  const size_t arrived = buffer_.size() - next_;
  if (arrived < *bulk_left_) {
    if (dropping_ && arrived + 2 <= *bulk_left_) {
      *bulk_left_ -= arrived;
      start_ = next_ = buffer_.size();
    }
    return Found::kNothing;
  }
  next_ += *bulk_left_;
  bulk_left_.reset();
  if (buffer_[next_ - 2] != '\r' || buffer_[next_ - 1] != '\n') {
    return Break("a bulk string is longer than its stated length");
  }
  if (--args_left_ > 0 || dropping_) return std::nullopt;
  return Finish();
}

std::optional<BytesView> Parser::TakeLine(size_t limit) {
  const BytesView rest = BytesView(buffer_).substr(next_, limit);
  const size_t end = rest.find('\n', searched_);
  if (end == BytesView::npos) {
    searched_ = rest.size();
    return std::nullopt;
  }
  searched_ = 0;
  next_ += end + 1;
  return rest.substr(0, end);
}

Parser::Found Parser::AwaitLine(size_t limit, std::string_view too_long) {
  return searched_ < limit ? Found::kNothing : Break(too_long);
}

Parser::Found Parser::Finish() {
  room_bytes_ = 0;
  args_.clear();
  args_.reserve(places_.size());
  for (const Place& place : places_) {
    args_.emplace_back(buffer_.data() + start_ + place.offset, place.size);
  }
  start_ = next_;
  return Found::kRequest;
}

Parser::Found Parser::Drop(std::string_view why) {
  dropping_ = true;
  room_bytes_ = 0;
  dropped_name_.clear();
  if (!places_.empty() && places_[0].size <= kMaxNameBytes) {
    dropped_name_.assign(buffer_, start_ + places_[0].offset, places_[0].size);
  }
  error_ = fmt::format("ERR {}", why);
  return Found::kTooLarge;
}

Parser::Found Parser::Break(std::string_view why) {
  error_ = fmt::format("ERR Protocol error: {}", why);
  return Found::kBroken;
}

// One large request must not leave its connection large.
void Parser::ReleaseMemory() {
  const size_t capacity = buffer_.capacity() + args_.capacity() * kBytesPerArg;
  if (room_bytes_ > 0 || capacity <= std::max(kKeptCapacityBytes, 4 * buffered_bytes())) return;
  Bytes(buffer_, start_).swap(buffer_);
  next_ -= start_;
  start_ = 0;
  if (args_left_ == 0 || dropping_) places_.clear();
  places_.shrink_to_fit();
  args_ = std::vector<BytesView>();
}

}  // namespace harbor::resp
