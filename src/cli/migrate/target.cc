#include "cli/migrate/target.h"

#include <future>

namespace harbor::migrate {
namespace {

template <class T>
Task<> Fulfil(Task<T> task, std::promise<Result<T>> promise) {
  promise.set_value(co_await Try(std::move(task)));
}

}  // namespace

template <class T>
T Target::Await(const std::function<Task<T>()>& start) {
  std::promise<Result<T>> promise;
  std::future<Result<T>> outcome = promise.get_future();
  loop_.PostFromThread([&] { scope_.Spawn(Fulfil(start(), std::move(promise))); });
  return std::move(*outcome.get());
}

std::vector<KeyOutcome> Target::Write(std::vector<KeyWrite> writes) {
  return Await<std::vector<KeyOutcome>>([&] { return WriteKeys(site_, std::move(writes)); });
}

KeyDigests Target::Digest(std::vector<Bytes> keys) {
  return Await<KeyDigests>([&] { return DigestKeys(site_, std::move(keys)); });
}

KeyNames Target::List(const ListKeyNames& request) {
  return Await<KeyNames>([&] { return site_.CallOwner(request); });
}

WallMs Target::Date() {
  return Await<KeyDigests>([&] { return site_.CallOwner(ReadKeyDigests{}); }).date_ms;
}

}  // namespace harbor::migrate
