#pragma once

#include <set>

#include "log/state/transaction.h"
#include "testkit/simulator/verdict.h"

namespace harbor::simulate {

// Holds what sites say about keys against true time, by "A key has one deadline" in
// docs/concepts/guarantees.md. Keys are numbered from 0, and all dates here are true ones. Nothing
// excuses an early expiry.
class ExpiryJudge {
 public:
  struct Key {
    WallMs asked_ms = 0;
    WallMs answered_ms = 0;
    int64_t life_ms = 0;
    int run = 0;  // Keys of one run have no stop or promotion between them.
  };

  // What a read says of one key.
  struct Seen {
    LogTime::Fate fate{};
    // Of a key that lives: what is left of its life at most, what TTL says, and its deadline's
    // date.
    int64_t most_left_ms = 0;
    int64_t left_ms = 0;
    WallMs date_ms = 0;
    int64_t served_ms = 0;  // How much longer it gives the value.
  };
  // One read of all keys.
  using Sight = std::vector<Seen>;

  static Seen Look(Transaction& data, BytesView key);
  static Sight LookAtAll(Transaction& data);

  struct Reader {
    std::string site;
    bool is_primary = false;
    WallMs serves_since_ms = 0;  // Its last start or promotion.
    WallMs asked_ms = 0;
    WallMs answered_ms = 0;
    bool has_witness = false;  // A peer that has never lost power has had time to answer.
  };

  explicit ExpiryJudge(Verdict& verdict) : verdict_(verdict) {}

  size_t count() const { return keys_.size(); }
  // It first forgets the keys that a promotion has lost.
  void WriteNext(Transaction& data, int64_t life_ms);
  void Wrote(Key key) { keys_.push_back(key); }
  void NotePowerLoss() { had_power_loss_ = true; }
  void NoteWrongClocks() { were_wrong_ = true; }
  // Clocks are behind, or a site boots after some have disagreed.
  void ExcuseOutages() { excuses_outages_ = excuses_told_outages_ = true; }
  // Clocks are behind, and say that they are not set. Only what TTL says may be late for that.
  void NoteUnsetClocks() { were_wrong_ = excuses_told_outages_ = true; }
  // An operator has bounded an outage. If with too little, that excuses outages.
  void NoteBound() { were_wrong_ = true; }
  void Check(const Reader& reader, const Sight& sight);

 private:
  int64_t OutagesSince(size_t key) const;
  void CheckKey(size_t number, const Reader& reader, const Seen& seen);

  Verdict& verdict_;
  std::vector<Key> keys_;
  std::set<std::pair<size_t, std::string>> expired_;  // With the site that said so.
  bool had_power_loss_ = false;
  bool were_wrong_ = false;
  bool excuses_outages_ = false;
  bool excuses_told_outages_ = false;
};

}  // namespace harbor::simulate
