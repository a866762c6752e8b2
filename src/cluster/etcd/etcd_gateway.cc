#include "cluster/etcd/etcd_gateway.h"

#include <algorithm>
#include <set>

#include "cluster/etcd/etcd_json.h"
#include "core/runtime/backoff.h"
#include "core/runtime/call_counts.h"
#include "core/runtime/future.h"

namespace harbor {
namespace {

constexpr size_t kMaxInFlight = 8;
constexpr Duration kLargeReadLimit = 15s;
constexpr int kCallLimitInPatiences = 4;
constexpr Duration kElectionPause = 100ms;
constexpr Duration kLongestElectionPause = 400ms;

// Only the requests of a very large cluster have a whole MiB.
Duration TimeForSize(const std::string& json) {
  return static_cast<int64_t>(json.size() / kMiB) * 3s;
}

const char* MethodOf(EtcdGateway::Kind kind) {
  if (kind == EtcdGateway::Kind::kWrite) return "etcd.write";
  return kind == EtcdGateway::Kind::kRead ? "etcd.read" : "etcd.range";
}

}  // namespace

EtcdGateway::EtcdGateway(AsioLoop& loop, TlsCredentials& credentials,
                         std::vector<std::string> endpoints)
    : addresses_(std::move(endpoints)) {
  if (addresses_.empty()) Fail(Fault::kInvalid, "no etcd endpoints are given");
  for (std::string& address : addresses_) {
    constexpr std::string_view kScheme = "https://";
    if (address.starts_with(kScheme)) address.erase(0, kScheme.size());
    if (address.find('/') != std::string::npos) {
      Fail(Fault::kInvalid, "the etcd endpoint \"{}\" is not of the form host:port", address);
    }
    ParseHostPort(address);
    lines_.push_back(std::make_shared<MemberLine>(loop, credentials, address));
  }
  member_ = loop.Random() % addresses_.size();  // Spreads the nodes over the members.
}

EtcdGateway::EtcdGateway(const EtcdGateway& all, size_t member)
    : addresses_{all.addresses_.at(member)}, lines_{all.lines_.at(member)} {}

Task<Bytes> EtcdGateway::Post(Kind kind, std::string path, std::string json, size_t* answered_by) {
  const Duration least = kind == Kind::kLargeRead ? kLargeReadLimit : Duration{};
  const Instant deadline =
      Now() + std::max(least, kCallLimitInPatiences * patience()) + TimeForSize(json);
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
  const Request request{kind, std::move(path), std::move(json), deadline};
  co_return co_await TryMembers(request, answered_by);
}

// No member has the request twice at a time.
Task<Bytes> EtcdGateway::TryMembers(const Request& request, size_t* answered_by) {
  std::deque<Attempt> attempts;
  std::set<size_t> asked;
  Gather<Bytes> answers;
  Backoff election(kElectionPause, kLongestElectionPause);
  size_t refusals = 0;
  int factor = 1;  // Doubles with each time-out, in case the members are all just slow.
  while (true) {
    while (asked.contains(member_)) {
      UseNextMember();
    }
    const size_t member = member_;
    asked.insert(member);
    Attempt& latest = attempts.emplace_back(PlanAttempt(request, member, factor));
    answers.Add(attempts.size() - 1, TryOn(latest, request));
    const bool may_ask_more = request.kind == Kind::kRead && asked.size() < members();
    const Instant late = Now() + factor * lines_[member]->patience();
    auto answer = co_await answers.Next(may_ask_more && late < request.deadline ? late : kNever);
    if (!answer) {
      if (member == member_) UseNextMember();
      continue;
    }
    const Attempt& attempt = attempts[answer->tag];
    if (answered_by != nullptr) *answered_by = attempt.member;
    if (answer->result.ok() || answer->result.Is(Fault::kInvalid)) {
      co_return std::move(*answer->result);
    }
    asked.erase(attempt.member);
    const Error error = GiveUpOn(attempt.member, answer->result.error());
    const bool refused = error.fault() == Fault::kUnreachable && !attempt.leaderless;
    refusals = refused ? refusals + 1 : 0;
    if (request.kind == Kind::kWrite && attempt.may_have_run) throw error;
    if (refusals >= members() && asked.empty()) throw error;
    if (Now() + kElectionPause >= request.deadline) throw error;
    if (error.fault() == Fault::kTimeout) factor *= 2;
    // The others that could be asked may refuse again at once.
    if (attempt.leaderless || (refused && !asked.empty())) co_await election.Wait();
  }
}

EtcdGateway::Attempt EtcdGateway::PlanAttempt(const Request& request, size_t member,
                                              int factor) const {
  Attempt attempt{member, request.deadline, request.deadline};
  if (request.kind == Kind::kRead) return attempt;
  const Duration patience = factor * lines_[member]->patience();
  attempt.connect_by = std::min(request.deadline, Now() + patience);
  if (request.kind == Kind::kWrite) {
    attempt.answer_by =
        std::min(request.deadline, Now() + 2 * patience + TimeForSize(request.json));
  }
  return attempt;
}

Task<Bytes> EtcdGateway::TryOn(Attempt& attempt, const Request& request) {
  MemberLine& line = *lines_[attempt.member];
  struct Lease {
    MemberLine& line;
    std::unique_ptr<HttpConnection> connection;
    ~Lease() { line.Keep(std::move(connection)); }
  } lease{line, co_await line.Take(attempt.connect_by)};
  HttpConnection& connection = *lease.connection;
  CallCount& count = CallCounts()[MethodOf(request.kind)];
  ++count.calls;
  if (!connection.reusable()) ++count.dials;
  // A large read waits long for its answer, so the member first shows that it is awake, if another
  // could be asked.
  if (request.kind == Kind::kLargeRead && members() > 1 && connection.reusable()) {
    connection.Get("/version");
    co_await connection.AwaitBody(attempt.connect_by);
  }
  co_await connection.AwaitSecured(attempt.connect_by);
  attempt.may_have_run = true;
  connection.Post(request.path, request.json);
  Bytes body = co_await connection.AwaitBody(attempt.answer_by);

  const unsigned status = connection.status();
  if (status == 200) co_return body;
  const std::string text = etcd_json::ParseErrorText(body);
  if (status == 400) Fail(Fault::kInvalid, "etcd rejected a request: {}", text);
  // The member checks for a leader before it does anything else.
  attempt.leaderless = text == "etcdserver: no leader";
  attempt.may_have_run = !attempt.leaderless;
  Fail(Fault::kUnreachable, "{}", text);
}

std::unique_ptr<HttpConnection> EtcdGateway::ConnectForStream(size_t member) {
  CallCount& count = CallCounts()["etcd.watch"];
  ++count.calls;
  ++count.dials;
  return lines_[member]->ConnectForStream();
}

void EtcdGateway::UseNextMember() { member_ = (member_ + 1) % members(); }

Error EtcdGateway::GiveUpOn(size_t member, const Error& error) {
  if (member == member_) UseNextMember();
  // What broke one connection has most likely broken the rest.
  if (error.fault() != Fault::kTimeout) lines_[member]->Clear();
  return Error(error.fault(), fmt::format("etcd at {}: {}", addresses_[member], error.what()));
}

}  // namespace harbor
