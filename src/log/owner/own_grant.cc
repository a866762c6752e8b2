#include "log/owner/own_grant.h"

#include <algorithm>

#include "cluster/members/placement/placement.h"
#include "core/runtime/backoff.h"

namespace harbor {
namespace {

// Batches free the stream that they go to, so this is only for one that gets no more.
constexpr Duration kRemindInterval = 2s;
constexpr Duration kFirstRetry = 20ms;
constexpr Duration kLongestRetry = 2s;
// Longer than a takeover. An heir of the log would have to wait for a stream that is named.
constexpr Duration kLongestSilence = 2s;
// Before compression. In whole copies, so much is cheaper to commit alone than to write twice. See
// journal/noisy-hosts.md.
constexpr size_t kOwnCopiesBytes = 2 * CommitTick::kEnoughBytes;

bool Has(std::span<const LogId> streams, LogId stream) {
  return std::ranges::find(streams, stream) != streams.end();
}

Chunk OneChunk(std::span<const Unpacked> batch) {
  if (batch.size() == 1) return batch.front().chunk;
  std::vector<RunPtr> runs;
  std::vector<Frames> frames;
  for (const auto& [chunk, run] : batch) {
    runs.push_back(run);
    frames.push_back(chunk.compressed ? std::make_shared<const Bytes>(chunk.bytes) : nullptr);
  }
  return JoinedChunk(runs, frames);
}

}  // namespace

OwnGrant::OwnGrant(LogContext& context, Directory& directory, LogEntries& entries,
                   GrantRequests& requests, Mutex& turn)
    : context_(context),
      directory_(directory),
      entries_(entries),
      requests_(requests),
      turn_(turn),
      scope_(context.CloseOnError()) {
  if (!context.writable() || context.node->sender == nullptr) return;
  // What lands late under a former owner's grant must never join this owner's entries.
  HARBOR_CHECK(!grant().is_own());
  entries.SetLandingPath(this);
  scope_.Spawn(Run());
  scope_.Spawn(FollowSender());
}

OwnGrant::~OwnGrant() { entries_.SetLandingPath(nullptr); }

// An heir of 0.4.1 would take the gap before such a batch for a loss.
bool OwnGrant::TakesBatchesAhead() const {
  return !open_.empty() && directory_.state().settings.level >= FormatLevel::kContinuity;
}

std::optional<LandingPath::Sent> OwnGrant::Offer(std::span<const Unpacked> batch,
                                                 size_t bytes_before) {
  if (!in_use_ && settled_ && !Wanted().empty()) Wake();
  if (open_.empty() || directory_.rests() || !SuitsAStream(batch, bytes_before)) return {};
  HARBOR_CHECK(in_use_ == grant().id && grant().is_own());
  HARBOR_CHECK(std::ranges::all_of(open_, [this](LogId stream) { return grant().Names(stream); }));
  // It is one piece, so that it lands whole or not at all.
  NewPiece piece{
      .piece = {.log = context_.claim.log(), .grant = *in_use_, .chunk = OneChunk(batch)},
      .stored = entries_.stored()};
  if (piece.piece.chunk.first != entries_.last() + 1) {
    HARBOR_CHECK(piece.piece.chunk.first > entries_.last() && TakesBatchesAhead());
    piece.piece.sent_at_end = entries_.last();
  }
  for (const auto& [chunk, run] : batch) {
    piece.piece.raw_bytes += run->entries.size();
    piece.has_effects = piece.has_effects || HasEffects(run->entries);
  }
  context_.node->sender->SetHasManyLogs(context_.node->HasManyLogs());
  return Sent{*in_use_, context_.node->sender->Send(std::move(piece), open_)};
}

bool OwnGrant::Counts(GrantId under) const {
  HARBOR_CHECK(!in_use_ || in_use_ == grant().id);
  return in_use_ == under && !directory_.rests();
}

bool OwnGrant::SuitsAStream(std::span<const Unpacked> batch, size_t bytes_before) const {
  size_t bytes = 0;
  size_t raw_bytes = 0;
  const bool is_alone = NeedsCompany() && context_.node->sender->load()->paced_batches == 0;
  for (const auto& [chunk, run] : batch) {
    // Heartbeats come in company, and nobody waits for them.
    if (is_alone && HasEffects(run->entries)) return false;
    bytes += chunk.bytes.size();
    raw_bytes += run->entries.size();
  }
  if (directory_.state().settings.code.k == 1 && raw_bytes >= kOwnCopiesBytes) return false;
  // If the log's own stripes fall behind, its writes wait for them. So it pins no stream.
  const size_t most_unstored = std::min(context_.TailBytes() / 2, kFullCommitBytes);
  return bytes <= context_.options.landing_bytes &&
         entries_.BytesAfter(entries_.stored()) + bytes_before + raw_bytes <= most_unstored &&
         HasRoom(context_.cluster);
}

// With any other code, a stream saves at least the trailer.
bool OwnGrant::NeedsCompany() const {
  return directory_.state().settings.code.k == 1 && !context_.options.lands_alone;
}

std::span<const LogId> OwnGrant::Wanted() const {
  if (retired_ || !directory_.state().settings.TakesWrites()) return {};
  if (NeedsCompany() && context_.cluster.view().log_count() == 1) return {};
  // A branch that is dropped has no owner left to free its batches.
  if (IsBranchLog(context_.claim.log())) return {};
  return context_.node->sender->wanted();
}

void OwnGrant::Retire() {
  retired_ = true;
  if (grant().is_own() && context_.writable()) scope_.Spawn(Drop());
}

// A commit must not be cancelled with its caller.
Task<> OwnGrant::End() {
  if (!context_.writable() || (!grant().is_own() && !changing_.locked())) co_return;
  const Result<> ended = co_await Start(scope_, Drop()).Outcome();
  if (ended.ok()) co_return;
  context_.Close(ended.error());
  throw Error(Fault::kNotOwner, ended.error().what());
}

void OwnGrant::StopUsing() {
  in_use_.reset();
  open_.clear();
}

Task<> OwnGrant::Drop() {
  const auto changing = co_await changing_.Lock();
  if (!grant().is_own()) co_return;
  StopUsing();
  co_await requests_.StoreAndDropGrant();
  HARBOR_CHECK(!grant().is_own() && !in_use_ && open_.empty());
}

void OwnGrant::Remind(LogId stream) {
  reminders_.insert(stream);
  Wake();
}

void OwnGrant::Wake() {
  due_ = true;
  settled_ = false;
  work_.Notify();
}

Task<> OwnGrant::FollowSender() {
  while (true) {
    co_await context_.node->sender->changed().Wait();
    if (grant().is_own() || !Wanted().empty()) Wake();
  }
}

Task<> OwnGrant::Run() {
  for (Backoff retries(kFirstRetry, kLongestRetry);;) {
    if (!due_) co_await work_.Wait(settled_ ? kNever : Now() + retries.Next());
    due_ = false;
    const bool is_as_wanted = co_await Review();
    settled_ = is_as_wanted && !due_;
    if (is_as_wanted) retries.Reset();
  }
}

Task<bool> OwnGrant::Review() {
  std::set<LogId> streams = std::exchange(reminders_, {});
  if (!directory_.state().settings.TakesWrites()) co_return true;
  streams.insert(Wanted().begin(), Wanted().end());
  const Answers answers = co_await Ask(std::move(streams));
  // An edit that cannot commit would hold up the next takeover, for no urgent reason.
  if (context_.LacksNodes()) co_return false;
  if (grant().is_own() && IsOutdated(answers)) co_await Drop();
  if (!grant() && requests_.MayGrant()) co_await Make(answers);
  if (in_use_) {
    co_await requests_.ProveToNewLanders();
    streams.clear();
    for (const auto& [stream, answer] : answers) {
      if (in_use_ && grant().Names(stream) && !Has(open_, stream)) streams.insert(stream);
    }
    co_await Ask(std::move(streams));
  }
  co_return std::ranges::is_permutation(open_, Wanted()) && (in_use_ || !grant().is_own());
}

// Yields the answers of the streams that take batches.
Task<OwnGrant::Answers> OwnGrant::Ask(std::set<LogId> streams) {
  const std::optional<GrantId> asked = in_use_;
  Gather<Collected> calls;
  for (const LogId stream : streams) {
    Collect request = requests_.For(stream, asked.has_value(), kRemindInterval);
    request.shown = UINT64_MAX;  // This owner wrote them all.
    calls.Add(Raw(stream), CollectOnce(context_.cluster, std::move(request)));
  }
  Answers answers;
  while (auto call = co_await calls.Next()) {
    if (call->result.Is(Fault::kFenced)) *call->result;
    const auto stream = static_cast<LogId>(call->tag);
    std::erase(open_, stream);
    if (!call->result.ok() || !call->result->writable) {
      silent_since_.try_emplace(stream, Now());
      continue;
    }
    silent_since_.erase(stream);
    requests_.NoteLander(stream, call->result->context);
    if (asked && asked == in_use_) Hear(stream, *call->result);
    answers[stream] = std::move(*call->result);
  }
  co_return answers;
}

void OwnGrant::Hear(LogId stream, const Collected& answer) {
  if (!grant().Names(stream)) return;
  const Mishaps mishaps = answer.mishaps.After(grant().Since(stream));
  if (answer.is_void || mishaps != Mishaps{}) {
    StopUsing();
  } else if (answer.open) {
    open_.push_back(stream);
  }
}

bool OwnGrant::IsOutdated(const Answers& answers) const {
  const auto is_missing = [&](LogId stream) {
    return answers.contains(stream) && !grant().Names(stream);
  };
  const auto is_useless = [&](LogId stream) {
    const auto silent = silent_since_.find(stream);
    return !Has(Wanted(), stream) ||
           (silent != silent_since_.end() && Now() >= silent->second + kLongestSilence);
  };
  return !in_use_ || std::ranges::any_of(Wanted(), is_missing) ||
         std::ranges::any_of(grant().streams, is_useless);
}

// It names only streams that have answered, since one that was never created could not be taken
// over below full width.
Task<> OwnGrant::Make(const Answers& answers) {
  if (std::ranges::none_of(Wanted(), [&](LogId one) { return answers.contains(one); })) co_return;
  Mutex::Guard turn = co_await turn_.Lock();
  const auto changing = co_await changing_.Lock();
  // Whoever has it next, and needs the grant gone, waits in End. Writes need not.
  turn.reset();
  Grant made{requests_.next_id()};
  for (const auto& [stream, answer] : answers) {
    if (!Has(Wanted(), stream)) continue;
    made.streams.push_back(stream);
    made.since.push_back(answer.context);
  }
  if (!made || grant()) co_return;
  co_await directory_.Commit({.grant = std::move(made)}).Get();
  HARBOR_CHECK(grant().is_own() && !in_use_ && open_.empty());
  in_use_ = grant().id;
}

}  // namespace harbor
