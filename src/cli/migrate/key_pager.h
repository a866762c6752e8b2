#pragma once

#include <bitset>
#include <unordered_set>

#include "cli/migrate/source_client.h"
#include "log/collections/whole_key.h"

namespace harbor::migrate {

// Reads one key of a source as parts, with ordinary commands. It does no I/O. If the
// key changes meanwhile, the parts are well formed but may mix its states, or begin again with a
// first one. Dates are put on the target's clock.
class KeyPager {
 public:
  enum class Wanted : uint8_t { kAll, kNoMessages };

  KeyPager(const Source& source, Bytes key, Wanted wanted = Wanted::kAll);

  // Saves the source a command if that is so, and otherwise costs it an error. Call it first.
  void PresumeString() {
    part_.type = KeyType::kString;
    step_ = Step::kShortString;
  }

  const Bytes& key() const { return part_.key; }
  // Why the key cannot be carried, if that is so. Nothing more may then be asked.
  const std::string& failure() const { return failure_; }
  bool has_part() const;
  KeyPart TakePart();

  // These are for a pager that has neither a failure nor a part.
  void Ask(std::vector<Question>& questions) const;
  // Takes the replies to its questions off the front.
  void Hear(std::span<load::Reply>& replies);
  // About the most that those questions and their replies take in the source's memory.
  size_t ExpectedBytes() const;
  size_t held_bytes() const { return held_bytes_ + part_.value.size(); }

 private:
  enum class Step : uint8_t {
    kType,
    kShortString,
    kLength,
    kLongString,
    kSize,
    kGroups,
    kCount,
    kElements,
    kElementDeadlines,
    kStreamState,
    kPending,
    kDeadline,
    kEnd,
  };
  using NameHash = std::bitset<128>;

  // What only a collection needs.
  struct Paging {
    Bytes cursor = "0";
    size_t count = 16;  // To ask for.
    uint64_t elements = 0;
    uint64_t all_elements = 0;          // If the source was asked.
    size_t unread_bytes = 0;            // Likewise. They may all be in the next element.
    std::unordered_set<NameHash> seen;  // A scan may repeat names.
    load::Command names;                // Of the last page, if they can have deadlines.
    bool may_measure = true;            // The source has refused no script.
    bool is_measuring = false;          // The last question was one.
    size_t measured_bytes = 0;          // Of the next page, if a script has told that.
    MessageId from;
    std::vector<Bytes> groups;  // Whose pending messages are yet to be read.
  };

  bool ChecksElements() const { return source_->HasDeadlinesIn(part_.type); }
  bool IsOrdered() const { return part_.type == KeyType::kList || part_.type == KeyType::kStream; }
  Step FirstStepOfCollection() const;
  // A lookup costs the source far less right after another of the same key. So a question that is
  // likely to be the last but one takes the last along.
  bool AsksDeadlineToo() const;
  size_t PageBytes() const;
  Question Next() const;
  // Whether the next page might not fit the source's free memory.
  bool MayOverflow() const;
  bool MeasuresPage() const;
  load::Command NextElements() const;
  void HearRefusedScript(const load::Reply& reply);
  void HearOversize(size_t bytes);
  void HearNext(load::Reply reply);
  void HearError(const load::Reply& reply);
  void HearType(BytesView name);
  void HearSize(const load::Reply& reply);
  void HearGroups(const load::Reply& reply);
  void HearString(load::Reply reply);
  void HearLongString(load::Reply reply);
  void ChooseNextPiece();
  void ChooseNextPage(size_t last_bytes);
  void HearScan(const load::Reply& reply);
  void HearRange(const load::Reply& reply);
  void HearStreamState(const load::Reply& reply);
  void HearPending(const load::Reply& reply);
  void HearDeadline(int64_t date_ms);
  void FailToKeep(std::string_view state);
  void FailIfOversized(size_t bytes);
  void Add(MemberKind kind, Bytes name, Bytes value);
  void AddOnce(MemberKind kind, const Bytes& name, Bytes value);
  void BeginAgain();

  const Source* source_;
  Wanted wanted_;
  uint32_t slot_;
  Step step_ = Step::kType;
  int beginnings_ = 1;
  KeyPart part_;  // It may hold more than one part takes.
  size_t held_bytes_ = 0;
  size_t next_bytes_ = 4 * kKiB;  // Of a page of elements, or a piece of a long string.
  size_t string_bytes_ = 0;
  std::unique_ptr<Paging> paging_;
  std::string failure_;
};

}  // namespace harbor::migrate
