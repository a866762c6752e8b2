#include <cmath>

#include "front/resp/jobs/values.h"

namespace harbor::resp {
namespace {

// The hash that a command names, which may not exist.
class Hash {
 public:
  explicit Hash(const Call& call)
      : data_(call.data),
        key_(call.args[1]),
        size_(call.Get(key_, Transaction::Type::kHash).field_count) {}

  // When the command began.
  uint64_t size() const { return size_; }

  std::optional<Bytes> Get(BytesView field) const {
    return size_ == 0 ? std::nullopt : data_.GetField(key_, field);
  }

 private:
  Transaction& data_;
  BytesView key_;
  uint64_t size_;
};

BytesView NewField(BytesView field) {
  if (field.size() > kMaxFieldBytes) throw Abort("ERR field exceeds the limit of 64 KiB");
  return field;
}

// Returns how many fields are new.
int64_t SetFields(const Call& call) {
  if (call.args.size() % 2 != 0) RejectArity(Lower(call.args[0]));
  call.Get(call.args[1], Transaction::Type::kHash);
  for (size_t i = 2; i < call.args.size(); i += 2) {
    NewField(call.args[i]);
  }
  int64_t added = 0;
  for (size_t i = 2; i < call.args.size(); i += 2) {
    added += !call.data.SetField(call.args[1], call.args[i], call.args[i + 1]);
  }
  return added;
}

void HSet(const Call& call) { call.reply.Integer(SetFields(call)); }

void HMSet(const Call& call) {
  SetFields(call);
  call.reply.Ok();
}

void HSetNx(const Call& call) {
  const bool is_new = !Hash(call).Get(call.args[2]);
  if (is_new) call.data.SetField(call.args[1], NewField(call.args[2]), call.args[3]);
  call.reply.Integer(is_new);
}

void HGet(const Call& call) { call.reply.BulkOrNil(Hash(call).Get(call.args[2])); }
void HExists(const Call& call) { call.reply.Integer(Hash(call).Get(call.args[2]).has_value()); }
void HLen(const Call& call) { call.reply.Integer(Hash(call).size()); }

void HStrLen(const Call& call) {
  call.reply.Integer(Hash(call).Get(call.args[2]).value_or("").size());
}

void HMGet(const Call& call) {
  const Hash hash(call);
  call.reply.Array(call.args.size() - 2);
  for (const BytesView field : call.args.subspan(2)) {
    call.reply.BulkOrNil(hash.Get(field));
  }
}

void HDel(const Call& call) {
  const uint64_t size = Hash(call).size();
  uint64_t deleted = 0;
  for (size_t i = 2; i < call.args.size() && deleted < size; ++i) {
    deleted += call.data.DeleteField(call.args[1], call.args[i]);
  }
  call.reply.Integer(deleted);
}

void HIncrBy(const Call& call) {
  const int64_t increment = IntegerArg(call.args[3]);
  const std::optional<int64_t> old = ParseInteger(Hash(call).Get(call.args[2]).value_or("0"));
  if (!old) Reject("ERR hash value is not an integer");
  const int64_t sum = AddOrReject(*old, increment);
  call.data.SetField(call.args[1], NewField(call.args[2]), fmt::to_string(sum));
  call.reply.Integer(sum);
}

void HIncrByFloat(const Call& call) {
  const long double increment = FloatArg(call.args[3]);
  if (std::isinf(increment)) Reject("ERR value is NaN or Infinity");
  const std::optional<long double> old = ParseFloat(Hash(call).Get(call.args[2]).value_or("0"));
  if (!old) Reject("ERR hash value is not a float");
  const Bytes sum = AddFloats(*old, increment);
  call.data.SetField(call.args[1], NewField(call.args[2]), sum);
  call.reply.Bulk(sum);
}

void ReplyAll(const Call& call, bool fields, bool values) {
  const uint64_t size = Hash(call).size();
  fields&& values ? call.reply.Map(size) : call.reply.Array(size);
  if (size == 0) return;
  uint64_t seen = 0;
  call.data.ScanFields(call.args[1], "", [&](BytesView field, BytesView value) {
    if (fields) call.reply.Bulk(field);
    if (values) call.reply.Bulk(value);
    ++seen;
    return true;
  });
  // A wrong count would put every later reply on the connection out of step.
  if (seen != size) Fail(Fault::kCorrupt, "a hash of {} fields holds {}", size, seen);
}

void HGetAll(const Call& call) { ReplyAll(call, /*fields=*/true, /*values=*/true); }
void HKeys(const Call& call) { ReplyAll(call, /*fields=*/true, /*values=*/false); }
void HVals(const Call& call) { ReplyAll(call, /*fields=*/false, /*values=*/true); }

}  // namespace

Commands HashCommands() {
  using enum Access;
  return {
      {"hget", "key field", 3, kReadOnly, kOneKey, HGet},
      {"hmget", "key field [field ...]", -3, kReadOnly, kOneKey, HMGet},
      {"hexists", "key field", 3, kReadOnly, kOneKey, HExists},
      {"hstrlen", "key field", 3, kReadOnly, kOneKey, HStrLen},
      {"hlen", "key", 2, kReadOnly, kOneKey, HLen},
      {"hgetall", "key", 2, kReadOnly, kOneKey, HGetAll},
      {"hkeys", "key", 2, kReadOnly, kOneKey, HKeys},
      {"hvals", "key", 2, kReadOnly, kOneKey, HVals},
      {"hset", "key field value [field value ...]", -4, kReadWrite, kOneKey, HSet},
      {"hmset", "key field value [field value ...]", -4, kReadWrite, kOneKey, HMSet},
      {"hsetnx", "key field value", 4, kReadWrite, kOneKey, HSetNx},
      {"hdel", "key field [field ...]", -3, kReadWrite, kOneKey, HDel},
      {"hincrby", "key field amount", 4, kReadWrite, kOneKey, HIncrBy},
      {"hincrbyfloat", "key field amount", 4, kReadWrite, kOneKey, HIncrByFloat},
  };
}

}  // namespace harbor::resp
