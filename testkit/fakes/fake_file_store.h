#pragma once

#include <map>

#include "core/runtime/signal.h"
#include "log/state/engine.h"
#include "storage/stream/table_extent.h"

namespace harbor {

// A FileStore in memory, for tests and measurements. Every call takes a turn of the loop.
class FakeFileStore final : public FileStore {
 public:
  using Parts = std::vector<std::shared_ptr<const Bytes>>;
  using Files = std::map<std::string, Parts>;

  enum class Mishap { kFailBefore, kFailAfter, kWait };

  Files files;
  Duration delay{};
  bool is_writable = true;
  bool is_full = false;
  uint64_t patch_bytes = UINT64_MAX;
  bool reads_fail = false;
  bool compactions_wait = false;
  uint64_t compactions_fit_below = UINT64_MAX;  // Of the files, with the table being written.
  size_t lost_range_bytes = 0;              // If set, every table is lost, in ranges of this size.
  uint64_t failing_read = 0;                // A read's number, counted from 1.
  std::optional<uint64_t> reads_wait_from;  // A read's number, counted from 1.
  // Strikes the change with this number, counted from 1. kWait also holds up all later ones.
  uint64_t mishap_at = 0;
  Mishap mishap = Mishap::kFailBefore;
  Signal released;  // Notify it after ending a wait.
  std::function<void()> after_change = [] {};

  uint64_t changes = 0;
  uint64_t refusals = 0;
  uint64_t reads = 0;
  uint64_t client_reads = 0;
  size_t waiting = 0;
  size_t open_writers = 0;
  std::map<Priority, uint64_t> bytes_read;
  std::map<Priority, uint64_t> bytes_written;

  uint64_t StoredBytes() const {
    uint64_t total = 0;
    for (const auto& [name, parts] : files) {
      total += *SizeOf(name);
    }
    return total;
  }

  LogId log() const override { return {}; }
  bool writable() const override { return is_writable; }
  bool IsFull() const override { return is_full; }
  uint64_t PatchBytes() const override { return patch_bytes; }

  std::vector<std::string> List() const override {
    std::vector<std::string> names;
    for (const auto& [name, parts] : files) {
      names.push_back(name);
    }
    return names;
  }

  std::optional<uint64_t> SizeOf(const std::string& name) const override {
    if (!files.contains(name)) return std::nullopt;
    uint64_t size = 0;
    for (const auto& part : files.at(name)) {
      size += part->size();
    }
    return size;
  }

  Task<Bytes> Read(std::string name, uint64_t offset, size_t size, Priority priority) override {
    const uint64_t number = ++reads;
    client_reads += priority == Priority::kRead;
    co_await WaitWhile([&] { return reads_wait_from && number >= *reads_wait_from; });
    if (reads_fail || number == failing_read) Fail(Fault::kUnavailable, "too few nodes");
    if (!files.contains(name)) Fail(Fault::kNotFound, "no file {}", name);
    Bytes bytes;
    for (const auto& part : files.at(name)) {
      if (offset < part->size()) bytes.append(*part, offset, size - bytes.size());
      offset -= std::min(offset, part->size());
    }
    bytes_read[priority] += bytes.size();
    co_return bytes;
  }

  std::optional<FileRange> LostRangeAt(const std::string& name, uint64_t offset) const override {
    if (lost_range_bytes == 0 || !files.contains(name)) return std::nullopt;
    offset -= offset % lost_range_bytes;
    return FileRange{name, offset, std::min(lost_range_bytes, *SizeOf(name) - offset)};
  }

  Task<> WriteSmall(std::string name, Bytes bytes, bool append) override {
    co_await Change([&] {
      if (!append) files[name].clear();
      files[name].push_back(std::make_shared<Bytes>(std::move(bytes)));
    });
  }

  std::unique_ptr<TableWriter> NewTable() override { return std::make_unique<Writer>(*this); }

  Task<> Rename(std::string from, std::string to) override {
    co_await Change([&] {
      files[to] = files.at(from);
      files.erase(from);
    });
  }

  Task<> Remove(std::string name) override {
    co_await Change([&] { HARBOR_CHECK(files.erase(name) == 1); });
  }

 private:
  class Writer final : public TableWriter {
   public:
    explicit Writer(FakeFileStore& store) : store_(store) { ++store_.open_writers; }
    ~Writer() override { --store_.open_writers; }

    Task<> Add(Bytes part, Priority priority) override {
      HARBOR_CHECK(!part.empty() && part.size() <= kMaxTableExtentBytes);
      if (priority == Priority::kCompaction) {
        co_await store_.WaitWhile([&] { return store_.compactions_wait; });
        bytes_ += part.size();
        if (store_.compactions_fit_below != UINT64_MAX &&
            store_.StoredBytes() + bytes_ > store_.compactions_fit_below) {
          ++store_.refusals;
          Fail(Fault::kNoSpace, "full");
        }
      }
      store_.bytes_written[priority] += part.size();
      co_await store_.Change([&] { parts_.push_back(std::make_shared<Bytes>(part)); });
    }
    Task<> Finish(std::string name) override {
      co_await store_.Change([&] { HARBOR_CHECK(store_.files.emplace(name, parts_).second); });
    }

   private:
    FakeFileStore& store_;
    Parts parts_;
    uint64_t bytes_ = 0;
  };

  Task<> WaitWhile(std::function<bool()> held) {
    ++waiting;
    const std::shared_ptr<void> counted(nullptr, [this](void*) { --waiting; });
    co_await Sleep(delay);
    while (held()) {
      co_await released.Wait();
    }
  }

  Task<> Change(std::function<void()> change) {
    HARBOR_CHECK(is_writable);
    const uint64_t number = ++changes;
    co_await WaitWhile([&] { return mishap == Mishap::kWait && number >= mishap_at; });
    if (number != mishap_at || mishap != Mishap::kFailBefore) {
      change();
      after_change();
    }
    if (number == mishap_at && mishap != Mishap::kWait) Fail(Fault::kFenced, "fenced");
  }
};

}  // namespace harbor
