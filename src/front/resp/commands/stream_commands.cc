// The commands that add, list and remove a stream's messages.

#include "front/resp/commands/stream_calls.h"

namespace harbor::resp {
namespace {

// With "~", a stream is cut to its length in steps of so many messages, so that few XADDs scan.
constexpr uint64_t kTrimStep = 100;
constexpr uint64_t kDefaultTrimLimit = 100 * kTrimStep;

// What XADD and XTRIM take before an id.
struct TrimOptions {
  std::optional<uint64_t> most_length;
  std::optional<MessageId> least_id;
  bool roughly = false;
  std::optional<uint64_t> limit;  // 0 is none.
  bool makes_stream = true;
  Args rest;

  bool trims() const { return most_length || least_id; }
};

// Takes MAXLEN or MINID and its arguments off the front.
void TakeThreshold(Args& words, TrimOptions& options) {
  if (options.trims()) {
    Reject("ERR syntax error, MAXLEN and MINID options at the same time are not compatible");
  }
  const bool has_sign = words.size() > 2 && (words[1] == "~" || words[1] == "=");
  options.roughly = has_sign && words[1] == "~";
  const BytesView threshold = words[1 + has_sign];
  if (Is(words[0], "minid")) {
    options.least_id = IdArg(threshold);
  } else {
    if (IntegerArg(threshold) < 0) Reject("ERR The MAXLEN argument must be >= 0.");
    options.most_length = IntegerArg(threshold);
  }
  words = words.subspan(2 + has_sign);
}

TrimOptions ParseOptions(Args args, bool adds) {
  TrimOptions options{.rest = args.subspan(2)};
  for (Args& words = options.rest; !words.empty();) {
    if (words.size() > 1 && (Is(words[0], "maxlen") || Is(words[0], "minid"))) {
      TakeThreshold(words, options);
    } else if (words.size() > 1 && Is(words[0], "limit")) {
      if (IntegerArg(words[1]) < 0) Reject("ERR The LIMIT argument must be >= 0.");
      options.limit = IntegerArg(words[1]);
      words = words.subspan(2);
    } else if (!adds) {
      RejectSyntax();
    } else if (Is(words[0], "nomkstream")) {
      options.makes_stream = false;
      words = words.subspan(1);
    } else {
      break;
    }
  }
  return options;
}

void Check(const TrimOptions& options, bool adds) {
  if (options.limit > 0U && !options.trims()) {
    Reject("ERR syntax error, LIMIT cannot be used without specifying a trimming strategy");
  }
  if (!adds && !options.trims()) {
    Reject("ERR syntax error, XTRIM must be called with a trimming strategy");
  }
  if (options.limit && !options.roughly) {
    Reject("ERR syntax error, LIMIT cannot be used without the special ~ option");
  }
}

uint64_t Trim(MessageStream& stream, const TrimOptions& options) {
  if (!options.trims()) return 0;
  uint64_t most = stream.size() - std::min(stream.size(), options.most_length.value_or(0));
  if (options.roughly) {
    if (most < stream.size()) most -= most % kTrimStep;
    if (options.limit != 0U) most = std::min(most, options.limit.value_or(kDefaultTrimLimit));
  }
  return stream.Trim(most, options.least_id);
}

// The parts of an id that XADD is given. It chooses the others.
struct GivenId {
  std::optional<uint64_t> ms;
  std::optional<uint64_t> sequence;
};

GivenId GivenIdArg(BytesView text) {
  if (text == "*") return {};
  if (text.ends_with("-*") && text.find('-') == text.size() - 2) {
    return {IdArg(text.substr(0, text.size() - 2)).ms};
  }
  const MessageId id = IdArg(text);
  return {id.ms, id.sequence};
}

MessageId ChooseId(GivenId given, MessageId last, WallMs date_ms) {
  const std::optional<MessageId> least = last.Next();
  if (!least) Reject("ERR The stream has exhausted the last possible ID, unable to add more items");
  if (!given.ms) return std::max(*least, {static_cast<uint64_t>(std::max<WallMs>(date_ms, 0))});
  const MessageId id{*given.ms,
                     given.sequence.value_or(given.ms == least->ms ? least->sequence : 0)};
  if (id < least) {
    Reject("ERR The ID specified in XADD is equal or smaller than the target stream top item");
  }
  return id;
}

void XAdd(const Call& call) {
  const TrimOptions options = ParseOptions(call.args, /*adds=*/true);
  const GivenId given = options.rest.empty() ? GivenId() : GivenIdArg(options.rest[0]);
  Check(options, /*adds=*/true);
  if (options.rest.size() < 3 || options.rest.size() % 2 == 0) RejectArity("xadd");
  if (given.ms == 0U && given.sequence == 0U) {
    Reject("ERR The ID specified in XADD must be greater than 0-0");
  }
  auto stream = Open<MessageStream>(call);
  if (!stream.exists() && !options.makes_stream) return call.reply.Nil();
  const MessageId id = ChooseId(given, stream.state().last, call.data.time().Date());
  stream.Add(id, options.rest.subspan(1));
  Trim(stream, options);
  stream.Save();
  call.reply.Bulk(id.Text());
}

void XTrim(const Call& call) {
  const TrimOptions options = ParseOptions(call.args, /*adds=*/false);
  Check(options, /*adds=*/false);
  auto stream = Open<MessageStream>(call);
  call.reply.Integer(Trim(stream, options));
  if (stream.exists()) stream.Save();
}

void XDel(const Call& call) {
  auto stream = Open<MessageStream>(call);
  if (!stream.exists()) return call.reply.Integer(0);
  std::vector<MessageId> ids;
  for (const BytesView text : call.args.subspan(2)) {
    ids.push_back(IdArg(text));
  }
  call.reply.Integer(std::ranges::count_if(ids, [&](MessageId id) { return stream.Delete(id); }));
  stream.Save();
}

void XLen(const Call& call) { call.reply.Integer(Open<MessageStream>(call).size()); }

template <ScanOrder kOrder>
void XRange(const Call& call) {
  constexpr bool kLastFirst = kOrder == ScanOrder::kDescending;
  const MessageRange range{FirstIdArg(call.args[2 + kLastFirst]),
                           LastIdArg(call.args[3 - kLastFirst])};
  std::optional<int64_t> count;
  for (Args rest = call.args.subspan(4); !rest.empty(); rest = rest.subspan(2)) {
    if (rest.size() < 2 || !Is(rest[0], "count")) RejectSyntax();
    count = IntegerArg(rest[1]);
  }
  const auto stream = Open<MessageStream>(call);
  if (stream.exists() && count && *count <= 0) return call.reply.NilArray();
  ReplyMessages(call.reply, stream, range, kOrder, count.value_or(0));
}

[[noreturn]] void RejectIdBelow(std::string_view what) {
  Reject("ERR The ID specified in XSETID is smaller than {}", what);
}

void XSetId(const Call& call) {
  const MessageId last = IdArg(call.args[2]);
  std::optional<uint64_t> added;
  MessageId deleted;
  for (Args rest = call.args.subspan(3); !rest.empty(); rest = rest.subspan(2)) {
    if (rest.size() > 1 && Is(rest[0], "entriesadded")) {
      if (IntegerArg(rest[1]) < 0) Reject("ERR entries_added must be positive");
      added = IntegerArg(rest[1]);
    } else if (rest.size() > 1 && Is(rest[0], "maxdeletedid")) {
      deleted = IdArg(rest[1]);
      if (last < deleted) RejectIdBelow("the provided max_deleted_entry_id");
    } else {
      RejectSyntax();
    }
  }
  auto stream = Open<MessageStream>(call);
  if (!stream.exists()) Reject("ERR no such key");
  const StreamSummary& state = stream.state();
  if (last < state.last_deleted) RejectIdBelow("current max_deleted_entry_id");
  stream.Visit({last}, ScanOrder::kAscending, [&](MessageId id, BytesView) {
    if (id > last) RejectIdBelow("the target stream top item");
    return true;
  });
  if (added && *added < stream.size()) {
    Reject("ERR The entries_added specified in XSETID is smaller than the target stream length");
  }
  stream.SetHistory(last, added.value_or(state.added),
                    deleted.zero() ? state.last_deleted : deleted);
  stream.Save();
  call.reply.Ok();
}

}  // namespace

Commands StreamCommands() {
  using enum Access;
  return {
      {"xlen", "key", 2, kReadOnly, kOneKey, XLen},
      {"xrange", "key start end [COUNT count]", -4, kReadOnly, kOneKey,
       XRange<ScanOrder::kAscending>},
      {"xrevrange", "key end start [COUNT count]", -4, kReadOnly, kOneKey,
       XRange<ScanOrder::kDescending>},
      {"xadd",
       "key [NOMKSTREAM] [MAXLEN|MINID [=|~] threshold [LIMIT count]] *|id field value [field "
       "value ...]",
       -5, kReadWrite, kOneKey, XAdd},
      {"xdel", "key id [id ...]", -3, kReadWrite, kOneKey, XDel},
      Scanning({"xtrim", "key MAXLEN|MINID [=|~] threshold [LIMIT count]", -4, kReadWrite, kOneKey,
                XTrim}),
      {"xsetid", "key id [ENTRIESADDED count] [MAXDELETEDID id]", -3, kReadWrite, kOneKey, XSetId},
  };
}

}  // namespace harbor::resp
