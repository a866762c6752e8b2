// DUMP and RESTORE.

#include "front/rdb/dump.h"
#include "front/resp/jobs/values.h"

namespace harbor::resp {
namespace {

void Dump(const Call& call) {
  const std::optional<Bytes> dump =
      rdb::Dump(call.data, call.args[1], [&](size_t bytes) { call.reply.Reserve(bytes); });
  dump ? call.reply.Bulk(*dump) : call.reply.Nil();
}

struct RestoreOptions {
  bool replaces = false;
  TimeUnit unit = kInMilliseconds;
};

// Harbor evicts no key, so it only checks IDLETIME and FREQ.
RestoreOptions ParseOptions(Args words) {
  RestoreOptions options;
  bool has_idle_time = false;
  bool has_frequency = false;
  for (size_t i = 0; i < words.size(); ++i) {
    const bool has_value = i + 1 < words.size();
    if (Is(words[i], "replace")) {
      options.replaces = true;
    } else if (Is(words[i], "absttl")) {
      options.unit = kAtMillisecond;
    } else if (Is(words[i], "idletime") && has_value && !has_frequency) {
      if (IntegerArg(words[++i]) < 0) Reject("ERR Invalid IDLETIME value, must be >= 0");
      has_idle_time = true;
    } else if (Is(words[i], "freq") && has_value && !has_idle_time) {
      if (!std::in_range<uint8_t>(IntegerArg(words[++i])))
        Reject("ERR Invalid FREQ value, must be >= 0 and <= 255");
      has_frequency = true;
    } else {
      RejectSyntax();
    }
  }
  return options;
}

KeyPart ParseDump(BytesView key, BytesView dump) try {
  const std::optional<BytesView> body = rdb::BodyOf(dump);
  if (!body) Reject("ERR DUMP payload version or checksum are wrong");
  return rdb::ParseBody(key, *body);
} catch (const Error& error) {
  if (error.fault() != Fault::kCorrupt) throw;
  Reject("ERR Bad data format: {}", error.what());
}

void Restore(const Call& call) {
  const BytesView key = call.args[1];
  const RestoreOptions options = ParseOptions(call.args.subspan(4));
  if (!options.replaces && call.data.Get(key).type != KeyType::kNone) {
    Reject("BUSYKEY Target key name already exists.");
  }
  const int64_t expiry = IntegerArg(call.args[2]);
  if (expiry < 0) Reject("ERR Invalid TTL value, must be >= 0");
  const KeyPart part = ParseDump(key, call.args[3]);
  const Deadline deadline = expiry == 0 ? Deadline() : DeadlineOf(call, expiry, options.unit);
  if (HasPassed(call, deadline)) {
    call.Delete(key);
  } else {
    StorePart(call.data, part);
    if (!deadline.never()) call.data.SetExpiry(key, deadline);
  }
  call.reply.Ok();
}

}  // namespace

Commands DumpCommands() {
  constexpr std::string_view kUsage =
      "key ttl dump [REPLACE] [ABSTTL] [IDLETIME seconds|FREQ frequency]";
  return {
      {"dump", "key", 2, Access::kReadOnly, kOneKey, Dump},
      {"restore", kUsage, -4, Access::kReadWrite, kOneKey, Restore},
  };
}

}  // namespace harbor::resp
