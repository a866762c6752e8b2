#pragma once

#include <list>
#include <memory>

#include "log/state/engine.h"
#include "log/state/members.h"

namespace harbor {

// The clients that are blocked on one log's keys, in line for each. Only for the loop.
//
// Invariant: while a list or sorted set has n elements by the last run that was noted, the first n
// who wait for such a key have been woken since that run, or since they came to be among those n.
// A change of a stream wakes all who read it alone. Of each group it wakes one for each new
// message, or just one, and each that leaves wakes another. So does setting the group back. Waking
// is only a hint to try again.
class KeyWaiters {
  struct Line;
  struct InLine;
  using Lines = std::unordered_map<Bytes, Line, BytesHash, std::equal_to<>>;

 public:
  // A place in the line of each key, which is kept until this is destroyed.
  class Waiter {
   public:
    // `wake` must only schedule work. It yields false if the waiter was awake already.
    Waiter(std::shared_ptr<KeyWaiters> table, KeyType type, std::span<const Bytes> keys,
           std::optional<Bytes> group, std::function<bool()> wake);
    ~Waiter();
    Waiter(const Waiter&) = delete;
    Waiter& operator=(const Waiter&) = delete;

    // Whether a try of it could take an element that an earlier waiter is due.
    bool MayOvertake() const;

   private:
    friend KeyWaiters;

    struct Place {
      std::pair<const Bytes, Line>* line;
      std::list<InLine>::iterator own;
    };

    const std::shared_ptr<KeyWaiters> table_;
    const KeyType type_;
    const std::optional<Bytes> group_;
    const std::function<bool()> wake_;
    std::vector<Place> places_;
  };

  bool empty() const { return lines_.empty(); }
  // Call it for each run, in order, once reads show it.
  void Note(const Run& run);

 private:
  struct InLine {
    Waiter* waiter;
    uint64_t woken_in = 0;  // The round.
  };

  struct Line {
    std::list<InLine> waiters;
    // A round lasts until the key changes again. WakeFirst goes on where it last stopped in it.
    uint64_t round = 1;
    uint64_t woken = 0;  // Of those that are still in line.
    std::list<InLine>::iterator next = waiters.end();
    size_t stream_waiters = 0;
    // By the key's last header, if one has been noted since the line began.
    KeyType type = KeyType::kNone;
    uint64_t size = 0;
    std::optional<MessageId> last_message;  // Likewise.
    bool changed = false;                   // By the run that is being noted.
    uint64_t new_messages = 0;              // Likewise.
    bool lost_group = false;                // Likewise. All must hear that before it is made again.

    void WakeFirst();
    void WakeReaders() const;
    void WakeOneOf(const Bytes& group) const;
  };

  void NoteGroup(const Effect& effect) const;

  Lines lines_;
};

}  // namespace harbor
