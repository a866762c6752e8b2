#include "log/state/members.h"

#include <bit>
#include <boost/endian/conversion.hpp>
#include <cmath>

#include "core/base/varint.h"

namespace harbor {
namespace {

constexpr uint64_t kSignBit = uint64_t{1} << 63;
constexpr size_t kWordBytes = sizeof(uint64_t);

Bytes BigEndian(uint64_t number) {
  boost::endian::native_to_big_inplace(number);
  return {reinterpret_cast<const char*>(&number), kWordBytes};
}

uint64_t WordAt(BytesView bytes, size_t offset) {
  if (offset > bytes.size() || bytes.size() - offset < kWordBytes) {
    Fail(Fault::kCorrupt, "a collection's row is cut short");
  }
  return boost::endian::load_big_u64(reinterpret_cast<const uint8_t*>(bytes.data()) + offset);
}

Bytes Varints(std::initializer_list<uint64_t> numbers) {
  Bytes out;
  for (const uint64_t number : numbers) {
    AppendVarint(out, number);
  }
  return out;
}

uint64_t Take(BytesView& in) {
  return TakeVarint(in, UINT64_MAX, "a number in a collection's row");
}
MessageId TakeId(BytesView& in) { return {Take(in), Take(in)}; }

// Numbers near 0 stay short, whatever their sign.
uint64_t Zigzag(int64_t number) { return static_cast<uint64_t>(number) << 1 ^ (number >> 63); }
int64_t TakeZigzag(BytesView& in) {
  const uint64_t number = Take(in);
  return static_cast<int64_t>(number >> 1 ^ -(number & 1));
}

// Clients read counts as signed numbers, so they stop at the largest. 0.4.0 stored larger ones.
uint64_t Saturated(uint64_t count) { return std::min<uint64_t>(count, INT64_MAX); }

}  // namespace

Bytes EncodePlace(int64_t place) { return BigEndian(place ^ kSignBit); }
int64_t DecodePlace(BytesView name) { return static_cast<int64_t>(WordAt(name, 0) ^ kSignBit); }

Bytes ListBounds::Encode() const { return Varints({Zigzag(head), Zigzag(tail)}); }
ListBounds ListBounds::Decode(BytesView summary) {
  return {TakeZigzag(summary), TakeZigzag(summary)};
}

Bytes EncodeScore(double score) {
  HARBOR_CHECK(!std::isnan(score));
  const auto bits = std::bit_cast<uint64_t>(score == 0 ? 0.0 : score);
  return BigEndian((bits & kSignBit) != 0 ? ~bits : bits ^ kSignBit);
}

double DecodeScore(BytesView bytes) {
  const uint64_t bits = WordAt(bytes, 0);
  const auto score = std::bit_cast<double>((bits & kSignBit) != 0 ? bits ^ kSignBit : ~bits);
  if (std::isnan(score)) Fail(Fault::kCorrupt, "a score is not a number");
  return score;
}

std::string ScoreText(double score) {
  // Most scores are whole, and those are printed several times as fast.
  const bool whole = std::abs(score) < 0x1p53 && score == std::trunc(score);
  return whole ? fmt::to_string(static_cast<int64_t>(score)) : fmt::format("{:.17g}", score);
}

ScoreBounds ScoreBounds::Decode(BytesView summary) {
  return {DecodeScore(summary), DecodeScore(summary.substr(kScoreBytes))};
}

std::optional<MessageId> MessageId::Next() const {
  if (*this == Last()) return std::nullopt;
  return MessageId{ms + (sequence == UINT64_MAX), sequence + 1};
}

std::optional<MessageId> MessageId::Previous() const {
  if (zero()) return std::nullopt;
  return MessageId{ms - (sequence == 0), sequence - 1};
}

std::string MessageId::Text() const { return fmt::format("{}-{}", ms, sequence); }
Bytes MessageId::Encode() const { return BigEndian(ms) + BigEndian(sequence); }

MessageId MessageId::Decode(BytesView name) {
  return {WordAt(name, name.size() - 2 * kWordBytes), WordAt(name, name.size() - kWordBytes)};
}

Bytes StreamSummary::Encode() const {
  return Varints({first.ms, first.sequence, last.ms, last.sequence, last_deleted.ms,
                  last_deleted.sequence, Saturated(added)});
}

StreamSummary StreamSummary::Decode(BytesView summary) {
  return {TakeId(summary), TakeId(summary), TakeId(summary), Saturated(Take(summary))};
}

Bytes EncodeMessage(std::span<const BytesView> words) {
  Bytes value;
  for (const BytesView word : words) {
    AppendSized(value, word);
  }
  return value;
}

std::vector<BytesView> DecodeMessage(BytesView value) {
  std::vector<BytesView> words;
  while (!value.empty()) {
    words.push_back(TakeSized(value, kMaxValueBytes, "the length of a message's field"));
  }
  return words;
}

Bytes GroupPrefix(BytesView group) {
  Bytes prefix;
  AppendSized(prefix, group);
  return prefix;
}

BytesView TakeGroup(BytesView& name) {
  return TakeSized(name, kMaxGroupNameBytes, "the length of a group's name");
}

Bytes GroupState::Encode() const {
  return Varints({last_delivered.ms, last_delivered.sequence, read ? Saturated(*read) + 1 : 0,
                  pending, consumers, least_pending.ms, least_pending.sequence, most_pending.ms,
                  most_pending.sequence});
}

GroupState GroupState::Decode(BytesView value) {
  GroupState group{TakeId(value), Take(value),   Take(value),
                   Take(value),   TakeId(value), TakeId(value)};
  group.read = group.read == 0U ? std::nullopt : std::optional(Saturated(*group.read - 1));
  return group;
}

Bytes ConsumerState::Encode() const { return Varints({Zigzag(seen_ms), pending}); }
ConsumerState ConsumerState::Decode(BytesView value) { return {TakeZigzag(value), Take(value)}; }

Bytes Delivery::Encode() const { return Varints({Zigzag(at_ms), Saturated(count)}) + consumer; }

Delivery Delivery::Decode(BytesView value) {
  Delivery delivery{.at_ms = TakeZigzag(value), .count = Saturated(Take(value))};
  delivery.consumer = value;
  return delivery;
}

}  // namespace harbor
