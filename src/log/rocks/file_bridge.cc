#include "log/rocks/file_bridge.h"

#include <algorithm>

#include "core/runtime/promise.h"
#include "log/state/erasure.h"

namespace harbor {
namespace {

template <class T>
Task<> ReadInto(T& out, Task<T> read) {
  out = co_await read;
}

Task<> ChangeNothing() { co_return; }

// Copies of an exception share their text, by a count that ThreadSanitizer cannot see.
Error Unshared(const Error& error) { return {error.fault(), error.what()}; }

}  // namespace

struct FileBridge::Call {
  Kind kind;
  std::function<Task<>(Call&)> start;
  Bytes bytes_read;
  FileBlocks blocks_read;
  KeyId key_read{};
  std::optional<Result<>> result;
  std::condition_variable finished;
};

void FileBridge::Close() {
  Break(Error(Fault::kUnavailable, "the log's state is closed"));
  scope_.Cancel();
  writers_.clear();
}

void FileBridge::Break(const Error& error) {
  const std::lock_guard lock(mutex_);
  if (failure_) return;
  failure_ = Unshared(error);
  for (const auto& call : std::exchange(calls_, {})) {
    call->result = Unshared(error);
    call->finished.notify_one();
  }
  broken_.notify_all();
}

void FileBridge::Check() const {
  const std::lock_guard lock(mutex_);
  if (failure_) throw Unshared(*failure_);
}

void FileBridge::Pause(Duration time) {
  std::unique_lock lock(mutex_);
  if (broken_.wait_for(lock, time, [this] { return failure_.has_value(); }))
    throw Unshared(*failure_);
}

std::shared_ptr<FileBridge::Call> FileBridge::Begin(Kind kind, std::function<Task<>(Call&)> start) {
  auto call = std::make_shared<Call>();
  call->kind = kind;
  call->start = std::move(start);
  // Holding the lock keeps Close from returning, and so keeps the loop alive.
  const std::lock_guard lock(mutex_);
  if (failure_) {
    call->result = Unshared(*failure_);
    return call;
  }
  calls_.push_back(call);
  loop_.PostFromThread(
      [self = shared_from_this(), call] { self->scope_.Spawn(self->Perform(call)); });
  return call;
}

void FileBridge::Await(Call& call) {
  std::unique_lock lock(mutex_);
  call.finished.wait(lock, [&] { return call.result.has_value(); });
  if (!call.result->ok()) throw Unshared(call.result->error());
}

Task<> FileBridge::Perform(std::shared_ptr<Call> call) {
  Mutex::Guard turn;
  try {
    Check();
    if (call->kind == Kind::kChange) {
      turn = co_await change_turn_.Lock();
      Check();
    }
    co_await call->start(*call);
    Finish(*call, Done{});
  } catch (const Error& error) {
    const bool changed_nothing = call->kind == Kind::kRead ||
                                 (call->kind == Kind::kAddPart && error.fault() == Fault::kNoSpace);
    if (!changed_nothing) Break(error);
    Finish(*call, Unshared(error));
  }
}

void FileBridge::Finish(Call& call, Result<> result) {
  {
    const std::lock_guard lock(mutex_);
    if (call.result) return;
    call.result = std::move(result);
    std::erase_if(calls_, [&](const auto& listed) { return listed.get() == &call; });
  }
  call.finished.notify_one();
}

Bytes FileBridge::Read(const FileRange& range, Priority priority) {
  const bool for_client = priority == Priority::kRead;
  const auto loan = Borrow(*large_reads_, for_client ? range.size : 0);
  const auto call = Begin(Kind::kRead, [=, this](Call& self) {
    if (for_client && on_client_read) on_client_read(range);
    return ReadInto(self.bytes_read, files_.Read(range.name, range.offset, range.size, priority));
  });
  Await(*call);
  if (call->bytes_read.size() != range.size) {
    Fail(Fault::kUnavailable, "reading {} bytes of {} gave {}", range.size, range.name,
         call->bytes_read.size());
  }
  return std::move(call->bytes_read);
}

Task<FileBlocks> FileBridge::ReadAll(std::vector<FileRange> ranges) {
  Check();
  if (on_client_read) std::ranges::for_each(ranges, std::ref(on_client_read));
  std::vector<Bytes> read = co_await files_.ReadMany(ranges);
  FileBlocks blocks;
  for (size_t i = 0; i < ranges.size(); ++i) {
    if (read[i].size() == ranges[i].size) blocks.emplace(std::move(ranges[i]), std::move(read[i]));
  }
  co_return blocks;
}

// The read belongs to the bridge's scope, so that Close ends it.
Task<FileBlocks> FileBridge::ReadOnLoop(std::vector<FileRange> ranges) {
  Result<FileBlocks> read = co_await Start(scope_, ReadAll(std::move(ranges))).Outcome();
  co_return read.ok() ? std::move(*read) : FileBlocks();
}

FileBlocks FileBridge::ReadTogether(std::vector<FileRange> ranges) {
  const auto call = Begin(Kind::kRead, [this, ranges = std::move(ranges)](Call& self) mutable {
    return ReadInto(self.blocks_read, ReadAll(std::move(ranges)));
  });
  try {
    Await(*call);
  } catch (const Error&) {
    return {};
  }
  return std::move(call->blocks_read);
}

KeyId FileBridge::KeyOf(const std::string& name) {
  const auto call = Begin(Kind::kRead, [=, this](Call& self) {
    if (const auto* keys = dynamic_cast<const HasFileKeys*>(&files_))
      self.key_read = keys->KeyOf(name);
    return ChangeNothing();
  });
  Await(*call);
  return call->key_read;
}

void FileBridge::WriteSmall(const std::string& name, Bytes bytes, bool append) {
  Await(*Begin(Kind::kChange, [=, this, bytes = std::move(bytes)](Call&) mutable {
    return files_.WriteSmall(name, std::move(bytes), append);
  }));
}

void FileBridge::Rename(const std::string& from, const std::string& to) {
  Await(*Begin(Kind::kChange, [=, this](Call&) { return files_.Rename(from, to); }));
}

void FileBridge::Remove(const std::string& name) {
  Begin(Kind::kChange, [=, this](Call&) { return files_.Remove(name); });
}

void FileBridge::AwaitRemovals() {
  Await(*Begin(Kind::kChange, [](Call&) { return ChangeNothing(); }));
}

FileBridge::TableId FileBridge::NewTable() {
  const std::lock_guard lock(mutex_);
  return TableId{++tables_made_};
}

FileStore::TableWriter& FileBridge::Writer(TableId table) {
  auto& writer = writers_[table];
  if (!writer) writer = files_.NewTable();
  return *writer;
}

void FileBridge::AddToTable(TableId table, Bytes part, Priority priority) {
  Await(*Begin(Kind::kAddPart, [=, this, part = std::move(part)](Call&) mutable {
    return Writer(table).Add(std::move(part), priority);
  }));
}

Task<> FileBridge::FinishWriter(TableId table, std::string name) {
  co_await Writer(table).Finish(std::move(name));
  writers_.erase(table);
}

void FileBridge::FinishTable(TableId table, const std::string& name) {
  Await(*Begin(Kind::kChange, [=, this](Call&) { return FinishWriter(table, name); }));
}

void FileBridge::DropTable(TableId table) {
  // After a failure the writer may still be in a call, so it is left for Close.
  const std::lock_guard lock(mutex_);
  if (failure_) return;
  loop_.PostFromThread([self = shared_from_this(), table] { self->writers_.erase(table); });
}

}  // namespace harbor
