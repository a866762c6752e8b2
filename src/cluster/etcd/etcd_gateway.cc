#include "cluster/etcd/etcd_gateway.h"

#include <algorithm>

#include "cluster/etcd/etcd_json.h"

namespace harbor {
namespace {

constexpr size_t kMaxInFlight = 8;
constexpr Duration kLargeReadLimit = 15s;
// For the first member tried. It doubles with each time-out, in case they are all just slow.
constexpr Duration kFirstPatience = 1s;
// It also grows with the time of the last answer, since a call that is repeated adds to the load.
constexpr int kPatienceInDelays = 8;
constexpr Duration kMostFirstPatience = 4s;
constexpr int kCallLimitInPatiences = 4;
// For each whole MiB of a request. Only those of a very large cluster have any.
constexpr Duration kTimePerMiB = 3s;
constexpr Duration kElectionPause = 100ms;

}  // namespace

EtcdGateway::EtcdGateway(AsioLoop& loop, TlsCredentials& credentials,
                         std::vector<std::string> endpoints)
    : loop_(loop),
      credentials_(credentials),
      addresses_(std::move(endpoints)),
      pools_(addresses_.size()) {
  if (addresses_.empty()) Fail(Fault::kInvalid, "no etcd endpoints are given");
  for (std::string& address : addresses_) {
    constexpr std::string_view kScheme = "https://";
    if (address.starts_with(kScheme)) address.erase(0, kScheme.size());
    if (address.find('/') != std::string::npos) {
      Fail(Fault::kInvalid, "the etcd endpoint \"{}\" is not of the form host:port", address);
    }
    ParseHostPort(address);
  }
  member_ = loop.Random() % addresses_.size();  // Spreads the nodes over the members.
}

Task<Bytes> EtcdGateway::Post(Kind kind, std::string path, std::string json, size_t* answered_by) {
  const Duration for_size = static_cast<int64_t>(json.size() / kMiB) * kTimePerMiB;
  Duration patience = std::clamp(kPatienceInDelays * delay_, kFirstPatience, kMostFirstPatience);
  const Instant deadline =
      Now() + (kind == Kind::kLargeRead ? kLargeReadLimit : kCallLimitInPatiences * patience) +
      for_size;
  while (in_flight_ == kMaxInFlight) {
    if (!co_await finished_.Wait(deadline)) Fail(Fault::kTimeout, "too many calls wait for etcd");
  }
  ++in_flight_;
  struct Leave {
    EtcdGateway& gateway;
    ~Leave() {
      --gateway.in_flight_;
      gateway.finished_.Notify();
    }
  } const leave{*this};

  size_t refusals = 0;
  while (true) {
    const auto within = [&](Duration time) { return std::min(deadline, Now() + time); };
    Attempt attempt{member_, within(patience), deadline};
    if (kind == Kind::kRead) attempt.answer_by = attempt.connect_by;
    if (kind == Kind::kWrite) attempt.answer_by = within(2 * patience + for_size);
    const Instant began = Now();
    Result<Bytes> response = co_await Try(TryOn(attempt, kind, path, json));
    if (response.ok()) delay_ = Now() - began;
    if (answered_by != nullptr) *answered_by = attempt.member;
    if (response.ok() || response.Is(Fault::kInvalid)) co_return std::move(*response);

    const Error error = GiveUpOn(attempt.member, response.error());
    refusals = error.fault() == Fault::kUnreachable && !attempt.leaderless ? refusals + 1 : 0;
    if (kind == Kind::kWrite && attempt.may_have_run) throw error;
    if (refusals == members() || Now() + kElectionPause >= deadline) throw error;
    if (error.fault() == Fault::kTimeout) patience *= 2;
    if (attempt.leaderless) co_await Sleep(kElectionPause);
  }
}

Task<Bytes> EtcdGateway::TryOn(Attempt& attempt, Kind kind, const std::string& path,
                               const std::string& json) {
  // A large read waits long for its answer, so a handshake first shows that the member is awake, if
  // another could be asked.
  ConnectionPool& pool = pools_[attempt.member];
  struct Lease {
    ConnectionPool& pool;
    std::unique_ptr<HttpConnection> connection;
    bool is_writing = false;
    ~Lease() {
      // Closing the connection lets etcd drop a write that it has not begun.
      if (connection && !is_writing) pool.Keep(std::move(connection));
    }
  } lease{pool, kind == Kind::kLargeRead && members() > 1 ? nullptr : pool.Take()};
  if (!lease.connection) lease.connection = Connect(attempt.member);
  HttpConnection& connection = *lease.connection;
  co_await connection.AwaitSecured(attempt.connect_by);
  attempt.may_have_run = true;
  lease.is_writing = kind == Kind::kWrite;
  connection.Post(path, json);
  Bytes body = co_await connection.AwaitBody(attempt.answer_by);
  lease.is_writing = false;

  const unsigned status = connection.status();
  if (status == 200) co_return body;
  const std::string text = etcd_json::ParseErrorText(body);
  if (status == 400) Fail(Fault::kInvalid, "etcd rejected a request: {}", text);
  // The member checks for a leader before it does anything else.
  attempt.leaderless = text == "etcdserver: no leader";
  attempt.may_have_run = !attempt.leaderless;
  Fail(Fault::kUnreachable, "{}", text);
}

std::unique_ptr<HttpConnection> EtcdGateway::Connect(size_t member) {
  return std::make_unique<HttpConnection>(loop_, credentials_, addresses_[member]);
}

void EtcdGateway::UseNextMember() { member_ = (member_ + 1) % members(); }

Error EtcdGateway::GiveUpOn(size_t member, const Error& error) {
  if (member == member_) UseNextMember();
  // What broke one connection has most likely broken the rest.
  if (error.fault() != Fault::kTimeout) pools_[member].Clear();
  return Error(error.fault(), fmt::format("etcd at {}: {}", addresses_[member], error.what()));
}

}  // namespace harbor
