#pragma once

// What the commands on sorted sets share.

#include "front/resp/commands/collection_calls.h"
#include "log/collections/sorted_set.h"

namespace harbor::resp {

// Throws `error` as a Rejection if it is none.
double ScoreArg(BytesView text, std::string_view error = "value is not a valid float");

// Writes an array of members, with or without their scores, whose length is known only at its end.
class MemberList {
 public:
  MemberList(Reply& reply, bool with_scores)
      : reply_(reply), start_(reply.mark()), with_scores_(with_scores) {}

  void Add(BytesView member, double score);
  void End() { reply_.Enclose(start_, &Reply::Array, items_); }

 private:
  Reply& reply_;
  Reply::Mark start_;
  bool with_scores_;
  size_t items_ = 0;
};

// Replaces the command's first key, whatever it was, and answers how many members it has. The rows
// are distinct members and their encoded scores.
void StoreSortedSet(const Call& call, const MovedRows& members);

}  // namespace harbor::resp
