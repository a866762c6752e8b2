#pragma once

#include <optional>

#include "core/base/error.h"
#include "core/base/types.h"

namespace harbor::resp {

enum class Protocol : uint8_t { kResp2 = 2, kResp3 = 3 };

// A command's error reply, code first. The command has changed nothing.
class Rejection : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;

  bool redirects() const { return BytesView(what()).starts_with("MOVED "); }
};

// For one of Harbor's own limits, or a script that the node lacks. No script can catch it, and it
// fails a whole transaction.
class Abort : public Rejection {
 public:
  using Rejection::Rejection;
};

template <class... Args>
[[noreturn]] void Reject(fmt::format_string<Args...> format, Args&&... args) {
  throw Rejection(fmt::format(format, std::forward<Args>(args)...));
}

// The error reply for an operation that did nothing.
std::string ErrorText(const Error& error);

// Appends replies to a buffer.
class Reply {
 public:
  // Is told the size that the buffer is about to reach, and may throw to prevent it.
  class Bound {
   public:
    virtual void Allow(size_t buffer_bytes) = 0;

   protected:
    ~Bound() = default;
  };

  Reply(Bytes& out, Protocol protocol, Bound* bound = nullptr)
      : out_(out), protocol_(protocol), bound_(bound) {}

  Protocol protocol() const { return protocol_; }
  void set_protocol(Protocol protocol) { protocol_ = protocol; }
  // How many errors it has written.
  uint32_t errors() const { return errors_; }

  void Ok() { out_.append("+OK\r\n"); }
  void Status(std::string_view text) { Line('+', text); }
  void Error(std::string_view text);
  void Integer(int64_t value) { Header(':', value); }
  void Bulk(BytesView bytes);
  void BulkOrNil(const std::optional<Bytes>& bytes) { bytes ? Bulk(*bytes) : Nil(); }
  // Text meant for people. Its format is padded or cut to three letters.
  void Verbatim(std::string_view text, std::string_view format = "txt");
  void BigNumber(std::string_view digits) { resp3() ? Line('(', digits) : Bulk(digits); }
  void Double(std::string_view digits) { resp3() ? Line(',', digits) : Bulk(digits); }
  void Nil() { out_.append(resp3() ? "_\r\n" : "$-1\r\n"); }
  void NilArray() { out_.append(resp3() ? "_\r\n" : "*-1\r\n"); }
  // One or more replies that are already encoded.
  void Encoded(BytesView replies);
  // Asks the bound for room, as if so much were about to be written.
  void Reserve(size_t bytes) {
    if (bound_ != nullptr) bound_->Allow(out_.size() + bytes);
  }

  // The elements follow.
  void Array(size_t size) { Header('*', size); }
  void Set(size_t size) { Header(resp3() ? '~' : '*', size); }
  void Map(size_t pairs) { resp3() ? Header('%', pairs) : Array(2 * pairs); }

  // For elements that are counted as they are written: Enclose puts Array, Set or Map before them.
  enum class Mark : size_t {};
  Mark mark() const { return Mark{out_.size()}; }
  void Enclose(Mark start, void (Reply::*header)(size_t), size_t size);
  // Drops what was written since.
  void ReturnTo(Mark start) { out_.resize(Raw(start)); }

  void Pair(std::string_view name, BytesView value);
  void Pair(std::string_view name, int64_t value);

 private:
  bool resp3() const { return protocol_ == Protocol::kResp3; }
  void Header(char type, int64_t number);
  void Line(char type, std::string_view text);

  Bytes& out_;
  Protocol protocol_;
  Bound* bound_;
  uint32_t errors_ = 0;
};

}  // namespace harbor::resp
