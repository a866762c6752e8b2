#include "log/owner/log_store.h"

namespace harbor {

LogStore::LogStore(LogContext& own_context, TakenOver& taken, Repairer& repairer,
                   std::function<Position()> last_change)
    : context(own_context),
      directory(std::move(taken.directory)),
      writer(std::move(taken.writer)),
      catalog(context, *directory, *writer),
      repair(repairer.Adopt(catalog)),
      proof(context, *writer),
      upkeep_(context.CloseOnError()) {
  context.repair = repair.get();
  // The sweep would take minutes to find them all, and starts afresh with each owner.
  context.Release(std::move(taken.inherited));
  context.Release(std::exchange(context.released_early, {}));
  upkeep_.Spawn(context.writable ? KeepMark(std::move(last_change)) : CloseOnceWritable());
}

LogStore::~LogStore() { context.repair = nullptr; }

Task<> LogStore::KeepMark(std::function<Position()> last_change) {
  for (Position marked = 0;;) {
    co_await Sleep(MarkInterval(state().settings));
    if (std::exchange(marked, last_change()) != last_change()) co_await directory->RecordMark();
  }
}

Task<> LogStore::CloseOnceWritable() {
  while (!context.FullWidth()) {
    co_await Sleep(500ms);
  }
  Fail(Fault::kNotOwner, "enough nodes are back to write again");
}

}  // namespace harbor
