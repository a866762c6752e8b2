#include "front/resp/session/key_page.h"

#include "front/resp/protocol/arguments.h"
#include "front/resp/session/confirmation.h"

namespace harbor::resp {
namespace {

using Type = Transaction::Type;

// Strings and collections go forward together: one after the other would
// miss a key that changes type in between.
class PageJob final : public Job {
 public:
  PageJob(ScanOptions options, Bytes from) : options_(std::move(options)), from_(std::move(from)) {}

  bool brief() const override { return true; }
  void Run(Transaction& transaction) override {
    keys.clear();
    next.reset();
    for (const Type type : {Type::kString, Type::kHash}) {
      if (options_.type && (options_.type == "string") != (type == Type::kString)) continue;
      PageMeter meter(options_.count);
      const auto visit = [&](BytesView key, Type found) {
        if ((next && key >= *next) || !meter.Admit(key.size())) return false;
        if (options_.type && options_.type != TypeName(found)) return true;
        if (GlobMatches(options_.pattern, key)) keys.emplace_back(key);
        return true;
      };
      const std::optional<Bytes> rest = transaction.ScanKeys(type, from_, visit);
      if (rest && (!next || *rest < *next)) next = rest;
    }
    if (next) std::erase_if(keys, [&](const Bytes& key) { return key >= *next; });
  }

  std::vector<Bytes> keys;
  std::optional<Bytes> next;

 private:
  const ScanOptions options_;
  const Bytes from_;
};

}  // namespace

Task<> ReadKeyPage(std::shared_ptr<ServedLog> log, ScanOptions options, Bytes from, KeyPage& page) {
  const auto job = std::make_shared<PageJob>(std::move(options), std::move(from));
  co_await log->Read(job).Get();
  page = {std::move(job->keys), std::move(job->next)};
}

Task<KeyPage> AnswerKeyPage(Node& node, GetKeyPage request) {
  const bool exists = Raw(request.log) < node.view().log_count();
  const auto log = exists ? node.RouteOf(request.log, request.follows).here : nullptr;
  if (!log) Fail(Fault::kNotOwner, "this node does not serve log {}", Raw(request.log));
  KeyPage page;
  const auto read = [&] { return ReadKeyPage(log, request.options, request.from, page); };
  if (!request.confirms) {
    co_await read();
    co_return page;
  }
  try {
    const Shown shown = co_await Shown::By(read, log, node.options.confirm_timeout,
                                           request.may_be_alone.value_or(false));
    const std::string error = co_await shown.AwaitError();
    if (error.empty()) co_return page;
    ++node.counters.unconfirmed;
    co_return KeyPage{.error = error};
  } catch (const Rejection& rejection) {
    co_return KeyPage{.error = rejection.what()};
  }
}

}  // namespace harbor::resp
