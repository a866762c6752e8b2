#include "cli/migrate/key_pager.h"

#include <xxhash.h>

#include <charconv>
#include <cmath>

#include "cli/migrate/measured_read.h"
#include "core/base/slots.h"

namespace harbor::migrate {
namespace {

using load::Reply;

constexpr size_t kShortStringBytes = 16 * kKiB;
constexpr size_t kPageBytes = 512 * kKiB;
constexpr size_t kLargeElementBytes = kMiB;
// A collection with fewer has so few elements that MEMORY USAGE has looked at them all.
constexpr size_t kSurelySmallBytes = 8 * kKiB;
constexpr size_t kMostCompression = 90;  // Of LZF.
constexpr size_t kMostPageElements = 4096;
constexpr int kMostBeginnings = 30;

MessageId IdOf(const Reply& reply) {
  MessageId id;
  const char* const end = reply.text.data() + reply.text.size();
  const char* const dash = std::from_chars(reply.text.data(), end, id.ms).ptr;
  if (dash == end || std::from_chars(dash + 1, end, id.sequence).ptr != end) {
    Fail(Fault::kCorrupt, "the source sent {} in place of an id", reply.Describe());
  }
  return id;
}

Bytes ScoreOf(const Reply& reply) {
  char* end = nullptr;
  const double score = std::strtod(reply.text.c_str(), &end);
  if (reply.text.empty() || *end != '\0' || std::isnan(score)) {
    Fail(Fault::kCorrupt, "the source sent {} in place of a score", reply.Describe());
  }
  return EncodeScore(score);
}

BytesView CommandToCount(KeyType type) {
  using enum KeyType;
  static const std::map<KeyType, BytesView> kCommands = {
      {kHash, "HLEN"}, {kList, "LLEN"}, {kSet, "SCARD"}, {kSortedSet, "ZCARD"}, {kStream, "XLEN"}};
  return kCommands.at(type);
}

// In an array of names and values.
const Reply* Find(const Reply& pairs, BytesView name) {
  for (size_t i = 0; i < pairs.items.size(); i += 2) {
    if (pairs.items[i].text == name) return &pairs.At(i + 1);
  }
  return nullptr;
}

const Reply& Named(const Reply& pairs, BytesView name) {
  if (const Reply* value = Find(pairs, name)) return *value;
  Fail(Fault::kCorrupt, "the source sent no {} in {}", name, pairs.Describe());
}

// Whether an error shows that the key has changed while it was read.
bool MeansChange(const load::Reply& error) {
  const auto starts = [&](BytesView start) { return error.text.starts_with(start); };
  return std::ranges::any_of(
      std::array{"WRONGTYPE", "NOGROUP", "ERR no such key", "ERR invalid cursor"}, starts);
}

}  // namespace

KeyPager::KeyPager(const Source& source, Bytes key, Wanted wanted)
    : source_(&source), wanted_(wanted), slot_(SlotOf(key)), part_{.key = std::move(key)} {}

bool KeyPager::has_part() const {
  return failure_.empty() && (step_ == Step::kEnd || held_bytes_ >= KeyPart::kFullBytes);
}

KeyPart KeyPager::TakePart() {
  auto end = part_.items.begin();
  size_t bytes = 0;
  while (end != part_.items.end() && bytes < KeyPart::kFullBytes) {
    bytes += end++->BytesUnder(key());
  }
  if (step_ == Step::kEnd && end == part_.items.end()) return std::move(part_);
  KeyPart part{key(), part_.type, std::exchange(part_.first, false), /*last=*/false, part_.before};
  part.items.assign(std::move_iterator(part_.items.begin()), std::move_iterator(end));
  part_.items.erase(part_.items.begin(), end);
  part_.before += part.elements();
  held_bytes_ -= bytes;
  return part;
}

size_t KeyPager::ExpectedBytes() const {
  constexpr size_t kFramingBytes = 128;
  const size_t least = 2 * key().size() + kFramingBytes;
  switch (step_) {
    case Step::kType:
    case Step::kLength:
    case Step::kSize:
    case Step::kGroups:
    case Step::kCount:
    case Step::kDeadline:
      return least;
    case Step::kShortString:
      return least + (source_->room().is_limited() ? kShortStringBytes : next_bytes_);
    default:
      return least + std::max(next_bytes_, paging_ ? paging_->unread_bytes : 0);
  }
}

bool KeyPager::AsksDeadlineToo() const {
  return step_ == Step::kShortString || step_ == Step::kElementDeadlines ||
         (step_ == Step::kElements && part_.type != KeyType::kStream && !ChecksElements());
}

void KeyPager::Ask(std::vector<Question>& questions) const {
  questions.push_back(Next());
  if (AsksDeadlineToo()) questions.push_back({slot_, {"PEXPIRETIME", key()}});
}

void KeyPager::Hear(std::span<Reply>& replies) {
  const bool has_deadline = AsksDeadlineToo();
  HearNext(std::move(replies[0]));
  if (has_deadline && step_ == Step::kDeadline) HearNext(std::move(replies[1]));
  replies = replies.subspan(1 + has_deadline);
}

size_t KeyPager::PageBytes() const { return std::min(kPageBytes, source_->room().round_bytes()); }

Question KeyPager::Next() const {
  switch (step_) {
    case Step::kType:
      return {slot_, {"TYPE", key()}};
    case Step::kShortString:
      return {slot_, {"GETRANGE", key(), "0", std::to_string(kShortStringBytes)}};
    case Step::kLength:
      return {slot_, {"STRLEN", key()}};
    case Step::kLongString: {
      if (next_bytes_ == string_bytes_) return {slot_, {"GET", key()}};
      const size_t from = part_.value.size();
      return {slot_,
              {"GETRANGE", key(), std::to_string(from), std::to_string(from + next_bytes_ - 1)}};
    }
    case Step::kSize:
      // 0 is all. That costs the source one step for each node of many elements.
      return {slot_,
              {"MEMORY", "USAGE", key(), "SAMPLES",
               IsOrdered() && wanted_ == Wanted::kAll ? "0" : "512"}};
    case Step::kGroups:
      return {slot_, {"XINFO", "GROUPS", key()}};
    case Step::kCount:
      return {slot_, {CommandToCount(part_.type), key()}};
    case Step::kElements: {
      Bytes command;
      const size_t most_bytes = std::min(ExpectedBytes(), PageBytes()) * 2;
      paging_->is_measuring = MeasuresPage();
      load::AppendCommand(
          command, paging_->is_measuring ? Measured(NextElements(), most_bytes) : NextElements());
      return {slot_, std::move(command)};
    }
    case Step::kElementDeadlines: {
      const bool is_set = part_.type == KeyType::kSet;
      load::Command words = {is_set ? "SPEXPIRETIME" : "HPEXPIRETIME", key(),
                             is_set ? "MEMBERS" : "FIELDS", std::to_string(paging_->names.size())};
      words.insert(words.end(), paging_->names.begin(), paging_->names.end());
      Bytes command;
      load::AppendCommand(command, words);
      return {slot_, std::move(command)};
    }
    case Step::kStreamState:
      return {slot_, {"XINFO", "STREAM", key(), "FULL", "COUNT", "1"}};
    case Step::kPending:
      return {slot_,
              {"XPENDING", key(), paging_->groups.back(), paging_->from.Text(), "+",
               std::to_string(paging_->count)}};
    default:
      HARBOR_CHECK(step_ == Step::kDeadline);
      return {slot_, {"PEXPIRETIME", key()}};
  }
}

bool KeyPager::MayOverflow() const {
  const size_t free = source_->room().free();
  // Only an ordered collection's size is more than a sample's.
  if (IsOrdered()) return paging_->unread_bytes > std::max(free / 2, kSurelySmallBytes);
  return paging_->unread_bytes > kSurelySmallBytes && free / 2 < Room::kReaders * kMaxValueBytes;
}

bool KeyPager::MeasuresPage() const {
  return paging_->may_measure && paging_->measured_bytes == 0 && MayOverflow();
}

void KeyPager::HearOversize(size_t bytes) {
  if (bytes <= std::max(source_->room().free() / 2, kPageBytes)) {
    next_bytes_ = paging_->measured_bytes = bytes;
  } else if (std::exchange(paging_->count, 1) == 1) {
    failure_ =
        fmt::format("the source has too little free memory to send {} bytes of it at once", bytes);
  }
}

load::Command KeyPager::NextElements() const {
  const std::string count = std::to_string(paging_->count);
  if (part_.type == KeyType::kStream) {
    return {"XRANGE", key(), paging_->from.Text(), "+", "COUNT", count};
  }
  if (part_.type == KeyType::kList) {
    const uint64_t first = paging_->elements;
    return {"LRANGE", key(), std::to_string(first), std::to_string(first + paging_->count - 1)};
  }
  const BytesView scan = part_.type == KeyType::kHash  ? "HSCAN"
                         : part_.type == KeyType::kSet ? "SSCAN"
                                                       : "ZSCAN";
  return {Bytes(scan), key(), paging_->cursor, "COUNT", count};
}

void KeyPager::HearRefusedScript(const Reply& reply) {
  // Nothing else tells the size of an element, which is at most this.
  constexpr size_t kLargestElementBytes = 512 * kMiB;
  if (MeansChange(reply)) return BeginAgain();
  if (!source_->allows_evictions() && source_->room().free() / 2 < kLargestElementBytes) {
    failure_ = fmt::format(
        "the source may have too little free memory for one of its elements, and refuses to "
        "measure them with EVAL_RO: {}",
        reply.text);
    return;
  }
  paging_->may_measure = false;
  paging_->count = 1;
}

void KeyPager::HearNext(Reply reply) {
  if (step_ == Step::kSize) return HearSize(reply);
  if (paging_ && std::exchange(paging_->is_measuring, false) && reply.IsError()) {
    return HearRefusedScript(reply);
  }
  if (reply.IsError()) return HearError(reply);
  if (step_ == Step::kElements && reply.Is(Reply::Kind::kInteger))
    return HearOversize(reply.integer);
  if (step_ == Step::kType) return HearType(reply.text);
  if (step_ == Step::kDeadline) return HearDeadline(reply.AsInteger());
  if (step_ == Step::kStreamState) return HearStreamState(reply);
  if (part_.type == KeyType::kString) return HearString(std::move(reply));
  if (step_ == Step::kGroups) return HearGroups(reply);
  if (step_ == Step::kCount) {
    paging_->all_elements = reply.AsInteger();
    step_ = Step::kElements;
    return;
  }
  if (step_ == Step::kElementDeadlines) {
    const auto expires = [](const Reply& date) { return date.AsInteger() >= 0; };
    if (std::ranges::any_of(reply.items, expires)) {
      FailToKeep(part_.type == KeyType::kSet ? "a member has a deadline of its own"
                                             : "a field has a deadline of its own");
    }
    step_ = paging_->cursor == "0" ? Step::kDeadline : Step::kElements;
    return;
  }

  const size_t held_before = held_bytes_;
  if (step_ == Step::kPending) {
    HearPending(reply);
  } else if (IsOrdered()) {
    HearRange(reply);
  } else {
    HearScan(reply);
  }
  ChooseNextPage(held_bytes_ - held_before);
}

// Nothing tells the size of the next elements, so pages start small. They are taken to be like the
// last, or like the average of the rest if that is larger.
void KeyPager::ChooseNextPage(size_t last_bytes) {
  paging_->measured_bytes = 0;
  const bool knows_rest = paging_->all_elements > paging_->elements;
  const size_t average =
      knows_rest ? paging_->unread_bytes / (paging_->all_elements - paging_->elements) : 0;
  const size_t bytes_each = std::max(last_bytes / paging_->count, average) + 1;
  paging_->count = std::min({8 * paging_->count, PageBytes() / bytes_each + 1, kMostPageElements});
  // A scan mixes large elements among the others, but here they may all come next.
  if (const size_t free = source_->room().free(); IsOrdered() && paging_->unread_bytes > free / 2)
    paging_->count =
        std::min(paging_->count,
                 free / (paging_->may_measure ? kLargeElementBytes : 2 * kMaxValueBytes) + 1);
  next_bytes_ = bytes_each * paging_->count;
}

void KeyPager::HearError(const Reply& reply) {
  if (MeansChange(reply)) return BeginAgain();
  if (reply.text.starts_with("ERR reply would exceed") && paging_ && paging_->count > 1) {
    paging_->count = 1;
  } else {
    failure_ = "the source answered " + reply.Describe();
  }
}

void KeyPager::HearType(BytesView name) {
  using enum KeyType;
  constexpr std::array kTypes = {kNone, kString, kHash, kList, kSet, kSortedSet, kStream};
  const auto* const type = std::ranges::find(kTypes, name, TypeName);
  if (type == kTypes.end()) {
    failure_ = fmt::format("its type {:?} is a module's, or another that Harbor lacks", name);
    return;
  }
  part_.type = *type;
  if (IsCollection(*type)) {
    paging_ = std::make_unique<Paging>();
    step_ = source_->room().is_limited() ? Step::kSize : FirstStepOfCollection();
  } else {
    step_ = *type == kNone ? Step::kEnd : Step::kShortString;
  }
}

KeyPager::Step KeyPager::FirstStepOfCollection() const {
  const bool skips = part_.type == KeyType::kStream && wanted_ == Wanted::kNoMessages;
  return skips ? Step::kStreamState : Step::kElements;
}

// A key whose size the source will not tell is taken to fill a page.
void KeyPager::HearSize(const Reply& reply) {
  const size_t page_bytes = PageBytes();
  paging_->unread_bytes = reply.IsError() ? page_bytes : std::max<int64_t>(reply.integer, 0);
  if (part_.type == KeyType::kList && source_->compresses_lists())
    paging_->unread_bytes *= kMostCompression;
  step_ = FirstStepOfCollection();
  if (paging_->unread_bytes < page_bytes) return;
  paging_->count = 1;
  step_ = part_.type == KeyType::kStream ? Step::kGroups : Step::kCount;
}

// No command lists consumers in pages.
void KeyPager::HearGroups(const Reply& reply) {
  constexpr size_t kBytesPerConsumer = 200;
  size_t consumers = 0;
  for (const Reply& group : reply.items) {
    consumers += Named(group, "consumers").AsInteger();
  }
  if (consumers * kBytesPerConsumer > std::max(source_->room().free() / 2, kPageBytes))
    failure_ =
        fmt::format("the source has too little free memory to list its {} consumers", consumers);
  step_ = wanted_ == Wanted::kAll ? Step::kCount : Step::kStreamState;
}

void KeyPager::HearString(Reply reply) {
  if (reply.Is(Reply::Kind::kNil)) return BeginAgain();
  if (step_ == Step::kLongString) return HearLongString(std::move(reply));
  if (step_ == Step::kLength) {
    string_bytes_ = reply.AsInteger();
    FailIfOversized(string_bytes_);
    ChooseNextPiece();
    step_ = Step::kLongString;
  } else if (reply.text.empty() || reply.text.size() > kShortStringBytes) {
    step_ = Step::kLength;  // The range of a missing key is empty too.
  } else {
    part_.value = std::move(reply.text);
    step_ = Step::kDeadline;
  }
}

void KeyPager::HearLongString(Reply reply) {
  const bool is_whole = next_bytes_ == string_bytes_;
  if (!is_whole && reply.text.size() != next_bytes_) return BeginAgain();
  part_.value = std::move(part_.value) + std::move(reply.text);
  if (!is_whole && part_.value.size() < string_bytes_) return ChooseNextPiece();
  step_ = Step::kDeadline;
}

void KeyPager::ChooseNextPiece() {
  const Room& room = source_->room();
  next_bytes_ = string_bytes_ - part_.value.size();
  if (room.is_limited()) next_bytes_ = std::min(next_bytes_, room.round_bytes());
}

void KeyPager::HearScan(const Reply& reply) {
  const Reply& page = reply.At(1);
  paging_->cursor = reply.At(0).text;
  paging_->names.clear();
  for (size_t i = 0; i < page.items.size(); ++i) {
    const Bytes& name = page.items[i].text;
    if (part_.type == KeyType::kSet) {
      AddOnce(MemberKind::kSetMember, name, {});
    } else if (part_.type == KeyType::kSortedSet) {
      AddOnce(MemberKind::kScore, name, ScoreOf(page.At(++i)));
    } else {
      AddOnce(MemberKind::kField, name, page.At(++i).text);
    }
    if (ChecksElements()) paging_->names.push_back(name);
  }
  if (paging_->cursor == "0") step_ = Step::kDeadline;
  if (!paging_->names.empty()) step_ = Step::kElementDeadlines;
}

void KeyPager::HearRange(const Reply& reply) {
  bool has_ended = reply.items.size() < paging_->count;
  for (const Reply& element : reply.items) {
    if (part_.type == KeyType::kList) {
      Add(MemberKind::kElement, {}, element.text);
      continue;
    }
    std::vector<BytesView> words;
    for (const Reply& word : element.At(1).items) {
      words.push_back(word.text);
    }
    const MessageId id = IdOf(element.At(0));
    Add(MemberKind::kMessage, id.Encode(), EncodeMessage(words));
    paging_->from = id.Next().value_or(id);
    has_ended = has_ended || id == MessageId::Last();
  }
  if (has_ended) step_ = part_.type == KeyType::kList ? Step::kDeadline : Step::kStreamState;
}

void KeyPager::HearStreamState(const Reply& reply) {
  const MessageId last = IdOf(Named(reply, "last-generated-id"));
  // Redis 7.0 lets XSETID go below the id of a deleted message.
  const StreamSummary summary{
      .last = last,
      .last_deleted = std::min(IdOf(Named(reply, "max-deleted-entry-id")), last),
      .added = static_cast<uint64_t>(Named(reply, "entries-added").AsInteger())};
  const bool was_made_again =
      summary.last < paging_->from.Previous() || summary.added < paging_->elements;
  if (was_made_again) return BeginAgain();
  if (const Reply* ids = Find(reply, "iids-tracked"); ids != nullptr && ids->AsInteger() > 0)
    return FailToKeep("it remembers the ids of idempotent producers");
  part_.value = summary.Encode();
  for (const Reply& group : Named(reply, "groups").items) {
    const Bytes& name = Named(group, "name").text;
    GroupState state{IdOf(Named(group, "last-delivered-id"))};
    if (const Reply& read = Named(group, "entries-read"); !read.Is(Reply::Kind::kNil))
      state.read = read.AsInteger();
    Add(MemberKind::kGroup, name, state.Encode());
    for (const Reply& consumer : Named(group, "consumers").items) {
      const WallMs seen_ms = Named(consumer, "seen-time").AsInteger() - source_->SkewOf(key());
      AddOnce(MemberKind::kConsumer, GroupPrefix(name) + Named(consumer, "name").text,
              ConsumerState{seen_ms}.Encode());
    }
    if (Named(group, "pel-count").AsInteger() > 0) paging_->groups.push_back(name);
  }
  paging_->from = {};
  step_ = paging_->groups.empty() ? Step::kDeadline : Step::kPending;
}

// Each is an id, a consumer, the time since the delivery, and the number of deliveries.
void KeyPager::HearPending(const Reply& reply) {
  const Bytes prefix = GroupPrefix(paging_->groups.back());
  std::optional<MessageId> next;
  for (const Reply& pending : reply.items) {
    if (pending.At(1).text.empty() && pending.At(2).AsInteger() < 0)
      return FailToKeep("a pending message has no owner after XNACK");
    const MessageId id = IdOf(pending.At(0));
    const Delivery delivery{pending.At(1).text, source_->TargetDate() - pending.At(2).AsInteger(),
                            static_cast<uint64_t>(pending.At(3).AsInteger())};
    AddOnce(MemberKind::kConsumer, prefix + delivery.consumer,
            ConsumerState{delivery.at_ms}.Encode());
    Add(MemberKind::kPending, prefix + id.Encode(), delivery.Encode());
    next = id.Next();
  }
  if (reply.items.size() < paging_->count) next.reset();
  paging_->from = next.value_or(MessageId());
  if (!next) paging_->groups.pop_back();
  if (paging_->groups.empty()) step_ = Step::kDeadline;
}

void KeyPager::HearDeadline(int64_t date_ms) {
  constexpr int64_t kMissing = -2;
  const bool is_empty = paging_ && paging_->elements == 0 && part_.type != KeyType::kStream;
  if (date_ms == kMissing || is_empty) return BeginAgain();
  step_ = Step::kEnd;
  if (date_ms < 0) return;
  WallMs ours_ms = 0;
  if (__builtin_sub_overflow(date_ms, source_->SkewOf(key()), &ours_ms)) ours_ms = date_ms;
  part_.expires_ms = std::max<WallMs>(ours_ms, 1);
}

void KeyPager::FailToKeep(std::string_view state) {
  failure_ = fmt::format("{}, which Harbor cannot keep", state);
}

// The target knows the finer limits, but could not even be sent such a value.
void KeyPager::FailIfOversized(size_t bytes) {
  if (bytes <= kMaxValueBytes) return;
  failure_ = fmt::format("a value of {} bytes is over the limit of {}", bytes, kMaxValueBytes);
}

void KeyPager::Add(MemberKind kind, Bytes name, Bytes value) {
  FailIfOversized(std::max(name.size(), value.size()));
  const KeyItem& item = part_.items.emplace_back(kind, std::move(name), std::move(value));
  held_bytes_ += item.BytesUnder(key());
  paging_->elements += item.is_element();
  paging_->unread_bytes -=
      std::min(paging_->unread_bytes, (IsOrdered() ? 0 : item.name.size()) + item.value.size());
}

void KeyPager::AddOnce(MemberKind kind, const Bytes& name, Bytes value) {
  const XXH128_hash_t hash = XXH3_128bits(name.data(), name.size());
  if (paging_->seen.insert(NameHash(hash.high64) << 64 | NameHash(hash.low64)).second)
    Add(kind, name, std::move(value));
}

void KeyPager::BeginAgain() {
  const int beginnings = beginnings_ + 1;
  *this = KeyPager(*source_, key(), wanted_);
  beginnings_ = beginnings;
  if (beginnings_ > kMostBeginnings) failure_ = "it was deleted each time that it was read";
}

}  // namespace harbor::migrate
