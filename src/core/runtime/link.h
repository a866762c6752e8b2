#pragma once

namespace harbor {

// A place in a circular list that allocates nothing. Items derive from it, and a bare one heads the
// list. Either leaves the list when destroyed, so they may go in any order.
class Link {
 public:
  Link() = default;
  Link(Link&& other) noexcept { *this = static_cast<Link&&>(other); }
  Link& operator=(Link&& other) noexcept {
    other.PutBefore(*this);
    other.Leave();
    return *this;
  }
  ~Link() { Leave(); }

  bool alone() const { return next_ == this; }
  Link* next() const { return next_; }
  Link* previous() const { return previous_; }

  // Takes `item` from any other list. Before a head is the end of its list.
  void PutBefore(Link& item) {
    item.Leave();
    item.previous_ = previous_;
    item.next_ = this;
    previous_ = previous_->next_ = &item;
  }

  void Leave() {
    previous_->next_ = next_;
    next_->previous_ = previous_;
    previous_ = next_ = this;
  }

 private:
  Link* previous_ = this;
  Link* next_ = this;
};

}  // namespace harbor
