#include "front/resp/session/session.h"

#include <algorithm>

#include "core/base/checksum.h"

namespace harbor::resp {
namespace {

// One connection's turn on the loop.
constexpr size_t kRequestsPerStep = 1024;
constexpr size_t kReplyBytesPerStep = 256 * kKiB;

// Past this, a connection's requests stay in its socket.
constexpr size_t kPipelineBytes = 8 * kMiB;
// Windows do not hold a node below this, so that commits which are slow at any size stay full.
constexpr size_t kLeastBacklogBytes = 256 * kKiB;
constexpr size_t kOutputBytesBeforeLogin = 16 * kKiB;
// About what a pending wait holds besides its arguments: coroutine frames and a timer.
constexpr size_t kBytesPerWait = 2 * kKiB;
// Once so many redirected keys await the next call to one owner, no more requests are taken. The
// call has room for as many again, from the requests that were.
constexpr size_t kFullAnnouncement = 4096;

constexpr std::string_view kNoRoomToWait =
    "ERR the node has no room to keep this command waiting; send less behind it";

// A web page can make a browser post to a loopback port, with commands in the body.
bool LooksLikeHttp(BytesView word) { return Is(word, "post") || Is(word, "host:"); }

void CheckAccess(const Client& client, const Command& command) {
  if (client.access >= command.access) return;
  if (client.access == Access::kNone) Reject("NOAUTH Authentication required.");
  Reject("NOPERM this user has no permissions to run the '{}' command", command.name);
}

// With a command, a library sends again all of the transaction that it was to join.
void NoteRejected(Client& client, const Command& command, Args args, const Rejection& rejection) {
  const RefusedWrites::Fate fate = RefusedWrites::FateOf(rejection.what());
  if (fate == RefusedWrites::Fate::kRan) return;
  const std::optional<uint16_t> slot = SlotOfKeys(command, args);
  if (!slot) return;
  RefusedWrites& refused = client.pipeline.refused_writes();
  const LogId log = client.node.LogOf(*slot);
  if (client.multi) refused.Note(log, client.multi->commands, fate);
  refused.Note(log, command, args, fate);
}

}  // namespace

Session::Session(Node& node, std::string address, std::function<void()> wake,
                 std::function<bool()> has_hung_up)
    : node_(node),
      wake_(std::move(wake)),
      account_(node.jobs->budget, wake_),
      pipeline_(
          node, ++node.last_client_id, account_, wake_,
          std::make_shared<Presence>(std::move(has_hung_up)),
          [this](uint16_t slot, const Address& owner) { return client_.Redirect(slot, owner); }),
      client_{node, pipeline_, node.last_client_id, std::move(address), [this] {
                killed_ = true;
                wake_();
              }} {
  client_.Reset();
  pipeline_.refused_writes().Observe(std::bind_front(&Session::NoteWrite, this),
                                     node.expected_writes);
  last_wait_.Set(Done{});
  node_.clients[client_.id] = &client_;
}

Session::~Session() {
  if (client_.quitting && !client_.outdated) client_.Depart();
  client_.watched_slots.LoseAll();
  node_.clients.erase(client_.id);
  node_.backlog_bytes -= request_bytes_;
}

bool Session::HasAnsweredAll() const {
  return pipeline_.empty() && !lone_ && output_.empty() && sending_bytes_ == 0;
}

// Programs often end without UNWATCH. A library that hangs up on a request will send it again.
void Session::NoteHangUp() {
  if (HasAnsweredAll() && out_of_input_ && !parser_.within_request() && !client_.multi) {
    if (!client_.quitting) node_.stray_watches.NoteClosed(client_);
    client_.Depart();
  }
  client_.watched_slots.LoseAll();
}

void Session::Feed(BytesView bytes, Instant kept_until) {
  if (client_.quitting || input_ended_) return;
  pipeline_.set_kept_until(kept_until);
  const bool came_after_replies = kept_until == Instant{} && pipeline_.empty() && output_.empty();
  if (came_after_replies && !parser_.within_request() && !lone_) {
    pipeline_.refused_writes().NotePause();
  }
  pipeline_.refused_writes().SetListening(false);
  parser_.Feed(bytes);
  client_.last_input = Now();
  out_of_input_ = false;
}

Bytes Session::TakeOutput() {
  const size_t announced = std::exchange(announced_bytes_, 0);
  sending_bytes_ = is_announcing_ ? announced : output_.size();
  if (!is_announcing_) return std::exchange(output_, {});
  // A client goes on sending until it hears of the move, so announcements may never pause.
  Bytes taken = output_.substr(0, announced);
  output_.erase(0, announced);
  return taken;
}

void Session::OutputSent() {
  sending_bytes_ = 0;
  if (HasAnsweredAll()) client_.watched_slots.NoteRepliesSent();
}

void Session::Step() {
  Advance();
  if (MayTakeRequests()) {
    TakeRequests();
    parser_.ReleaseMemory();
    Advance();
  }
  if (lone_ && !lone_->started && pipeline_.queues_idle()) StartLone();
  pipeline_.refused_writes().SetListening(!parser_.within_request());
  if (!redirected_.empty() && !std::exchange(is_announcing_, true))
    scope_.Spawn(AnnounceRedirected());
}

void Session::NoteWrite(LogId log, BytesView key, RefusedWrites::Fate fate) {
  ExpectedWrites& expected = node_.expected_writes;
  const uint64_t write = ExpectedWrites::NameOf(client_.Sender(), Crc32c(key));
  const bool is_redirected = fate == RefusedWrites::Fate::kRedirected;
  if (is_redirected || fate == RefusedWrites::Fate::kRan) expected.NoteAnswered(write);
  if (!is_redirected || !expected.is_connected() || client_.confirms ||
      !node_.view().settings.TakesWrites())
    return;
  std::vector<uint64_t>& writes = redirected_[node_.view().OwnerOf(log).node];
  if (writes.size() < 2 * kFullAnnouncement) writes.push_back(write);
}

// Requests are taken during a call, and the next call is for all of those. Otherwise a connection
// would get one read of its socket in each round trip, for its other logs too.
Task<> Session::AnnounceRedirected() {
  while (!redirected_.empty()) {
    // A write is noted before its reply gets here, so no redirect in these is left to a later call.
    const size_t covered_bytes = output_.size() - announced_bytes_;
    co_await node_.expected_writes.Announce(std::exchange(redirected_, {}));
    announced_bytes_ += covered_bytes;
    wake_();
  }
  is_announcing_ = false;
  announced_bytes_ = output_.size();
}

void Session::Advance() {
  pipeline_.Advance(output_, OutputRoom());
  node_.backlog_bytes -= std::exchange(request_bytes_, pipeline_.request_bytes());
  node_.backlog_bytes += request_bytes_;
  pipeline_bytes_ = request_bytes_ + pipeline_.reply_bytes();
  UpdateAccount();
  if (pipeline_.asleep_bytes() > 0 && !MayStayAsleep()) pipeline_.RefuseAsleep(kNoRoomToWait);
}

// A blocked command may wait for ever, and perhaps for a client that needs the memory to wake it.
bool Session::MayStayAsleep() const {
  const size_t kept = pipeline_.asleep_bytes() + InputBytes() + client_.watching.held_bytes();
  return kept <= account_.allowance() || account_.HasRoomForLong();
}

size_t Session::InputBytes() const {
  return client_.quitting ? 0 : Budget::Account::ChargeFor(parser_.held_bytes());
}

void Session::UpdateAccount() {
  const size_t multi_bytes = client_.multi ? client_.multi->commands.bytes() : 0;
  const size_t lone_bytes = lone_running() ? PrepaidBytes() : 0;
  account_.Hold(InputBytes() + multi_bytes + client_.watching.held_bytes() + lone_bytes +
                pipeline_bytes_ + output_.size() + sending_bytes_);
}

size_t Session::OutputRoom() const {
  const size_t limit = logged_in() ? node_.options.max_unread_bytes : kOutputBytesBeforeLogin;
  return limit - std::min(limit, sending_bytes_);
}

size_t Session::IntakeRoom() const {
  const auto left = [](size_t limit, size_t used) { return limit - std::min(limit, used); };
  return std::max(left(account_.window(), request_bytes_),
                  left(kLeastBacklogBytes, node_.backlog_bytes));
}

bool Session::MayTakeRequests() {
  if (out_of_input_ || lone_ || client_.quitting || pipeline_.broken()) return false;
  const auto is_full = [](const auto& call) { return call.second.size() >= kFullAnnouncement; };
  if (pipeline_.blocked() || std::ranges::any_of(redirected_, is_full)) return false;
  if (pipeline_bytes_ >= kPipelineBytes || output_.size() >= OutputRoom()) return false;
  if (IntakeRoom() == 0) return false;
  if (awaits_peer()) return account_.MayHoldForLong();
  // Taking a request only moves its bytes, but its reply may be much larger.
  return (pipeline_.empty() && output_.empty() && sending_bytes_ == 0) || account_.MayGrow(0);
}

bool Session::WantsInput() {
  if (input_ended_) return false;
  // Reading on while a command waits is how a client that hangs up is noticed.
  if (!out_of_input_ && parser_.buffered_bytes() >= ReadAheadBytes()) return false;
  if (parser_.has_room()) return true;
  // A large request waits for room for all of it, or parts of many would fill the node and then
  // finish one at a time. Its header alone claims nothing.
  const bool large = parser_.awaited_bytes() > account_.allowance() &&
                     parser_.buffered_bytes() >= ReadAheadBytes();
  if (!account_.MayReceive(large ? Budget::Account::ChargeFor(parser_.awaited_bytes()) : 0)) {
    pipeline_.refused_writes().SetListening(false);
    return false;
  }
  if (large) {
    parser_.MakeRoom();
    UpdateAccount();
  }
  return true;
}

size_t Session::InputRoom() const {
  const size_t intake = IntakeRoom() - std::min(IntakeRoom(), parser_.buffered_bytes());
  const size_t rest = parser_.BulkToCome();
  const bool is_paid_for = parser_.has_room() || rest <= account_.allowance();
  const size_t room = std::max(intake, is_paid_for ? rest : 0);
  // On a full node a wide window is no right to memory.
  const bool may_fill = parser_.has_room() || account_.HasRoomForLong();
  return (may_fill ? room : std::min(room, account_.allowance() / 2)) + ReadAheadBytes();
}

bool Session::finished() const {
  if (!output_.empty()) return false;
  if (pipeline_.stuck()) return true;
  return pipeline_.empty() && !lone_ && (client_.quitting || (input_ended_ && out_of_input_));
}

bool Session::expects_more() const {
  return parser_.within_request() ||
         (client_.multi && client_.multi->commands.bytes() > account_.allowance());
}

void Session::TakeRequests() {
  Bytes text;
  size_t reply_bytes = 0;
  const size_t buffered = parser_.buffered_bytes();
  const size_t room = IntakeRoom();
  for (size_t taken = 0; taken < kRequestsPerStep && reply_bytes < kReplyBytesPerStep; ++taken) {
    const Parser::Found found = parser_.Next(logged_in());
    out_of_input_ = found == Parser::Found::kNothing;
    if (out_of_input_) return;
    ++node_.counters.commands;
    text.clear();
    Reply reply(text, client_.protocol);
    if (found == Parser::Found::kRequest) {
      Dispatch(parser_.args(), reply);
    } else {
      Refuse(parser_.error(), reply);
      client_.quitting = found == Parser::Found::kBroken;
      client_.watching.failed |= Is(parser_.dropped_name(), "watch");
    }
    node_.counters.errors += reply.errors();
    pipeline_.AddReply(text);
    reply_bytes += text.size() + (awaits_peer() ? kBytesPerWait : 0);
    if (lone_ || client_.quitting || pipeline_.blocked()) return;
    if (buffered - parser_.buffered_bytes() >= room && parser_.buffered_bytes() > 0) break;
  }
  wake_();
}

void Session::Dispatch(Args args, Reply& reply) {
  if (LooksLikeHttp(args[0])) {
    client_.quitting = true;
    return reply.Error("ERR this port speaks the Redis protocol, not HTTP");
  }
  const Command* on_keys = nullptr;
  try {
    const Command& named = ResolveCommand(args);
    CheckAccess(client_, named);
    const Command& command = named.choose ? named.choose(client_, args) : named;
    if (command.on_keys) on_keys = &command;
    if (client_.multi && !command.steers_multi) {
      QueueInMulti(client_, command, args);
      reply.Status("QUEUED");
    } else if (command.on_keys) {
      const uint16_t slot = client_.SlotFor(command, args);
      const bool may_block = command.may_block && command.may_block(args);
      pipeline_.Extend(slot, client_.service(), may_block)
          .Add(&command, args, slot, client_.protocol, client_.watching.slot.has_value());
    } else if (command.overlaps) {
      StartWait(command, args);
    } else if (command.alone) {
      lone_ = Lone{&command, {args.begin(), args.end()}};
    } else {
      command.at_once(client_, args, reply);
    }
  } catch (const Rejection& rejection) {
    if (on_keys != nullptr) NoteRejected(client_, *on_keys, args, rejection);
    Refuse(rejection.what(), reply);
  }
}

void Session::Refuse(std::string_view error, Reply& reply) {
  if (client_.multi) client_.multi = OpenMulti{.spoiled = true};
  reply.Error(error);
}

size_t Session::PrepaidBytes() const {
  return lone_->command->prepaid ? node_.options.max_reply_bytes : 0;
}

void Session::StartLone() {
  if (PrepaidBytes() > 0 && !account_.MayGrow(PrepaidBytes())) return;
  lone_->started = true;
  Advance();
  scope_.Spawn(RunLone());
}

Task<> Session::RunLone() {
  Bytes text = co_await Answer(*lone_->command, lone_->args);
  if (client_.shown.empty()) {
    pipeline_.AddReply(text);
  } else {
    auto& late_reply = pipeline_.AddLateReply(text.size() + client_.shown.size() * kBytesPerWait);
    scope_.Spawn(HoldReply(std::move(text), std::exchange(client_.shown, {}), late_reply));
  }
  // It may have logged in.
  account_.MoveTo(node_.jobs->BudgetFor(client_.service().confirms));
  lone_.reset();
  wake_();
}

Task<> Session::HoldReply(Bytes text, std::vector<Shown> shown, std::optional<Bytes>& late_reply) {
  for (const Shown& log : shown) {
    const std::string error = co_await log.AwaitError();
    if (error.empty()) continue;
    text.clear();
    Reply(text, client_.protocol).Error(error);
    ++node_.counters.unconfirmed;
    ++node_.counters.errors;
    break;
  }
  late_reply = std::move(text);
  wake_();
}

void Session::StartWait(const Command& command, Args args) {
  size_t bytes = kBytesPerWait;
  for (const BytesView arg : args) {
    bytes += sizeof(Bytes) + arg.size();
  }
  client_.earlier_wait = std::exchange(last_wait_, {});
  scope_.Spawn(RunWait(command, {args.begin(), args.end()}, pipeline_.AddLateReply(bytes)));
}

Task<> Session::RunWait(const Command& command, std::vector<Bytes> args,
                        std::optional<Bytes>& late_reply) {
  const Future<> ended = last_wait_;
  late_reply = co_await Answer(command, args);
  if (client_.outdated && !std::exchange(quits_soon_, true)) scope_.Spawn(QuitSoon());
  ended.Set(Done{});
  wake_();
}

// Not at once, or a library would send the waits that are still on their way again, on a new
// connection that knows nothing of the drop.
Task<> Session::QuitSoon() {
  const RefusedWrites& refused = pipeline_.refused_writes();
  const Duration until = refused.listened() + RefusedWrites::kMemory;
  while (refused.listened() < until || parser_.within_request()) {
    co_await Sleep(Node::kRetryPause);
  }
  client_.quitting = true;
  wake_();
}

Task<Bytes> Session::Answer(const Command& command, const std::vector<Bytes>& words) {
  const std::vector<BytesView> args(words.begin(), words.end());
  Bytes text;
  Reply reply(text, client_.protocol);
  const auto refuse = [&](std::string_view error) {
    text.clear();
    reply.Error(client_.watching.slot ? ErrorBehindWatch(error) : error);
  };
  try {
    co_await command.alone(client_, args, reply);
  } catch (const Rejection& rejection) {
    refuse(rejection.what());
  } catch (const Error& error) {
    refuse(ErrorText(error));
  }
  node_.counters.errors += reply.errors();
  co_return text;
}

}  // namespace harbor::resp
