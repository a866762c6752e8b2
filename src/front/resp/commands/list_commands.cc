#include "front/resp/commands/collection_calls.h"
#include "log/collections/list.h"

namespace harbor::resp {
namespace {

constexpr ScanOrder kLeft = List::kHead;
constexpr ScanOrder kRight = List::kTail;

ScanOrder SideArg(BytesView word) { return EndArg(word, "left", "right"); }

template <ScanOrder kEnd, bool kOnlyIfExists = false>
void Push(const Call& call) {
  auto list = Open<List>(call);
  if (kOnlyIfExists && !list.exists()) return call.reply.Integer(0);
  for (const BytesView element : call.args.subspan(2)) {
    list.Push(kEnd, element);
  }
  list.Save();
  call.reply.Integer(list.size());
}

// With a count, as an array.
void PopAndReply(const Call& call, List& list, ScanOrder end, std::optional<uint64_t> most) {
  const uint64_t count = std::min(most.value_or(1), list.size());
  if (most) call.reply.Array(count);
  list.Pop(end, count, [&](BytesView element) { call.reply.Bulk(element); });
  list.Save();
}

template <ScanOrder kEnd>
void Pop(const Call& call) {
  if (call.args.size() > 3) RejectArity(Lower(call.args[0]));
  const auto count = call.args.size() == 3 ? std::optional(CountArg(call.args[2])) : std::nullopt;
  auto list = Open<List>(call);
  if (!list.exists()) return count ? call.reply.NilArray() : call.reply.Nil();
  PopAndReply(call, list, kEnd, count);
}

// False if all of the keys are empty.
bool PopFirst(const Call& call, Args keys, ScanOrder end, std::optional<uint64_t> most) {
  std::optional<List> list = OpenFirst<List>(call, keys);
  if (!list) return false;
  call.reply.Array(2);
  call.reply.Bulk(list->key());
  PopAndReply(call, *list, end, most);
  return true;
}

template <ScanOrder kEnd>
void BPop(const Call& call) {
  const Duration timeout = SecondsToWait(call.args.back());
  const Args keys = call.args.subspan(1, call.args.size() - 2);
  if (!PopFirst(call, keys, kEnd, std::nullopt)) WaitOrReplyNil(call, keys, List::kType, timeout);
}

void LMPop(const Call& call) {
  const auto [keys, end, count] = ParseMultiPop(call.args.subspan(1), "left", "right");
  if (!PopFirst(call, keys, end, count)) call.reply.NilArray();
}

void BLMPop(const Call& call) {
  const auto [keys, end, count] = ParseMultiPop(call.args.subspan(2), "left", "right");
  const Duration timeout = SecondsToWait(call.args[1]);
  if (!PopFirst(call, keys, end, count)) WaitOrReplyNil(call, keys, List::kType, timeout);
}

void Move(const Call& call, ScanOrder from, ScanOrder to, bool blocks) {
  const Duration timeout = blocks ? SecondsToWait(call.args.back()) : Duration();
  const Args keys = call.args.subspan(1, 1);
  std::optional<List> source = OpenFirst<List>(call, keys);
  if (!source) {
    return call.blocking ? WaitOrReplyNil(call, keys, List::kType, timeout) : call.reply.Nil();
  }
  std::optional<List> other;
  List& target = call.args[2] == keys[0] ? *source : other.emplace(Open<List>(call, call.args[2]));
  Bytes moved;
  source->Pop(from, 1, [&](BytesView element) { moved = element; });
  target.Push(to, moved);
  source->Save();
  target.Save();
  call.reply.Bulk(moved);
}

template <bool kBlocks>
void LMove(const Call& call) {
  Move(call, SideArg(call.args[3]), SideArg(call.args[4]), kBlocks);
}

template <bool kBlocks>
void RPopLPush(const Call& call) {
  Move(call, kRight, kLeft, kBlocks);
}

void LLen(const Call& call) { call.reply.Integer(Open<List>(call).size()); }

void ReplyElements(const Call& call, const List& list, Ranks ranks) {
  list.Visit(kLeft, ranks.first, ranks.count, [&](BytesView element) {
    call.reply.Bulk(element);
    return true;
  });
}

std::optional<uint64_t> IndexArg(BytesView text, const List& list) {
  const int64_t given = IntegerArg(text);
  const uint64_t index = given + (given < 0 ? list.size() : 0);
  return index < list.size() ? std::optional(index) : std::nullopt;
}

void LIndex(const Call& call) {
  const auto list = Open<List>(call);
  const auto index = list.exists() ? IndexArg(call.args[2], list) : std::nullopt;
  index ? ReplyElements(call, list, {*index, 1}) : call.reply.Nil();
}

void LRange(const Call& call) {
  const int64_t start = IntegerArg(call.args[2]);
  const int64_t stop = IntegerArg(call.args[3]);
  const auto list = Open<List>(call);
  const Ranks ranks = RanksBetween(start, stop, list.size());
  call.reply.Array(ranks.count);
  ReplyElements(call, list, ranks);
}

void LSet(const Call& call) {
  auto list = Open<List>(call);
  if (!list.exists()) Reject("ERR no such key");
  const std::optional<uint64_t> index = IndexArg(call.args[2], list);
  if (!index) Reject("ERR index out of range");
  list.Set(*index, call.args[3]);
  call.reply.Ok();
}

void LTrim(const Call& call) {
  const int64_t start = IntegerArg(call.args[2]);
  const int64_t stop = IntegerArg(call.args[3]);
  auto list = Open<List>(call);
  const Ranks kept = RanksBetween(start, stop, list.size());
  list.Trim(kept.first, kept.count);
  list.Save();
  call.reply.Ok();
}

void LRem(const Call& call) {
  const int64_t count = IntegerArg(call.args[2]);
  const uint64_t most = count < 0 ? -static_cast<uint64_t>(count) : count;
  auto list = Open<List>(call);
  const uint64_t removed =
      list.Remove(count < 0 ? kRight : kLeft, call.args[3], most == 0 ? UINT64_MAX : most);
  list.Save();
  call.reply.Integer(removed);
}

void LInsert(const Call& call) {
  const ScanOrder side = EndArg(call.args[2], "before", "after");
  auto list = Open<List>(call);
  if (list.exists() && !list.Insert(side, call.args[3], call.args[4]))
    return call.reply.Integer(-1);
  list.Save();
  call.reply.Integer(list.size());
}

struct Search {
  int64_t rank = 1;
  std::optional<uint64_t> count;  // 0 is all.
  uint64_t most_compared = 0;     // Likewise.
};

Search ParseSearch(Args words) {
  Search search;
  for (; !words.empty(); words = words.subspan(2)) {
    if (words.size() < 2) RejectSyntax();
    if (Is(words[0], "rank")) {
      search.rank = SignedCountArg(words[1]);
    } else if (Is(words[0], "count")) {
      search.count = IntegerAtLeast(0, words[1], "COUNT can't be negative");
    } else if (Is(words[0], "maxlen")) {
      search.most_compared = IntegerAtLeast(0, words[1], "MAXLEN can't be negative");
    } else {
      RejectSyntax();
    }
    if (search.rank == 0) {
      Reject(
          "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or "
          "use negative to start from the end of the list");
    }
  }
  return search;
}

void LPos(const Call& call) {
  const Search search = ParseSearch(call.args.subspan(3));
  const auto list = Open<List>(call);
  const bool backward = search.rank < 0;
  const uint64_t compared =
      search.most_compared == 0 ? list.size() : std::min(search.most_compared, list.size());
  std::vector<uint64_t> found;
  uint64_t seen = 0;
  int64_t matches = 0;
  list.Visit(backward ? kRight : kLeft, 0, compared, [&](BytesView element) {
    ++seen;
    if (element != call.args[2] || ++matches < std::abs(search.rank)) return true;
    found.push_back(backward ? list.size() - seen : seen - 1);
    call.reply.Reserve(2 * sizeof(uint64_t) * found.size());
    return found.size() != search.count.value_or(1);
  });
  if (search.count) call.reply.Array(found.size());
  if (!search.count && found.empty()) call.reply.Nil();
  for (const uint64_t index : found) {
    call.reply.Integer(index);
  }
}

template <ScanOrder kEnd>
void ForeseeEnd(Args args, std::vector<ReadHint>& hints) {
  hints.push_back({.key = args[1], .end = kEnd == kLeft ? 1 : -1});
}

void ForeseeMove(Args args, std::vector<ReadHint>& hints) {
  (args.size() > 4 && Is(args[3], "left") ? ForeseeEnd<kLeft> : ForeseeEnd<kRight>)(args, hints);
  hints.push_back({args[2]});
}

}  // namespace

Commands ListCommands() {
  using enum Access;
  constexpr std::string_view kPush = "key element [element ...]";
  constexpr std::string_view kWait = "key [key ...] timeout";
  constexpr auto kAtLeft = ForeseeEnd<kLeft>;
  constexpr auto kAtRight = ForeseeEnd<kRight>;
  return {
      {"llen", "key", 2, kReadOnly, kOneKey, LLen},
      {"lindex", "key index", 3, kReadOnly, kOneKey, LIndex},
      {"lrange", "key start stop", 4, kReadOnly, kOneKey, LRange},
      {"lpos", "key element [RANK rank] [COUNT count] [MAXLEN length]", -3, kReadOnly, kOneKey,
       LPos},
      {"lpush", kPush, -3, kReadWrite, kOneKey, Push<kLeft>},
      {"rpush", kPush, -3, kReadWrite, kOneKey, Push<kRight>},
      {"lpushx", kPush, -3, kReadWrite, kOneKey, Push<kLeft, true>},
      {"rpushx", kPush, -3, kReadWrite, kOneKey, Push<kRight, true>},
      {"lset", "key index element", 4, kReadWrite, kOneKey, LSet},
      {"ltrim", "key start stop", 4, kReadWrite, kOneKey, LTrim},
      Scanning({"lrem", "key count element", 4, kReadWrite, kOneKey, LRem}),
      Scanning({"linsert", "key BEFORE|AFTER pivot element", 5, kReadWrite, kOneKey, LInsert}),
      Foreseeing(kAtLeft, {"lpop", "key [count]", -2, kReadWrite, kOneKey, Pop<kLeft>}),
      Foreseeing(kAtRight, {"rpop", "key [count]", -2, kReadWrite, kOneKey, Pop<kRight>}),
      {"lmpop", "numkeys key [key ...] LEFT|RIGHT [COUNT count]", -4, kReadWrite,
       KeysFoundBy(KeysAfterCount<1>), LMPop},
      Foreseeing(ForeseeMove, {"lmove", "source destination LEFT|RIGHT LEFT|RIGHT", 5, kReadWrite,
                               kTwoKeys, LMove<false>}),
      Foreseeing(ForeseeMove,
                 {"rpoplpush", "source destination", 3, kReadWrite, kTwoKeys, RPopLPush<false>}),
      Waiting(Foreseeing(kAtLeft, {"blpop", kWait, -3, kReadWrite, kAllButLast, BPop<kLeft>})),
      Waiting(Foreseeing(kAtRight, {"brpop", kWait, -3, kReadWrite, kAllButLast, BPop<kRight>})),
      Waiting({"blmpop", "timeout numkeys key [key ...] LEFT|RIGHT [COUNT count]", -5, kReadWrite,
               KeysFoundBy(KeysAfterCount<2>), BLMPop}),
      Waiting(Foreseeing(ForeseeMove, {"blmove", "source destination LEFT|RIGHT LEFT|RIGHT timeout",
                                       6, kReadWrite, kTwoKeys, LMove<true>})),
      Waiting(Foreseeing(ForeseeMove, {"brpoplpush", "source destination timeout", 4, kReadWrite,
                                       kTwoKeys, RPopLPush<true>})),
  };
}

}  // namespace harbor::resp
