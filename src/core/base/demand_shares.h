#pragma once

#include <cstddef>
#include <list>

namespace harbor {

// Divides a budget among users by what each has lately asked of it. The fractions always add up to
// one. Equal demands get equal ones, and a user with none keeps a fifth of that.
class DemandShares {
 public:
  // It must not outlive its DemandShares.
  class User {
   public:
    explicit User(DemandShares& shares)
        : shares_(shares), demand_(shares.demands_.insert(shares.demands_.end(), 0)) {}
    User(const User&) = delete;
    ~User();

    // Demand fades once all users together have added about `budget` since.
    void Add(size_t demand, size_t budget);
    size_t ShareOf(size_t budget) const;

   private:
    DemandShares& shares_;
    const std::list<double>::iterator demand_;
  };

 private:
  std::list<double> demands_;  // In budgets.
  double sum_ = 0;
};

}  // namespace harbor
