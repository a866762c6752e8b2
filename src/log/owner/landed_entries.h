#pragma once

#include "log/commit/applier.h"
#include "log/commit/landed_terms.h"
#include "log/owner/arrears.h"
#include "log/owner/own_grant.h"

namespace harbor {

// The owner's side of landing: makes and revokes the log's grant, and brings what has landed under
// it into the log. A log that takes writes lands its own entries, and OwnGrant sees to those.
class LandedEntries {
 public:
  // `turn` is held by whoever is adding batches to the log or changing who may.
  LandedEntries(LogContext& context, Directory& directory, LogEntries& entries, Applier& applier,
                OwnershipProof& proof, Mutex& turn, Arrears& arrears);

  // Returns once the log has every entry that a watermark covered at the call, if this node owned
  // it then. Throws kUnavailable if a lander does not answer for some seconds.
  Task<> CatchUp();
  // Returns once the log reaches `position`, or has caught up and does not.
  Task<> CatchUpTo(Position position);
  // Catches up, and yields an end that is committed at full width, here or in the grant's streams.
  // Every later owner will find it. What has only landed is stored soon.
  Task<Position> ConfirmDurable();
  // Collects soon.
  void Remind();
  // The same, and from this stream even if the grant does not name it.
  void Remind(LogId stream);

  // The next grant names the streams of the node that sent the last batch.
  void NoteSender(NodeId sender) { sender_ = sender; }
  // The present one moves to that node's streams, which takes some seconds and stops no batch.
  void MoveGrantTo(NodeId sender) { granted_for_ = sender; }
  // The grant that a source may use, if there is one, with the streams that it should use.
  Grant Offered() const;
  // The same, and if there is none, one is made soon. Needs the turn.
  Grant Offer();
  // Whether the grant covers this term, which then needs no revocation.
  bool Covers(const Term& term) const;
  // Adds such a term, which begins just after an entry that the log has or is committing, unless it
  // has that term.
  Future<> AddCoveredTerm(Term term);
  // Closes the grant, stores all that has landed, and records that. Waits for the landers. Needs
  // the turn. If it fails, the log closes.
  Task<> Revoke();
  // Revoke, without the record. The caller keeps the turn until BeginTerm or Revoke has made that.
  Task<> DrainForNewTerm();
  bool is_revoking() const { return revoking_; }
  // Commits an edit that adds a source's term. If a grant is drained, the same commit ends it, and
  // usually makes the term's. Needs the turn, and the term's first entry must follow.
  Task<> BeginTerm(Edit edit);
  // Ends an own grant soon, for good, so that an heir needs no stream.
  void PrepareToLeave() { own_.Retire(); }
  // Why nothing may be confirmed for this log just now, if that is so.
  std::optional<std::string> WhyUnsound() const;
  // Nothing new is confirmed while a stripe is unreadable. Only a suspected loss is unsound, since
  // what was confirmed before outlasts nodes that are merely down.
  enum class Stripes : uint8_t { kReadable, kOutOfReach, kSuspect };
  void NoteStripes(Stripes stripes);
  // Those of a granted stream that is not served count as out of reach.
  Stripes stripes() const;

  // Whether the log ships on to another cluster, which then waits for each collection.
  std::function<bool()> is_relayed;
  uint64_t bytes_collected() const { return bytes_collected_; }

 private:
  enum class Round : uint8_t { kBackground, kLinearizable };
  // Streams that a grant still names, and is about to drop.
  struct Leaving {
    GrantId grant;
    std::vector<LogId> streams;  // They are asked to close.
    bool are_drained = false;    // The log shows all that they confirmed, and takes no more.
  };

  const Grant& grant() const { return directory_.state().grant; }
  Task<> Run();
  Task<> MakeGrant(NodeId sender, std::vector<LogId> streams);
  Future<> RecordGrant(TermId term, NodeId sender, std::vector<LogId> streams);
  Task<> MeetLanders(std::vector<LogId> streams);
  bool NamesOtherStreams() const;
  bool MayGrant() const;
  bool MayLand() const;
  bool MayLackALander() const;
  Task<> RevokeWhenDue();
  Task<> Drain();
  Task<> RecordCoveredTerm(Term term);
  Task<> ReplaceGrant(Edit new_term);
  Task<> OrCloseLog(Task<> step);
  Task<> EndRevocation(Task<> record);
  [[noreturn]] void CloseLog(const Error& reason);
  Task<> CatchUpOnce();
  // Yields whether every lander answered.
  Task<bool> CollectAll(Round round) { return CollectFrom(StreamsToCollect(), round); }
  std::vector<LogId> StreamsToCollect() const;
  Task<bool> CollectFrom(std::vector<LogId> streams, Round round);
  void HeedDoubt(LogId stream, Epoch doubted_in);
  Collect RequestFor(LogId stream, Round round);
  Task<> Absorb(std::vector<Chunk> chunks, const LandedTerms& terms, bool at_full_width);
  Task<> UntilReached(Position position);

  // These are in moving_grant.cc.
  bool MayMoveGrant() const;
  bool IsLeaving(LogId stream) const;
  std::vector<LogId> StreamsToOffer() const;
  Task<> KeepGrantMoving();
  Task<> AddStreams(std::vector<LogId> wanted);
  Task<> DropFormerStreams();

  LogContext& context_;
  Directory& directory_;
  LogEntries& entries_;
  Applier& applier_;
  OwnershipProof& proof_;
  Mutex& turn_;
  Arrears& arrears_;
  std::map<LogId, Epoch> doubts_heeded_;  // Of each stream, below full width.
  NodeId sender_{};
  std::optional<NodeId> granted_for_;  // The sender whose streams the grant is to name.
  GrantRequests requests_;
  OwnGrant own_;
  std::vector<LogId> offered_;  // The streams that a source may use, once all were open.
  bool revoking_ = false;
  Leaving leaving_;
  // Each collection holds a copy of the one that was here when it began.
  std::shared_ptr<Empty> collecting_ = std::make_shared<Empty>();
  Mutex adding_term_;
  GrantId drained_;  // The last grant from which nothing more may be absorbed.
  GrantId voided_;   // The last that a lander has called void.
  // Entries through here may have come from a lander below full width, which shows torn stripes.
  Position narrow_through_ = entries_.last();
  Stripes stripes_ = Stripes::kReadable;
  std::optional<Instant> unserved_since_;  // Every collection since has lacked a granted stream.
  bool reminded_ = false;
  bool wants_grant_ = false;
  uint64_t bytes_collected_ = 0;
  Signal work_;
  Signal suspicion_;
  SharedRounds catching_up_;
  Scope storing_;
  Scope scope_;
};

}  // namespace harbor
