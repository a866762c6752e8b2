#include "front/rdb/value_writer.h"

#include <bit>

namespace harbor::rdb {
namespace {

using enum MemberKind;

void AppendId(Bytes& out, MessageId id) {
  AppendNumber(out, id.ms);
  AppendNumber(out, id.sequence);
}

void AppendElement(Bytes& out, std::span<const KeyItem>& elements) {
  const KeyItem& item = elements.front();
  if (item.kind != kElement) AppendString(out, item.name);
  if (item.kind == kElement || item.kind == kField) AppendString(out, item.value);
  if (item.kind == kScore) AppendLittle(out, std::bit_cast<uint64_t>(DecodeScore(item.value)));
  elements = elements.subspan(1);
}

}  // namespace

void ValueWriter::Append(Bytes& out, const KeyPart& part) {
  if (part.type == KeyType::kString) return AppendString(out, part.value);
  const bool is_stream = part.type == KeyType::kStream;
  const size_t start = out.size();
  std::span<const KeyItem> elements = std::span(part.items).first(part.elements());
  for (const KeyItem& item : std::span(part.items).subspan(elements.size())) {
    AddToGroup(item);
  }
  if (is_stream && part.first && !elements.empty()) first_id_ = MessageId::Decode(elements[0].name);
  for (; !elements.empty(); ++count_) {
    if (is_stream) {
      is_disputed_ |= AppendNode(out, elements, form_);
    } else {
      AppendElement(out, elements);
    }
  }
  if (is_stream && part.last) AppendStreamState(out, part);
  if (!part.first) return;
  Bytes count;
  part.last ? AppendNumber(count, count_) : void(count = FinalCount());
  out.insert(start, count);
}

void ValueWriter::AddToGroup(const KeyItem& item) {
  if (item.kind == kGroup) {
    groups_[item.name].state = GroupState::Decode(item.value);
    return;
  }
  BytesView name = item.name;
  Group& group = groups_[Bytes(TakeGroup(name))];
  if (item.kind == kConsumer) {
    group.consumers[Bytes(name)].seen_ms = ConsumerState::Decode(item.value).seen_ms;
    return;
  }
  const Delivery delivery = Delivery::Decode(item.value);
  ++group.state.pending;
  group.pending += name;
  AppendLittle(group.pending, delivery.at_ms);
  AppendNumber(group.pending, delivery.count);
  group.consumers[delivery.consumer].ids += name;
}

void ValueWriter::AppendStreamState(Bytes& out, const KeyPart& last) const {
  const StreamSummary summary = StreamSummary::Decode(last.value);
  AppendNumber(out, last.before + last.elements());
  for (const MessageId id : {summary.last, first_id_, summary.last_deleted}) {
    AppendId(out, id);
  }
  AppendNumber(out, summary.added);
  AppendNumber(out, groups_.size());
  for (const auto& [name, group] : groups_) {
    AppendString(out, name);
    AppendId(out, group.state.last_delivered);
    // From 8.10 on, Redis refuses a group that has read more than was added.
    AppendNumber(out, group.state.read ? std::min(*group.state.read, summary.added) : UINT64_MAX);
    AppendNumber(out, group.state.pending);
    out += group.pending;
    AppendNumber(out, group.consumers.size());
    for (const auto& [its_name, consumer] : group.consumers) {
      AppendString(out, its_name);
      AppendLittle(out, consumer.seen_ms);
      AppendNumber(out, consumer.ids.size() / sizeof(MessageId));
      out += consumer.ids;
    }
  }
}

}  // namespace harbor::rdb
