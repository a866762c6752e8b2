#include "log/collections/message_stream.h"

namespace harbor {
namespace {

// More than this, if they are all the rows that there are, are trimmed in one effect.
constexpr uint64_t kMostTrimmedByName = 1024;

}  // namespace

MessageStream::MessageStream(Transaction& data, BytesView key, Transaction::Key found)
    : Collection(data, key, std::move(found), kType) {
  if (exists()) state_ = StreamSummary::Decode(summary());
}

std::optional<Bytes> MessageStream::Find(MessageId id) const {
  if (size_ == 0 || id < state_.first || id > state_.last) return std::nullopt;
  return Get(MemberKind::kMessage, id.Encode());
}

void MessageStream::Visit(MessageRange range, ScanOrder order, const MessageVisitor& visit) const {
  if (size_ == 0) return;
  Scan({MemberKind::kMessage, std::max(range.first, state_.first).Encode(),
        std::min(range.last, state_.last).Encode() + '\0'},
       order,
       [&](BytesView id, BytesView message) { return visit(MessageId::Decode(id), message); });
}

std::optional<uint64_t> MessageStream::AddedThrough(MessageId id) const {
  if (state_.added == 0 || id == state_.last || (size_ == 0 && id < state_.last))
    return state_.added;
  if (id > state_.first || HasHolesFrom({})) return std::nullopt;
  return state_.added - size_ + (id == state_.first);
}

bool MessageStream::HasHolesFrom(MessageId id) const {
  return size_ > 0 && state_.last_deleted >= std::max(id, state_.first);
}

void MessageStream::Add(MessageId id, std::span<const BytesView> words) {
  HARBOR_CHECK(id > state_.last);
  Put(MemberKind::kMessage, id.Encode(), EncodeMessage(words));
  if (size_++ == 0) state_.first = id;
  state_.last = id;
  ++state_.added;
}

void MessageStream::PutBelowLast(MessageId id, BytesView message) {
  HARBOR_CHECK(id <= state_.last);
  if (!Find(id)) {
    state_.first = size_++ == 0 ? id : std::min(state_.first, id);
    ++state_.added;
  }
  Put(MemberKind::kMessage, id.Encode(), message);
}

bool MessageStream::Delete(MessageId id) {
  if (!Find(id)) return false;
  if (id == state_.first) {
    Trim(1, std::nullopt);
  } else {
    Erase(MemberKind::kMessage, id.Encode());
    --size_;
  }
  state_.last_deleted = std::max(state_.last_deleted, id);
  return true;
}

uint64_t MessageStream::Trim(uint64_t most, std::optional<MessageId> below) {
  if (most == 0 || size_ == 0 || (below && *below <= state_.first)) return 0;
  const uint64_t before = size_;
  MessageId first_kept;
  if (most >= size_ && (!below || *below > state_.last) && size_ > kMostTrimmedByName &&
      !HasGroups()) {
    EraseAll();
  } else {
    std::vector<MessageId> trimmed;
    Visit({}, ScanOrder::kAscending, [&](MessageId id, BytesView) {
      const bool kept = trimmed.size() == most || (below && id >= *below);
      kept ? void(first_kept = id) : trimmed.push_back(id);
      return !kept && trimmed.size() < size_;
    });
    for (const MessageId id : trimmed) {
      Erase(MemberKind::kMessage, id.Encode());
    }
    size_ -= trimmed.size();
  }
  state_.first = first_kept;
  return before - size_;
}

void MessageStream::SetHistory(MessageId last, uint64_t added, MessageId last_deleted) {
  state_ = {state_.first, last, last_deleted, added};
}

bool MessageStream::HasGroups() const {
  bool found = false;
  Scan({MemberKind::kGroup}, ScanOrder::kAscending, [&](BytesView, BytesView) {
    found = true;
    return false;
  });
  return found;
}

}  // namespace harbor
