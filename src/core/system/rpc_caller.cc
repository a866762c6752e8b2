#include "core/system/rpc_caller.h"

#include <unordered_map>

#include "core/runtime/call_counts.h"
#include "core/system/rpc_connection.h"

namespace harbor {
namespace {

// How long a connection may stay silent after a call has timed out and a ping has been sent.
constexpr Duration kPingLimit = 1s;
// It passes in steps, so that a pause of this process uses up only one.
constexpr int kPingSteps = 4;
// Or so many handshakes' time. Where those are slow, replacing connections would make them slower.
constexpr int kPingLimitInHandshakes = 4;
constexpr Duration kLongestPingLimit = 8s;
constexpr Duration kHandshakeMemory = 5s;
constexpr Duration kBulkIdleLimit = 15s;
constexpr Duration kUrgentIdleLimit = 2min;

}  // namespace

Error TimeoutError(const Address& to, Duration timeout) {
  return Error(Fault::kTimeout, fmt::format("{}: no answer in {} ms", to, timeout / 1ms));
}

class RpcCaller::Connection final : public RpcConnection {
 public:
  Connection(RpcCaller& caller, Traffic traffic, const Callee& callee, HostPort to)
      : RpcConnection(caller.loop_, caller.credentials_),
        caller_(caller),
        traffic_(traffic),
        address_(callee.address) {
    if (!callee.peer.empty()) channel_->CrossLink(LinkTcps()[callee.peer]);
    channel_->Connect(std::move(to), /*check_host=*/false);
  }

  ~Connection() override {
    if (ping_timer_) loop_.Cancel(*ping_timer_);
    FailAll(Error(Fault::kUnreachable, "this side closed the connection"));
  }

  void Start(const std::string& peer, WireMessage request, Duration timeout, Future<Bytes> reply,
             CallCount& count) {
    const bool for_peers_too = CrossesClusters(request.method);
    const bool is_foreign = trust_ != Trust::kNone && trust_ != Trust::kOwnCluster;
    if (is_foreign && !for_peers_too) return reply.Set(ForeignServerError());
    if (is_foreign && IsOtherThan(peer)) return reply.Set(OtherPeerError(peer));
    if (!HasRoomFor(request.body.size())) {
      return reply.Set(Describe(Fault::kUnavailable, "too many bytes are waiting to be sent"));
    }
    const uint64_t id = request.call = ++last_id_;
    last_used_ = loop_.Now();
    const Instant deadline = last_used_ + std::min(timeout, kNever - last_used_);
    const auto timer = loop_.At(deadline, [this, id] { OnTimeout(id); });
    calls_.emplace(id, Call{std::move(reply), timer, last_used_, timeout, request.priority,
                            for_peers_too, peer, &count});
    Send(std::move(request));
  }

  bool busy() const { return !calls_.empty(); }

  bool IsMisdirected() const { return channel_->IsMisdirected(); }

  bool IsIdle() const {
    const Duration limit = traffic_ == kBulk ? kBulkIdleLimit : kUrgentIdleLimit;
    return !busy() && loop_.Now() - std::max(last_used_, channel_->last_heard()) > limit;
  }

 private:
  struct Call {
    Future<Bytes> reply;
    Loop::TimerId timer;
    Instant started;
    Duration timeout;
    Priority priority;
    bool for_peers_too;
    std::string peer;
    CallCount* count;
  };
  using Calls = std::unordered_map<uint64_t, Call>;

  // Nothing has been sent yet, so a server of another cluster never sees what is not for it.
  void OnTrusted() override {
    caller_.NoteHandshake(loop_.Now() - dialled_);
    if (trust_ == Trust::kOwnCluster) return;
    for (auto next = calls_.begin(); next != calls_.end();) {
      const auto call = next++;
      if (!call->second.for_peers_too) {
        Abandon(call, ForeignServerError());
      } else if (IsOtherThan(call->second.peer)) {
        Abandon(call, OtherPeerError(call->second.peer));
      }
    }
  }

  void OnMessage(WireMessage message) override {
    if (message.kind == FrameKind::kRequest) Fail(Fault::kUnreachable, "a server sent a request");
    const auto call = calls_.find(message.call);
    if (call == calls_.end()) return;  // It timed out.
    call->second.count->reply_bytes += message.body.size();
    if (message.kind == FrameKind::kReply) return Finish(call, std::move(message.body));
    Finish(call, Error(message.fault, message.body));
  }

  void OnClosed(const Error& why) override {
    FailAll(why);
    auto& traffic = caller_.by_traffic_[traffic_];
    const auto entry = traffic.find(address_);
    if (entry != traffic.end() && entry->second.get() == this) {
      traffic.erase(entry);
    } else {
      caller_.retired_.remove_if([this](const auto& old) { return old.get() == this; });
    }
  }

  void OnTimeout(uint64_t id) {
    const auto call = calls_.find(id);
    if (channel_->last_heard() <= call->second.started) Ping();
    Abandon(call, TimeoutError(address_, call->second.timeout));
  }

  // After a partition TCP retries only rarely, whereas a new connection works at once. The ping
  // spares a connection whose handlers are merely slow.
  void Ping() {
    if (ping_timer_) return;
    SendSignal(FrameKind::kPing);
    AwaitPong(loop_.Now(), kPingSteps);
  }

  void AwaitPong(Instant sent, int steps) {
    const Duration limit = channel_->Patience(std::clamp(
        kPingLimitInHandshakes * caller_.HandshakeTime(), kPingLimit, kLongestPingLimit));
    ping_timer_ = loop_.At(loop_.Now() + limit / kPingSteps, [this, sent, steps] {
      ping_timer_.reset();
      if (steps > 1) return AwaitPong(sent, steps - 1);
      if (channel_->last_heard() < sent) Drop(Error(Fault::kTimeout, "the connection fell silent"));
    });
  }

  void Finish(Calls::iterator call, Result<Bytes> result) {
    // Another node at a name's former address can only refuse, so working calls need no lookups.
    if (!result.ok()) channel_->DoubtAddress();
    loop_.Cancel(call->second.timer);
    call->second.reply.Set(std::move(result));
    calls_.erase(call);
  }

  void Abandon(Calls::iterator call, Error error) {
    writer_.Withdraw(call->second.priority, call->first);
    Finish(call, std::move(error));
  }

  void FailAll(const Error& why) {
    while (!calls_.empty()) {
      Finish(calls_.begin(), Describe(why.fault(), why.what()));
    }
  }

  Error Describe(Fault fault, std::string_view problem) const {
    return Error(fault, fmt::format("{}: {}", address_, problem));
  }

  Error ForeignServerError() const {
    return Describe(Fault::kRefused, "it belongs to a peer cluster, and gets only mirror.* calls");
  }

  bool IsOtherThan(const std::string& peer) const {
    return !peer.empty() && !channel_->signer().MaySpeakFor(peer);
  }

  // As if nobody were there, since callers take a refusal for the peer's own word.
  Error OtherPeerError(const std::string& peer) const {
    return Describe(Fault::kUnreachable, "its certificate is of another cluster than " + peer);
  }

  RpcCaller& caller_;
  const Traffic traffic_;
  const Address address_;
  const Instant dialled_ = loop_.Now();
  Calls calls_;
  uint64_t last_id_ = 0;
  Instant last_used_;
  std::optional<Loop::TimerId> ping_timer_;
};

RpcCaller::RpcCaller(AsioLoop& loop, TlsCredentials& credentials)
    : loop_(loop), credentials_(credentials) {}

RpcCaller::~RpcCaller() = default;

Duration RpcCaller::HandshakeTime() const {
  return loop_.Now() < handshake_at_ + kHandshakeMemory ? handshake_time_ : Duration{};
}

void RpcCaller::NoteHandshake(Duration took) {
  if (took < HandshakeTime()) return;
  handshake_time_ = took;
  handshake_at_ = loop_.Now();
}

void RpcCaller::Send(const Callee& callee, WireMessage request, Duration timeout,
                     Future<Bytes> reply) {
  const Address& to = callee.address;
  Traffic traffic = kBulk;
  if (request.priority == Priority::kCommit) traffic = kCommits;
  if (request.priority == Priority::kRead) traffic = kReads;
  CallCount& count = CallCounts()[request.method];
  ++count.calls;
  count.request_bytes += request.body.size();
  auto found = by_traffic_[traffic].find(to);
  if (found == by_traffic_[traffic].end()) {
    ++count.dials;
    try {
      auto connection = std::make_unique<Connection>(*this, traffic, callee, ParseHostPort(to));
      found = by_traffic_[traffic].emplace(to, std::move(connection)).first;
    } catch (const Error& bad_address) {
      return reply.Set(bad_address);
    }
  }
  found->second->Start(callee.peer, std::move(request), timeout, std::move(reply), count);
}

void RpcCaller::Tidy(bool credentials_changed) {
  for (auto& traffic : by_traffic_) {
    for (auto next = traffic.begin(); next != traffic.end();) {
      const auto entry = next++;
      Connection& connection = *entry->second;
      if (credentials_changed) connection.ReviewTrust();
      if (!connection.distrusted() && !connection.IsIdle() && !connection.IsMisdirected()) continue;
      retired_.push_back(std::move(entry->second));
      traffic.erase(entry);
    }
  }
  std::erase_if(retired_, [](const auto& old) { return !old->busy() || old->MustEnd(); });
}

size_t RpcCaller::connections() const {
  return by_traffic_[kCommits].size() + by_traffic_[kReads].size() + by_traffic_[kBulk].size() +
         retired_.size();
}

}  // namespace harbor
