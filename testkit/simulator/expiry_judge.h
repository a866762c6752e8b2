#pragma once

#include <set>

#include "log/state/transaction.h"
#include "testkit/simulator/verdict.h"

namespace harbor::simulate {

// Holds what sites say about keys against true time, by "Clocks" and "Expiry" in
// docs/guarantees.md. Keys are numbered from 0, and all dates here are true ones.
class ExpiryJudge {
 public:
  struct Key {
    WallMs asked_ms = 0;
    WallMs answered_ms = 0;
    int64_t life_ms = 0;
    int run = 0;           // Keys of one run have no stop or promotion between them.
    int64_t ahead_ms = 0;  // The primary's clocks.
    int64_t early_ms = 0;  // That is excused.
    int64_t doubted_ms = 0;
  };

  // One read of all keys.
  struct Sight {
    static constexpr WallMs kMissing = 0;
    static constexpr WallMs kRefused = -1;

    static Sight Of(Transaction& data);

    std::vector<WallMs> deadlines;  // In the log's time, as the next is.
    WallMs now_ms = 0;
    int64_t doubted_ms = 0;
    int64_t ahead_of_date_ms = 0;
  };

  struct Reader {
    std::string site;
    bool is_primary = false;
    WallMs started_ms = 0;
    WallMs asked_ms = 0;
    WallMs answered_ms = 0;
  };

  explicit ExpiryJudge(Verdict& verdict) : verdict_(verdict) {}

  size_t count() const { return keys_.size(); }
  // It first forgets the keys that a promotion has lost.
  void WriteNext(Transaction& data, int64_t life_ms);
  void Wrote(Key key) { keys_.push_back(key); }
  void NoteWrongClocks() { were_wrong_ = true; }
  // Clocks are behind, or a site boots after some have disagreed.
  void ExcuseOutages() { excuses_outages_ = true; }
  // Clocks were so far behind with no right peer to see it, and a boot may put them right.
  void ExcuseEarly(int64_t error_ms);
  void Check(const Reader& reader, const Sight& sight);

 private:
  int64_t OutagesSince(size_t key) const;
  void CheckKey(size_t number, const Reader& reader, const Sight& sight);

  Verdict& verdict_;
  std::vector<Key> keys_;
  std::set<std::pair<size_t, std::string>> expired_;  // With the site that said so.
  bool were_wrong_ = false;
  bool excuses_outages_ = false;
};

}  // namespace harbor::simulate
