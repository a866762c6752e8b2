#include "cli/admin.h"

#include "config/tls_folder.h"
#include "etcd/etcd_store.h"
#include "system/tls_network.h"

namespace harbor {
namespace {

constexpr Duration kRetryPause = 100ms;

bool MayPassWithAHandoff(Fault fault) {
  return fault == Fault::kNotOwner || fault == Fault::kUnreachable || fault == Fault::kTimeout ||
         fault == Fault::kUnavailable || fault == Fault::kFenced || fault == Fault::kUnknownOutcome;
}

}  // namespace

AsioLoop& MainLoop() {
  static AsioLoop loop;
  return loop;
}

Admin::Admin(const std::string& config_path)
    : config_(LoadConfig(config_path)),
      credentials_(AdminTlsFiles(config_)),
      network_(std::make_unique<TlsNetwork>(MainLoop(), credentials_)),
      meta_(std::make_unique<EtcdStore>(MainLoop(), credentials_, config_.EtcdAddresses())) {}

Admin::~Admin() = default;

Task<> Admin::Refresh() {
  const Instant began = Now();
  View view = co_await ReadView(*meta_);
  if (view.settings.version == 0) {
    Fail(Fault::kUnavailable,
         "etcd has no cluster '{}': start its nodes, or run 'harbor recover' if etcd lost its data",
         config_.name());
  }
  view_ = std::move(view);
  view_read_at_ = began;
}

// Many calls fail together in a handoff, and one reading of the view serves them all.
Task<> Admin::RefreshUnlessReadSince(Instant since) {
  const Mutex::Guard turn = co_await refreshing_.Lock();
  if (view_read_at_ <= since) co_await Refresh();
}

Task<Bytes> Admin::SendToOwner(LogId log, std::string_view method, Bytes body, CallOptions options,
                               Duration patience) {
  co_await RefreshUnlessReadSince(Instant::min());
  if (Raw(log) >= view_.settings.logs) {
    Fail(Fault::kInvalid, "there is no log {}: {} has logs 0 to {}", Raw(log), config_.name(),
         view_.settings.logs - 1);
  }

  std::optional<Instant> give_up_at;
  for (;;) {
    Result<Bytes> reply = Error(Fault::kUnavailable, "no node owns it");
    if (const Member* owner = view_.Find(view_.OwnerOf(log).node)) {
      reply = co_await network_->Send(owner->address, method, body, options).Outcome();
    }
    if (reply.ok()) co_return std::move(*reply);

    const Instant failed_at = Now();
    give_up_at = give_up_at.value_or(failed_at + patience);
    if (!MayPassWithAHandoff(reply.error().fault()) || failed_at >= *give_up_at) {
      Fail(reply.error().fault(), "log {}: {}", Raw(log), reply.error().what());
    }
    co_await Sleep(kRetryPause);
    // While etcd is down, the owner that we know may still answer.
    std::ignore = co_await Try(RefreshUnlessReadSince(failed_at));
  }
}

}  // namespace harbor
