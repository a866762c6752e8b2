#pragma once

#include <map>

#include "front/rdb/stream_node.h"

namespace harbor::rdb {

// Writes one key's value, a part at a time. It holds only a stream's groups until the last.
class ValueWriter {
 public:
  explicit ValueWriter(ListpackForm form = ListpackForm::kOld) : form_(form) {}

  void Append(Bytes& out, const KeyPart& part);
  // A collection begins with a count. If it had several parts, these bytes must be written over the
  // value's first ones after the last part.
  Bytes FinalCount() const { return WideNumber(count_); }
  // Only servers with its ListpackForm can read what it has written.
  bool is_disputed() const { return is_disputed_; }

 private:
  struct Consumer {
    WallMs seen_ms = 0;
    Bytes ids;
  };
  struct Group {
    GroupState state;
    Bytes pending;  // As it is written.
    std::map<Bytes, Consumer> consumers;
  };

  void AddToGroup(const KeyItem& item);
  void AppendStreamState(Bytes& out, const KeyPart& last) const;

  const ListpackForm form_;
  uint64_t count_ = 0;  // Of elements, or of a stream's nodes.
  bool is_disputed_ = false;
  MessageId first_id_;
  std::map<Bytes, Group> groups_;
};

}  // namespace harbor::rdb
