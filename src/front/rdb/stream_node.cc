#include "front/rdb/stream_node.h"

#include <bit>

namespace harbor::rdb {
namespace {

// Redis's own limits.
constexpr size_t kNodeMessages = 100;
constexpr size_t kNodeBytes = 4 * kKiB;

constexpr int64_t kHasSharedFields = 2;

// What an item of a listpack starts with. A lower byte is a number by itself.
constexpr uint8_t kShortString = 0x80;
constexpr uint8_t kShortStringEnd = 0xc0;
constexpr uint8_t kLongString = 0xf0;
constexpr uint8_t kInt16 = 0xf1;
constexpr uint8_t kInt64 = 0xf4;
constexpr uint8_t kEnd = 0xff;
constexpr size_t kHeaderBytes = 6;

// An item ends with its size, in a form that is read backwards.
size_t BytesOfSize(size_t size, ListpackForm form) {
  return size < 0x80 ? 1 : (std::bit_width(size + (form == ListpackForm::kOld)) + 6) / 7;
}

class Listpack {
 public:
  explicit Listpack(ListpackForm form) : form_(form) {}

  void AddNumber(int64_t number) {
    const size_t start = items_.size();
    if (number >= 0 && number < kShortString) {
      AppendLittle<uint8_t>(items_, number);
    } else if (std::in_range<int16_t>(number)) {
      AppendLittle(items_, kInt16);
      AppendLittle<int16_t>(items_, number);
    } else {
      AppendLittle(items_, kInt64);
      AppendLittle(items_, number);
    }
    EndItem(start);
  }

  void AddString(BytesView string) {
    const size_t start = items_.size();
    if (string.size() < kShortStringEnd - kShortString) {
      AppendLittle<uint8_t>(items_, kShortString + string.size());
    } else {
      AppendLittle(items_, kLongString);
      AppendLittle<uint32_t>(items_, string.size());
    }
    items_ += string;
    EndItem(start);
  }

  void AppendTo(Bytes& out) const {
    const size_t size = kHeaderBytes + items_.size() + 1;
    AppendNumber(out, size);
    AppendLittle<uint32_t>(out, size);
    AppendLittle<uint16_t>(out, std::min<size_t>(count_, UINT16_MAX));
    out += items_;
    AppendLittle(out, kEnd);
  }

  size_t count() const { return count_; }
  bool is_disputed() const { return is_disputed_; }

 private:
  void EndItem(size_t start) {
    const size_t size = items_.size() - start;
    const size_t bytes = BytesOfSize(size, form_);
    is_disputed_ |= BytesOfSize(size, ListpackForm::kNew) != BytesOfSize(size, ListpackForm::kOld);
    if (form_ == ListpackForm::kEither && is_disputed_) {
      Fail(Fault::kRefused,
           "a message has a string of a size that servers store in two ways; give --listpacks old "
           "for Redis 7.0 or Valkey 9.0, or --listpacks new for Redis 8.8 or Valkey 9.1");
    }
    for (size_t i = 1; i <= bytes; ++i) {
      AppendLittle<uint8_t>(items_, size >> (7 * (bytes - i)) | (i == 1 ? 0 : 0x80));
    }
    ++count_;
  }

  const ListpackForm form_;
  Bytes items_;
  size_t count_ = 0;
  bool is_disputed_ = false;
};

uint64_t TakeListedNumber(BytesView& in) {
  const auto first = TakeLittle<uint8_t>(in);
  if (first >= kShortString && first != kInt16 && first != kInt64) FailForeign();
  const int64_t number = first == kInt16   ? TakeLittle<int16_t>(in)
                         : first == kInt64 ? TakeLittle<int64_t>(in)
                                           : first;
  TakeBytes(in, 1);
  return number;
}

BytesView TakeListedString(BytesView& in) {
  const size_t before = in.size();
  const auto first = TakeLittle<uint8_t>(in);
  if ((first < kShortString || first >= kShortStringEnd) && first != kLongString) FailForeign();
  const BytesView string =
      TakeBytes(in, first == kLongString ? TakeLittle<uint32_t>(in) : first - kShortString);
  TakeBytes(in, BytesOfSize(before - in.size(), ListpackForm::kOld));
  return string;
}

std::vector<BytesView> FieldsOf(std::span<const BytesView> words) {
  std::vector<BytesView> fields;
  for (size_t i = 0; i < words.size(); i += 2) {
    fields.push_back(words[i]);
  }
  return fields;
}

}  // namespace

bool AppendNode(Bytes& out, std::span<const KeyItem>& messages, ListpackForm form) {
  size_t count = 0;
  for (size_t bytes = 0; count < std::min(messages.size(), kNodeMessages) && bytes < kNodeBytes;) {
    bytes += messages[count++].value.size();
  }
  const MessageId first = MessageId::Decode(messages[0].name);
  const std::vector<BytesView> shared = FieldsOf(DecodeMessage(messages[0].value));
  Listpack pack(form);
  pack.AddNumber(count);
  pack.AddNumber(0);
  pack.AddNumber(shared.size());
  for (const BytesView field : shared) {
    pack.AddString(field);
  }
  pack.AddNumber(0);
  for (const KeyItem& message : messages.first(count)) {
    const MessageId id = MessageId::Decode(message.name);
    const std::vector<BytesView> words = DecodeMessage(message.value);
    const bool shares = FieldsOf(words) == shared;
    const size_t before = pack.count();
    pack.AddNumber(shares ? kHasSharedFields : 0);
    pack.AddNumber(id.ms - first.ms);
    pack.AddNumber(id.sequence - first.sequence);
    if (!shares) pack.AddNumber(words.size() / 2);
    for (size_t i = 0; i < words.size(); ++i) {
      if (!shares || i % 2 == 1) pack.AddString(words[i]);
    }
    pack.AddNumber(pack.count() - before);
  }
  AppendString(out, first.Encode());
  pack.AppendTo(out);
  messages = messages.subspan(count);
  return pack.is_disputed();
}

void TakeNode(BytesView& in, const std::function<void(KeyItem)>& add) {
  const MessageId first = MessageId::Decode(TakeString(in));
  BytesView pack = TakeString(in);
  TakeBytes(pack, kHeaderBytes);
  uint64_t count = TakeListedNumber(pack);
  if (TakeListedNumber(pack) != 0) FailForeign();
  std::vector<BytesView> shared;
  for (const uint64_t fields = TakeListedNumber(pack); shared.size() < fields;) {
    shared.push_back(TakeListedString(pack));
  }
  TakeListedNumber(pack);
  for (; count > 0; --count) {
    const uint64_t flags = TakeListedNumber(pack);
    const bool shares = flags == kHasSharedFields;
    if (!shares && flags != 0) FailForeign();
    const MessageId id{first.ms + TakeListedNumber(pack), first.sequence + TakeListedNumber(pack)};
    const uint64_t fields = shares ? shared.size() : TakeListedNumber(pack);
    std::vector<BytesView> words;
    for (uint64_t i = 0; i < fields; ++i) {
      words.push_back(shares ? shared[i] : TakeListedString(pack));
      words.push_back(TakeListedString(pack));
    }
    TakeListedNumber(pack);
    add({MemberKind::kMessage, id.Encode(), EncodeMessage(words)});
  }
  if (pack.size() != 1) Fail(Fault::kCorrupt, "a node has more than its messages");
}

}  // namespace harbor::rdb
