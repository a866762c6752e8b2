#include "partition/log_store.h"

namespace harbor {

LogStore::LogStore(Tenure& own_tenure, TakenOver& taken, Repairer& repairer,
                   std::function<Position()> last_change)
    : tenure(own_tenure),
      directory(std::move(taken.directory)),
      writer(std::move(taken.writer)),
      catalog(tenure, *directory, *writer),
      repair(repairer.Adopt(catalog)),
      proof(tenure, *writer),
      upkeep_(tenure.CloseOnError()) {
  tenure.repair = repair.get();
  upkeep_.Spawn(tenure.writable ? KeepMark(std::move(last_change)) : CloseOnceWritable());
}

LogStore::~LogStore() { tenure.repair = nullptr; }

Task<> LogStore::KeepMark(std::function<Position()> last_change) {
  for (Position marked = 0;;) {
    co_await Sleep(MarkInterval(state().settings));
    if (std::exchange(marked, last_change()) != last_change()) co_await directory->RecordMark();
  }
}

Task<> LogStore::CloseOnceWritable() {
  while (!tenure.FullWidth()) {
    co_await Sleep(500ms);
  }
  Fail(Fault::kNotOwner, "enough nodes are back to write again");
}

}  // namespace harbor
