#include "core/system/direct_file.h"

#include "core/system/asio_loop.h"
// After asio_loop.h, which mends Asio's includes.
#include <fcntl.h>
#include <liburing.h>
#include <sys/file.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <cstring>

namespace harbor {
namespace {

struct alignas(SyncedFile::kPageBytes) Page {
  std::array<char, SyncedFile::kPageBytes> bytes;
};

class DirectFile final : public SyncedFile, public std::enable_shared_from_this<DirectFile> {
 public:
  DirectFile(int descriptor, std::filesystem::path path, std::shared_ptr<SyncedFile> fallback)
      : descriptor_(descriptor),
        path_(std::move(path)),
        fallback_(std::move(fallback)),
        has_ring_(io_uring_queue_init(1, &ring_, 0) == 0),
        usable_(has_ring_) {}
  DirectFile(const DirectFile&) = delete;

  ~DirectFile() override {
    // The system is still reading `pages_`.
    io_uring_cqe* ended = nullptr;
    while (in_flight_ && io_uring_wait_cqe(&ring_, &ended) == -EINTR) {
    }
    if (watch_) watch_->release();
    if (has_ring_) io_uring_queue_exit(&ring_);
    close(descriptor_);
  }

  Task<Done> Write(uint64_t offset, BytesView bytes) override {
    HARBOR_CHECK(!in_flight_ && offset % kPageBytes == 0);
    auto* loop = dynamic_cast<AsioLoop*>(Loop::current);
    if (!usable_ || loop == nullptr || !Submit(offset, bytes)) {
      return fallback_->Write(offset, bytes);
    }
    if (!watch_) watch_.emplace(loop->context(), ring_.ring_fd);
    const Future<int> result;
    AwaitEnd(result);
    return Finish(shared_from_this(), result, offset, Padded(bytes.size()));
  }

 private:
  char* data() { return reinterpret_cast<char*>(pages_.data()); }

  bool Submit(uint64_t offset, BytesView bytes) {
    const size_t size = Padded(bytes.size());
    if (pages_.size() * kPageBytes < size) pages_ = std::vector<Page>(size / kPageBytes);
    std::memset(data() + bytes.copy(data(), bytes.size()), 0, size - bytes.size());
    io_uring_sqe* const write = io_uring_get_sqe(&ring_);
    io_uring_prep_write(write, descriptor_, data(), size, offset);
    // Otherwise this thread begins it, and ext4 may wait for a stalled disk just to note the time.
    io_uring_sqe_set_flags(write, IOSQE_ASYNC);
    usable_ = in_flight_ = io_uring_submit(&ring_) == 1;
    return in_flight_;
  }

  void AwaitEnd(const Future<int>& result) {
    watch_->async_wait(Watch::wait_read, [this, self = shared_from_this(), result](auto) {
      io_uring_cqe* ended = nullptr;
      if (io_uring_peek_cqe(&ring_, &ended) != 0) return AwaitEnd(result);
      result.Set(int{ended->res});
      io_uring_cqe_seen(&ring_, ended);
      in_flight_ = false;
    });
  }

  // Writing all the pages again is safe after any failure, and the plain way names its cause.
  static Task<Done> Finish(std::shared_ptr<DirectFile> self, Future<int> result, uint64_t offset,
                           size_t size) {
    const int written = co_await result.Get();
    if (std::cmp_equal(written, size)) co_return Done{};
    if (written == -EIO) Fail(Fault::kIo, "cannot write {}: an I/O error", self->path_.string());
    self->usable_ = false;
    co_return co_await self->fallback_->Write(offset, BytesView(self->data(), size));
  }

  using Watch = boost::asio::posix::stream_descriptor;

  const int descriptor_;
  const std::filesystem::path path_;
  const std::shared_ptr<SyncedFile> fallback_;
  io_uring ring_{};
  const bool has_ring_;
  bool usable_;
  bool in_flight_ = false;
  std::vector<Page> pages_;
  std::optional<Watch> watch_;
};

}  // namespace

std::shared_ptr<SyncedFile> OpenDirect(const std::filesystem::path& path,
                                       std::shared_ptr<SyncedFile> fallback) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_DIRECT | O_DSYNC | O_CLOEXEC);
  if (descriptor < 0) return fallback;
  // A write in flight outlives a killed process, but it keeps the open file, and so this lock.
  while (flock(descriptor, LOCK_EX) != 0) {
    if (errno == EINTR) continue;
    close(descriptor);
    return fallback;
  }
  // A direct write over cached pages would need a thread after all.
  posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  return std::make_shared<DirectFile>(descriptor, path, std::move(fallback));
}

}  // namespace harbor
