#pragma once

#include "core/runtime/future.h"
#include "log/commit/waybill.h"

namespace harbor {

// The waybills of one log's owner. A peer may have a batch that has one before the owner shows it.
// So the owner must commit that very batch, and count it wherever it tells or compares its end.
class Waybills {
 public:
  // One for each peer. Only the owner's shipper decides what may ship.
  class Issuer {
   public:
    // For the batch that follows the log's end.
    virtual std::optional<Waybill> Issue(Position first, Position last) = 0;
    // A lander has confirmed the batch that was last issued for, so it has the waybill.
    virtual void NoteTaken() = 0;
    virtual void NoteDelivery(const Deliveries::One& delivery) = 0;

   protected:
    ~Issuer() = default;
  };

  void Add(Issuer& issuer) { issuers_.push_back(&issuer); }
  void Remove(Issuer& issuer) { std::erase(issuers_, &issuer); }

  std::vector<Waybill> Issue(Position first, Position last) {
    std::vector<Waybill> bills;
    for (Issuer* issuer : issuers_) {
      if (auto bill = issuer->Issue(first, last)) bills.push_back(std::move(*bill));
    }
    if (!bills.empty()) billed_ = last;
    return bills;
  }
  void NoteTaken() const { std::ranges::for_each(issuers_, &Issuer::NoteTaken); }
  void NoteDelivery(const Deliveries::One& delivery) const {
    for (Issuer* issuer : issuers_) {
      issuer->NoteDelivery(delivery);
    }
  }

  // The end of the last batch that had one.
  Position billed() const { return billed_; }

 private:
  std::vector<Issuer*> issuers_;
  Position billed_ = 0;
};

}  // namespace harbor
