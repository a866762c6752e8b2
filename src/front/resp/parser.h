#pragma once

#include <vector>

#include "front/resp/arguments.h"

namespace harbor::resp {

// Cuts a byte stream into requests: arrays of bulk strings, or inline lines. What it yields does
// not depend on how the stream is divided, and its work is linear in the bytes.
class Parser {
 public:
  enum class Found {
    kNothing,   // More bytes are needed.
    kRequest,   // See args().
    kTooLarge,  // See error(). The rest of this request is dropped as it arrives.
    kBroken,    // See error(). The stream cannot be followed any further.
  };

  void Feed(BytesView bytes);
  // Without `trusted`, only requests small enough for a login are legal.
  Found Next(bool trusted);

  // Never empty. Valid until the next Feed or Next.
  Args args() const { return args_; }
  std::string_view error() const { return error_; }
  size_t buffered_bytes() const { return buffer_.size() - start_; }
  bool within_request() const { return args_left_ > 0 || buffered_bytes() > 0; }

  // How much of the argument that is arriving is still to come.
  size_t awaited_bytes() const;
  // Makes room for that at once. It lasts until the argument is whole.
  void MakeRoom();
  bool has_room() const { return has_room_; }

 private:
  struct Place {
    uint32_t offset;  // From start_.
    uint32_t size;
  };

  // Each takes one step, and yields nothing if another should follow.
  std::optional<Found> TakeInline(bool trusted);
  std::optional<Found> TakeArrayHeader(bool trusted);
  std::optional<Found> TakeBulkHeader(bool trusted);
  std::optional<Found> TakeBulk();

  // The text before the next "\n", if that has arrived and is within `limit`.
  std::optional<BytesView> TakeLine(size_t limit);
  Found AwaitLine(size_t limit, std::string_view too_long);
  Found Finish();
  Found Drop(std::string_view why);
  Found Break(std::string_view why);
  void ReleaseMemory();

  Bytes buffer_;
  size_t start_ = 0;     // Of the current request.
  size_t next_ = 0;      // The first byte not yet parsed.
  size_t searched_ = 0;  // How many bytes from next_ on are known not to end a line.
  int64_t args_left_ = 0;
  std::optional<size_t> bulk_left_;  // With its line end.
  bool dropping_ = false;
  bool has_room_ = false;
  std::vector<Place> places_;
  std::vector<Bytes> inline_words_;
  std::vector<BytesView> args_;
  std::string error_;
};

}  // namespace harbor::resp
