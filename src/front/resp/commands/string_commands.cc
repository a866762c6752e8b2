#include <algorithm>
#include <limits>

#include "front/resp/jobs/values.h"

namespace harbor::resp {
namespace {

using Key = Transaction::Key;
using enum Transaction::Type;

void ReplyValue(Reply& reply, const Key& key) {
  key.type == kString ? reply.Bulk(key.value) : reply.Nil();
}

Deadline PositiveExpiry(const Call& call, BytesView text, TimeUnit unit) {
  const int64_t amount = IntegerArg(text);
  if (amount <= 0) RejectExpiry(call);
  return DeadlineOf(call, amount, unit);
}

// The expiry among a command's options.
class ExpiryOption {
 public:
  // Takes the option at `i`, and moves on to its amount. Throws a Rejection if it is not one.
  void Take(Args args, size_t& i) {
    static constexpr Unit kUnits[] = {
        {"ex", kInSeconds}, {"px", kInMilliseconds}, {"exat", kAtSecond}, {"pxat", kAtMillisecond}};
    const Unit* named = std::ranges::find_if(kUnits, [&](auto& u) { return Is(args[i], u.first); });
    if (named == std::end(kUnits) || (unit_ && unit_ != named) || ++i == args.size())
      RejectSyntax();
    unit_ = named;
    amount_ = args[i];
  }

  bool given() const { return unit_ != nullptr; }
  Deadline Time(const Call& call) const {
    return given() ? PositiveExpiry(call, amount_, unit_->second) : Deadline();
  }

 private:
  using Unit = std::pair<std::string_view, TimeUnit>;

  const Unit* unit_ = nullptr;
  BytesView amount_;
};

struct SetOptions {
  bool only_new = false;
  bool only_existing = false;
  std::optional<BytesView> only_equal;
  bool get = false;
  bool keep_expiry = false;
  Deadline deadline;

  bool Allow(const Key& old) const {
    if (old.type == kNone) return !only_existing && !only_equal;
    return !only_new && (!only_equal || old.value == only_equal);
  }
};

SetOptions ParseSetOptions(const Call& call) {
  SetOptions options;
  ExpiryOption expiry;
  for (size_t i = 3; i < call.args.size(); ++i) {
    const BytesView word = call.args[i];
    if (Is(word, "nx")) {
      options.only_new = true;
    } else if (Is(word, "xx")) {
      options.only_existing = true;
    } else if (Is(word, "ifeq") && !options.only_equal && i + 1 < call.args.size()) {
      options.only_equal = call.args[++i];
    } else if (Is(word, "get")) {
      options.get = true;
    } else if (Is(word, "keepttl")) {
      options.keep_expiry = true;
    } else {
      expiry.Take(call.args, i);
    }
  }
  const int conditions = options.only_new + options.only_existing + options.only_equal.has_value();
  if (conditions > 1 || (options.keep_expiry && expiry.given())) RejectSyntax();
  options.deadline = expiry.Time(call);
  return options;
}

void Set(const Call& call) {
  const BytesView key = call.args[1];
  const SetOptions options = ParseSetOptions(call);
  Key old;
  if (options.get || options.only_equal) {
    old = call.Get(key, kString);
  } else if (options.only_new || options.only_existing || options.keep_expiry) {
    old = call.data.Get(key);
  }
  const bool applies = options.Allow(old);
  if (applies && HasPassed(call, options.deadline)) {
    call.Delete(key);
  } else if (applies) {
    call.data.SetString(key, call.args[2], options.keep_expiry ? old.deadline : options.deadline);
  }
  applies && !options.get ? call.reply.Ok() : ReplyValue(call.reply, options.get ? old : Key());
}

bool SetIsBlind(Args args) {
  return args.size() == 3 || (args.size() == 5 && (Is(args[3], "ex") || Is(args[3], "px")));
}

bool Always(Args /*args*/) { return true; }

void SetExpiring(const Call& call, TimeUnit unit) {
  call.data.SetString(call.args[1], call.args[3], PositiveExpiry(call, call.args[2], unit));
  call.reply.Ok();
}

void SetEx(const Call& call) { SetExpiring(call, kInSeconds); }
void PSetEx(const Call& call) { SetExpiring(call, kInMilliseconds); }

void Get(const Call& call) { ReplyValue(call.reply, call.Get(call.args[1], kString)); }

void GetDel(const Call& call) {
  Get(call);
  call.Delete(call.args[1]);
}

void GetEx(const Call& call) {
  bool persist = false;
  ExpiryOption expiry;
  for (size_t i = 2; i < call.args.size(); ++i) {
    if (Is(call.args[i], "persist")) {
      persist = true;
    } else {
      expiry.Take(call.args, i);
    }
  }
  if (persist && expiry.given()) RejectSyntax();
  const Key key = call.Get(call.args[1], kString);
  if (key.type == kNone) return call.reply.Nil();
  const Deadline when = expiry.Time(call);
  if (HasPassed(call, when)) {
    call.data.Delete(call.args[1]);
  } else if (expiry.given() || (persist && !key.deadline.never())) {
    call.data.SetExpiry(call.args[1], when);
  } else if (persist) {
    call.data.AddNote({EffectKind::kNoteWrite, call.args[1]});
  }
  call.reply.Bulk(key.value);
}

void DelIfEq(const Call& call) {
  const Key key = call.Get(call.args[1], kString);
  call.reply.Integer(key.type == kString && key.value == call.args[2] &&
                     call.data.Delete(call.args[1]));
}

void GetSet(const Call& call) {
  Get(call);
  call.data.SetString(call.args[1], call.args[2], 0);
}

void MGet(const Call& call) {
  call.reply.Array(call.args.size() - 1);
  for (const BytesView key : call.args.subspan(1)) {
    ReplyValue(call.reply, call.data.Get(key));
  }
}

// Returns false, having set nothing, if `only_new` and any key exists.
bool SetPairs(const Call& call, bool only_new) {
  if (call.args.size() % 2 == 0) RejectArity(Lower(call.args[0]));
  for (size_t i = 1; only_new && i < call.args.size(); i += 2) {
    if (call.data.Get(call.args[i]).type != kNone) return false;
  }
  for (size_t i = 1; i < call.args.size(); i += 2) {
    call.data.SetString(call.args[i], call.args[i + 1], 0);
  }
  return true;
}

void MSet(const Call& call) {
  SetPairs(call, /*only_new=*/false);
  call.reply.Ok();
}

void SetNew(const Call& call) { call.reply.Integer(SetPairs(call, /*only_new=*/true)); }

// Writes `part` at `offset`, padding with zeros, and answers the new length.
void Overwrite(const Call& call, Key key, size_t offset, BytesView part) {
  const SizeLimits limits = call.limits.After(call.data.read_sizes());
  if (offset + part.size() > limits.value) {
    throw Abort("ERR string would exceed the limit of " + limits.DescribeValue());
  }
  const size_t size = std::max(key.value.size(), offset + part.size());
  call.data.SetRange(call.args[1], std::move(key), offset, part);
  call.reply.Integer(size);
}

void Append(const Call& call) {
  Key key = call.Get(call.args[1], kString);
  const size_t end = key.value.size();
  Overwrite(call, std::move(key), end, call.args[2]);
}

void SetRange(const Call& call) {
  const int64_t offset = IntegerArg(call.args[2]);
  if (offset < 0) Reject("ERR offset is out of range");
  Key key = call.Get(call.args[1], kString);
  if (call.args[3].empty()) return call.reply.Integer(key.value.size());
  Overwrite(call, std::move(key), offset, call.args[3]);
}

void StrLen(const Call& call) { call.reply.Integer(call.Get(call.args[1], kString).value.size()); }

void GetRange(const Call& call) {
  int64_t first = IntegerArg(call.args[2]);
  int64_t last = IntegerArg(call.args[3]);
  const Bytes value = call.Get(call.args[1], kString).value;
  if (last < first && first < 0) return call.reply.Bulk("");
  const int64_t size = value.size();
  if (first < 0) first = std::max<int64_t>(size + first, 0);
  if (last < 0) last = std::max<int64_t>(size + last, 0);
  last = std::min(last, size - 1);
  call.reply.Bulk(first > last ? "" : BytesView(value).substr(first, last - first + 1));
}

void Add(const Call& call, int64_t increment) {
  const Key key = call.Get(call.args[1], kString);
  const int64_t sum = AddOrReject(key.type == kNone ? 0 : IntegerArg(key.value), increment);
  call.data.SetString(call.args[1], fmt::to_string(sum), key.deadline);
  call.reply.Integer(sum);
}

void Incr(const Call& call) { Add(call, 1); }
void Decr(const Call& call) { Add(call, -1); }
void IncrBy(const Call& call) { Add(call, IntegerArg(call.args[2])); }

void DecrBy(const Call& call) {
  const int64_t amount = IntegerArg(call.args[2]);
  if (amount == std::numeric_limits<int64_t>::min()) Reject("ERR decrement would overflow");
  Add(call, -amount);
}

void IncrByFloat(const Call& call) {
  const Key key = call.Get(call.args[1], kString);
  const Bytes sum = AddFloats(key.type == kNone ? 0 : FloatArg(key.value), FloatArg(call.args[2]));
  call.data.SetString(call.args[1], sum, key.deadline);
  call.reply.Bulk(sum);
}

Command Blind(Command command, bool (*when)(Args)) {
  command.blind = when;
  return command;
}

}  // namespace

Commands StringCommands() {
  using enum Access;
  constexpr Command::Keys kPairs = {1, -1, 2};
  constexpr std::string_view kSetUsage =
      "key value [NX|XX|IFEQ old] [GET] [EX s|PX ms|EXAT s|PXAT ms|KEEPTTL]";
  return {
      {"get", "key", 2, kReadOnly, kOneKey, Get},
      {"mget", "key [key ...]", -2, kReadOnly, kAllKeys, MGet},
      {"strlen", "key", 2, kReadOnly, kOneKey, StrLen},
      {"getrange", "key start end", 4, kReadOnly, kOneKey, GetRange},
      Blind({"set", kSetUsage, -3, kReadWrite, kOneKey, Set}, SetIsBlind),
      Blind({"setex", "key seconds value", 4, kReadWrite, kOneKey, SetEx}, Always),
      Blind({"psetex", "key milliseconds value", 4, kReadWrite, kOneKey, PSetEx}, Always),
      Blind({"mset", "key value [key value ...]", -3, kReadWrite, kPairs, MSet}, Always),
      {"setnx", "key value", 3, kReadWrite, kOneKey, SetNew},
      {"msetnx", "key value [key value ...]", -3, kReadWrite, kPairs, SetNew},
      {"getdel", "key", 2, kReadWrite, kOneKey, GetDel},
      {"getex", "key [EX s|PX ms|EXAT s|PXAT ms|PERSIST]", -2, kReadWrite, kOneKey, GetEx},
      {"delifeq", "key value", 3, kReadWrite, kOneKey, DelIfEq},
      {"setrange", "key offset value", 4, kReadWrite, kOneKey, SetRange},
      {"getset", "key value", 3, kReadWrite, kOneKey, GetSet},
      {"append", "key value", 3, kReadWrite, kOneKey, Append},
      {"incr", "key", 2, kReadWrite, kOneKey, Incr},
      {"decr", "key", 2, kReadWrite, kOneKey, Decr},
      {"incrby", "key amount", 3, kReadWrite, kOneKey, IncrBy},
      {"decrby", "key amount", 3, kReadWrite, kOneKey, DecrBy},
      {"incrbyfloat", "key amount", 3, kReadWrite, kOneKey, IncrByFloat},
  };
}

}  // namespace harbor::resp
