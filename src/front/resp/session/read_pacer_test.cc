#include "front/resp/session/read_pacer.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <random>

namespace harbor::resp {
namespace {

constexpr Duration kProof = 400us;
constexpr Duration kCommit = 3ms;

// Clients of one node, each read on a connection of its own.
class Readers {
 public:
  struct Tally {
    size_t reads = 0;
    size_t gathered = 0;

    double gathered_share() const { return double(gathered) / reads; }
  };

  // Each sends its next read once it has the last reply.
  void AddWaiting(int clients) {
    for (int i = 0; i < clients; ++i) {
      events_.emplace(now_ + i * 30us, [this] { Read(/*awaits=*/true); });
    }
  }

  // Reads that come at random, whatever became of the others.
  void AddIndependent(double rate, Duration length) {
    std::exponential_distribution gap(rate / 1e6);
    for (Instant at = now_; at < now_ + length; at += Duration(int64_t(gap(random_)))) {
      events_.emplace(at, [this] { Read(/*awaits=*/false); });
    }
  }

  Tally RunFor(Duration time) {
    const Instant end = now_ + time;
    while (!events_.empty() && events_.begin()->first < end) {
      const auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    now_ = end;
    return std::exchange(tally_, {});
  }

 private:
  void Read(bool awaits) {
    const bool gathers = pacer_.Gathers(now_);
    ++tally_.reads;
    tally_.gathered += gathers;
    const Duration to_tick = ReadPacer::kPeriod - now_.time_since_epoch() % ReadPacer::kPeriod;
    events_.emplace(now_ + (gathers ? to_tick + kCommit : kProof), [this, awaits, came = now_] {
      pacer_.NoteAnswered(1, came, now_);
      if (awaits) events_.emplace(now_ + 100us, [this] { Read(/*awaits=*/true); });
    });
  }

  ReadPacer pacer_;
  Instant now_{1h};
  std::multimap<Instant, std::function<void()>> events_;
  std::mt19937 random_{1};
  Tally tally_;
};

TEST(ReadPacer, NeverHoldsALoneClient) {
  Readers readers;
  readers.AddWaiting(1);
  EXPECT_EQ(readers.RunFor(20s).gathered, 0);
}

TEST(ReadPacer, GathersReadsThatComeAllTheSame) {
  for (const double rate : {500, 5000, 50'000}) {
    Readers readers;
    readers.AddIndependent(rate, 10s);
    EXPECT_GT(readers.RunFor(10s).gathered_share(), 0.9) << rate;
  }
}

TEST(ReadPacer, LeavesSparseReadsAlone) {
  Readers readers;
  readers.AddIndependent(50, 20s);
  EXPECT_EQ(readers.RunFor(20s).gathered, 0);
}

TEST(ReadPacer, CostsClientsThatAwaitTheirRepliesLittle) {
  for (const int clients : {2, 10, 50}) {
    Readers readers;
    readers.AddWaiting(clients);
    const Readers::Tally tally = readers.RunFor(20s);
    EXPECT_GT(tally.reads, 0.97 * clients * (20s / (kProof + 100us))) << clients;
    EXPECT_LT(tally.gathered_share(), 0.005) << clients;
  }
}

TEST(ReadPacer, FindsAWaitingClientThatComesLater) {
  Readers readers;
  readers.AddIndependent(500, 20s);
  readers.RunFor(5s);
  readers.AddWaiting(1);
  readers.RunFor(3s);
  EXPECT_LT(readers.RunFor(10s).gathered_share(), 0.02);
}

TEST(ReadPacer, HoldsNoClientAfterALull) {
  Readers readers;
  readers.AddIndependent(5000, 1s);
  EXPECT_GT(readers.RunFor(1200ms).gathered, 0);
  readers.AddWaiting(1);
  EXPECT_EQ(readers.RunFor(1s).gathered, 0);
}

}  // namespace
}  // namespace harbor::resp
