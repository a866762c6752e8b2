#include "node/requests/rewriting.h"

#include "node/messages/keyring_messages.h"

namespace harbor {
namespace {

// The spare goes first, or the writer would move into it.
Task<Empty> MoveToNewExtents(LogStore& log) {
  log.context.RequireWritable();
  std::set<CopyId> old = {log.writer->open().id, log.state().open.value().id};
  if (const std::optional<Extent>& spare = log.state().spare) {
    old.insert(spare->id);
    log.writer->Abandon(spare->id);
  }
  log.writer->Abandon(log.writer->open().id);
  for (const Extent& extent : log.directory->extents()) {
    old.insert(extent.id);
  }
  log.directory->Abandon();
  const auto is_old = [&old](const Extent& extent) { return old.contains(extent.id); };
  while (is_old(log.state().open.value()) ||
         std::ranges::any_of(log.directory->extents(), is_old)) {
    if (log.context.LacksNodes())
      Fail(Fault::kUnavailable, "too few nodes are up to write a stripe");
    co_await log.directory->changed().WaitFor(1s);
  }
  co_return {};
}

Task<Empty> Rewrite(OpenLog& log) {
  if (!log.whole()) Fail(Fault::kRefused, "log {} is being seeded", Raw(log.id()));
  co_await MoveToNewExtents(log);
  co_await log.landed.CatchUp();
  co_await log.applier.Purge();
  co_return {};
}

Task<Empty> OnRewrite(LogHost& host, RewriteLog request) {
  co_await host.WaitIfOpening(request.log);
  if (IsLandingStream(request.log)) {
    Lander& lander = host.GetLander(request.log);
    co_return co_await Start(lander.scope, MoveToNewExtents(lander)).Get();
  }
  OpenLog& log = host.Get(request.log).open_log;
  co_return co_await Start(log.scope, Rewrite(log)).Get();
}

}  // namespace

void ServeRewriting(RpcServer& server, LogHost& host) {
  server.Handle<RewriteLog>([&host](RewriteLog request) { return OnRewrite(host, request); });
}

}  // namespace harbor
