#include "mirror/link/link_window.h"

#include "core/base/error.h"

namespace harbor {
namespace {

// Smaller batches would spend a thin link on their headers, and compress badly.
constexpr size_t kLeastBatchBytes = 8 * kKiB;

}  // namespace

LinkWindow::Share::Share(LinkWindow& link, size_t most_bytes)
    : link_(link), most_bytes_(most_bytes) {
  const bool is_alone = link_.most_bytes_ == 0;
  link_.most_bytes_ += most_bytes;
  if (!link_.window_) link_.window_.emplace(most_bytes);
  link_.window_->set_most_bytes(link_.most_bytes_);
  if (is_alone) link_.window_->Restart(link_.has_timed_out_);
}

LinkWindow::Share::~Share() {
  SetInFlight(0);
  link_.most_bytes_ -= most_bytes_;
  link_.window_->set_most_bytes(link_.most_bytes_);
}

size_t LinkWindow::Share::limit() const {
  const size_t window = link_.window_->bytes();
  const size_t senders = link_.senders_ + (in_flight_ == 0 ? 1 : 0);
  const size_t left = window - std::min(window, link_.in_flight_ - in_flight_);
  return std::min(most_bytes_, std::max(left, window / senders));
}

size_t LinkWindow::Share::batch_bytes() const {
  const size_t least = std::min({kLeastBatchBytes, link_.window_->bytes() / 2, most_bytes_ / 2});
  return std::max(limit() / 2, least) + 1;
}

void LinkWindow::Share::NoteSent(size_t bytes) { SetInFlight(in_flight_ + bytes); }

void LinkWindow::Share::NoteReceipt(const Receipt& receipt) {
  HARBOR_CHECK(receipt.bytes <= in_flight_);
  SetInFlight(in_flight_ - receipt.bytes);
  link_.has_timed_out_ = false;
  link_.appended_bytes_ += receipt.appended_bytes;
  link_.window_->NoteLoad({link_.appended_bytes_, receipt.whole_trip, receipt.lag});
  link_.window_->OnReceipt(receipt.bytes, receipt.on_link);
}

void LinkWindow::Share::SetInFlight(size_t bytes) {
  link_.senders_ = link_.senders_ + (bytes > 0 ? 1 : 0) - (in_flight_ > 0 ? 1 : 0);
  link_.in_flight_ = link_.in_flight_ + bytes - in_flight_;
  in_flight_ = bytes;
}

}  // namespace harbor
