#pragma once

// The client's half of RESP2. It shares no code with the server that it checks.

#include <optional>
#include <vector>

#include "core/base/types.h"

namespace harbor::load {

struct Reply {
  enum class Kind { kStatus, kError, kInteger, kBulk, kNil, kArray };

  Kind kind = Kind::kNil;
  int64_t integer = 0;
  Bytes text;
  std::vector<Reply> items;
  std::optional<Position> position;  // From the attribute that HARBOR.POSITIONS asks for.

  bool Is(Kind wanted) const { return kind == wanted; }
  bool IsError() const { return kind == Kind::kError; }
  bool IsStatus(BytesView status) const { return kind == Kind::kStatus && text == status; }
  // Whether this is an error which promises that the command had no effect.
  bool IsRefusal() const;
  // Whether an error says that the server cannot answer for now, or for that key.
  bool MayPass() const;
  // The address in a MOVED error.
  std::optional<std::string> MovedTo() const;
  // A short, printable form for messages.
  std::string Describe() const;

  // These throw kCorrupt if the reply has another shape.
  const Reply& At(size_t index) const;
  int64_t AsInteger() const;
};

// Takes one reply off the front of `input`, if all of it is there. Throws kCorrupt.
std::optional<Reply> TakeReply(BytesView& input);

using Command = std::vector<Bytes>;
void AppendCommand(Bytes& out, std::initializer_list<BytesView> words);
void AppendCommand(Bytes& out, const Command& words);

}  // namespace harbor::load
