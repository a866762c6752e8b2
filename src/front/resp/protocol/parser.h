#pragma once

#include <algorithm>
#include <vector>

#include "front/resp/protocol/arguments.h"
#include "front/resp/protocol/size_limits.h"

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

  explicit Parser(SizeLimits limits = {}) : limits_(limits) {}

  void Feed(BytesView bytes);
  // Without `trusted`, only requests small enough for a login are legal.
  Found Next(bool trusted);

  // Never empty. Valid until the next Feed or Next.
  Args args() const { return args_; }
  std::string_view error() const { return error_; }
  // The command of the request that was too large, if it had one.
  BytesView dropped_name() const { return dropped_name_; }
  // Call it before waiting for anything. It ends args() too.
  void ReleaseMemory();
  size_t buffered_bytes() const { return buffer_.size() - start_; }
  bool within_request() const { return args_left_ > 0 || buffered_bytes() > 0; }

  // The memory of the request that is arriving, or the room made for it if that is more.
  size_t held_bytes() const { return std::max(TakenBytes(), room_bytes_); }
  // How much more it is likely to need, if its later arguments are like the earlier ones.
  size_t awaited_bytes() const;
  // What is missing of the argument that is arriving.
  size_t BulkToCome() const;
  // Makes room for awaited_bytes at once. It lasts until the request is whole, or outgrows it.
  void MakeRoom();
  bool has_room() const { return room_bytes_ >= TakenBytes() + BulkToCome() && room_bytes_ > 0; }

 private:
  struct Place {
    uint32_t offset;  // From start_.
    uint32_t size;
  };

  static constexpr size_t kBytesPerArg = sizeof(Place) + sizeof(BytesView);

  size_t TakenBytes() const;
  size_t LikelyTextToCome() const;
  // Of the argument that comes next.
  bool NamesStoredElement() const;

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

  SizeLimits limits_;
  Bytes buffer_;
  size_t start_ = 0;     // Of the current request.
  size_t next_ = 0;      // The first byte not yet parsed.
  size_t searched_ = 0;  // How many bytes from next_ on are known not to end a line.
  int64_t args_left_ = 0;
  std::optional<size_t> bulk_left_;  // With its line end.
  bool dropping_ = false;
  size_t room_bytes_ = 0;
  std::vector<Place> places_;
  std::vector<Bytes> inline_words_;
  std::vector<BytesView> args_;
  std::string error_;
  Bytes dropped_name_;
};

}  // namespace harbor::resp
