#include "testkit/simulator/clients.h"

#include <spdlog/spdlog.h>

#include "testkit/simulator/deployment.h"
#include "testkit/simulator/upgrades.h"

namespace harbor::simulate {
namespace {

using Request = Clients::Request;

constexpr std::array kHotKeys = {"a0", "a1", "b0", "b1"};
// Strings that are changed in part, and a hash.
constexpr std::array kJournals = {"aj", "bj"};
constexpr BytesView kHash = "ah";
constexpr size_t kMostWaiting = 100;

Bytes ReceiptOf(uint64_t write) { return fmt::format("{}#{}", write % 3 == 0 ? 'b' : 'a', write); }

Bytes RandomValue(sim::Rng& rng, const Plan& plan) {
  const size_t most = plan.large_value_bytes;
  Bytes value(rng.Chance(0.02) ? rng.Between(1000, most) : rng.Between(8, 100), '\0');
  if (plan.every_value_bytes > 0) value.resize(plan.every_value_bytes);
  for (char& byte : value) {
    byte = static_cast<char>(rng.Next() & (plan.compressible ? 0x03 : 0xff));
  }
  return value;
}

class RecordingJob final : public Job {
 public:
  // Draws all it needs now, since Run may come on any thread.
  RecordingJob(sim::Rng& rng, Request request, uint64_t write, const Plan& plan,
               std::shared_ptr<uint64_t> connection)
      : request_(request),
        number_(write),
        connection_(std::move(connection)),
        brief_(write % 4 != 0) {
    keys_.assign(kHotKeys.begin(), kHotKeys.end());
    keys_.insert(keys_.end(), kJournals.begin(), kJournals.end());
    keys_.emplace_back(kHash);
    if (plan.ceiling == kLevelBelow) keys_.emplace_back(kList);
    keys_.push_back(ReceiptOf(rng.Between(0, write)));
    if (!writes()) return;
    observation.receipt = ReceiptOf(write);
    value_ = RandomValue(rng, plan);
    observation.written.checksum = Crc32c(value_);
    hot_key_ = rng.Pick(kHotKeys);
    lifetime_ms_ = rng.Chance(plan.expiring_share) ? rng.Between(1, 1500) : 0;
    deletes_ = !blind() && rng.Chance(0.1);
  }

  bool blind() const override { return request_ == Request::kBlindWrite; }
  bool brief() const override { return brief_; }
  const void* sender() const override { return connection_.get(); }
  size_t input_bytes() const override { return blind() ? value_.size() : 0; }
  bool writes() const { return blind() || request_ == Request::kReadThenWrite; }

  void Foresee(std::vector<ReadHint>& hints) const override {
    if (number_ % 7 == 0) return;  // As a script that declares no key.
    for (const Bytes& key : keys_) {
      hints.push_back({key});
    }
  }

  void Run(Transaction& transaction) override {
    Act(transaction);
    // Each job runs once, and after those that its connection sent before.
    HARBOR_CHECK(std::exchange(*connection_, number_) < number_);
  }

  Observation observation;

 private:
  void Act(Transaction& transaction) {
    observation.time = transaction.time();
    if (!blind()) Look(transaction);
    if (!writes()) return;
    transaction.SetString(observation.receipt, value_, 0);
    const Deadline deadline =
        lifetime_ms_ == 0 ? Deadline() : transaction.time().After(lifetime_ms_);
    if (!blind()) ChangeInPart(transaction, deadline);
    if (deletes_) {
      transaction.Delete(hot_key_);
    } else {
      transaction.SetString(hot_key_, observation.receipt, deadline);
    }
    transaction.EndEntry();
  }

  void ChangeInPart(Transaction& transaction, Deadline deadline) const {
    const BytesView journal = kJournals[number_ % 3 == 0];
    const Transaction::Key old = transaction.Get(journal);
    if (number_ % 5 == 0) {
      transaction.SetField(kHash, std::to_string(number_ % 400), observation.receipt);
      if (!deadline.never()) transaction.SetExpiry(kHash, deadline);
    } else if (number_ % 5 == 1) {
      transaction.SetExpiry(journal, deadline);
    } else if (old.value.size() > 2 * kKiB) {
      transaction.Delete(journal);
    } else {
      const size_t offset = number_ % 5 == 2 ? old.value.size() / 2 : old.value.size() + 100;
      transaction.SetRange(journal, old, offset, BytesView(value_).substr(0, 100));
    }
  }

  void Look(Transaction& transaction) {
    observation.seen.clear();  // A read that stopped at a large row goes on in a later state.
    if (request_ == Request::kReadAll) {
      observation.saw_all = true;
      for (std::optional<Bytes> from = ""; from;) {
        from = transaction.ScanKeys(Transaction::Type::kString, *from, [this](BytesView key, auto) {
          keys_.emplace_back(key);
          return true;
        });
      }
    }
    for (const Bytes& name : keys_) {
      const Transaction::Key key = transaction.Get(name);
      std::optional<Cell>& seen = observation.seen[name];
      if (key.type != Transaction::Type::kNone) seen = Cell{Crc32c(key.value), key.deadline};
    }
  }

  Request request_;
  uint64_t number_;
  std::shared_ptr<uint64_t> connection_;
  bool brief_;
  std::vector<Bytes> keys_;
  Bytes value_;
  Bytes hot_key_;
  WallMs lifetime_ms_ = 0;
  bool deletes_ = false;
};

// As BranchRouter does for a branch's log.
std::shared_ptr<ServedLog> FindForClient(const Node& node, LogId log) {
  const std::shared_ptr<ServedLog> served = node.Find(log);
  return served && IsBranchLog(log) && !served->settings().TakesWrites() ? nullptr : served;
}

Request DrawRequest(sim::Rng& rng, Role role) {
  using enum Request;
  if (rng.Chance(role == Role::kPrimary ? 0.65 : 0.05)) {
    return rng.OneOf({kBlindWrite, kReadThenWrite});
  }
  if (rng.Chance(0.02)) return kReadAll;
  return rng.OneOf({kRead, kRead, kRead, kReadInTurn, kConfirmLast, kReadLog});
}

}  // namespace

void Clients::Start(Duration mean_gap) {
  Stop();
  load_.Spawn(Generate(mean_gap));
}

Task<> Clients::Generate(Duration mean_gap) {
  sim::Rng& rng = deployment_.rng();
  while (true) {
    co_await Sleep(rng.Between(0us, 2 * mean_gap));
    const LogId log = rng.Pick(deployment_.logs());
    for (Site& site : deployment_.sites()) {
      SendToAllWhoServe(site, log);
      for (const auto& [of_branch, ledger] : site.branch_ledgers()) {
        if (ParentOf(of_branch) == log) SendToAllWhoServe(site, of_branch);
      }
    }
  }
}

void Clients::SendToAllWhoServe(Site& site, LogId log) {
  sim::Rng& rng = deployment_.rng();
  for (Node& node : site.nodes()) {
    const auto served = FindForClient(node, log);
    if (!served) continue;
    const Role role = served->settings().role.shown();
    if (role != Role::kPrimary && rng.Chance(0.6)) continue;
    const size_t burst = rng.Chance(0.1) ? rng.Between(2, 6) : 1;
    for (size_t sent = 0; sent < burst && waiting() < kMostWaiting; ++sent) {
      node.machine.Spawn(Ignore(Perform(site, node, log, DrawRequest(rng, role))));
    }
  }
}

Task<> Clients::Ignore(Task<Position> request) {
  const auto counted = waiting_;
  // A paused node takes its requests when it wakes.
  co_await Sleep(0s);
  (void)co_await Try(std::move(request));
}

Task<Position> Clients::Send(Site& site, Node& node, LogId log, Request request) {
  return node.machine.Call(Perform(site, node, log, request));
}

Task<Position> Clients::Send(Site& site, LogId log, Request request) {
  Node* owner = site.Owner(log);
  if (owner == nullptr) Fail(Fault::kNotOwner, "log {} is not served", Raw(log));
  co_return co_await Send(site, *owner, log, request);
}

Task<Position> Clients::Perform(Site& site, Node& node, LogId log, Request request) {
  const std::shared_ptr<ServedLog> served = FindForClient(node, log);
  if (!served) Fail(Fault::kNotOwner, "{} does not serve log {}", node.name(), Raw(log));
  Ledger& ledger = site.ledger(log);
  const bool is_dropped = IsBranchLog(log) && site.dropped_branches.contains(BranchNumberOf(log));
  Position position = 0;
  if (request == Request::kReadLog) {
    position = co_await ReadLog(ledger, *served);
  } else if (request == Request::kConfirmLast) {
    const Ledger::Start start = ledger.Begin();
    position = co_await served->ConfirmLast();
    ledger.Answered(start, position, {});
  } else {
    position = co_await RunJob(ledger, served, request);
  }
  if (request == Request::kBlindWrite || request == Request::kReadThenWrite) {
    deployment_.monitor().RequireFullWidth(site, log, position, "an acknowledgement");
  }
  deployment_.verdict().Require(!is_dropped, "{} answers after it was dropped", ledger.name());
  ++answered_;
  co_return position;
}

std::shared_ptr<uint64_t> Clients::ConnectionTo(const std::shared_ptr<ServedLog>& log) {
  std::erase_if(connections_, [](const auto& open) { return open.first.expired(); });
  const auto connections = connections_.try_emplace(log).first;
  auto& connection = connections->second[writes_ / 2 % connections->second.size()];
  if (!connection) connection = std::make_shared<uint64_t>();
  return connection;
}

Task<Position> Clients::RunJob(Ledger& ledger, std::shared_ptr<ServedLog> log, Request request) {
  const bool in_turn = request != Request::kRead && request != Request::kReadAll;
  auto connection = in_turn ? ConnectionTo(log) : std::make_shared<uint64_t>();
  const auto job = std::make_shared<RecordingJob>(deployment_.rng(), request, ++writes_,
                                                  deployment_.plan(), std::move(connection));
  job->is_patient = writes_ % 2 == 0;
  const Ledger::Start start = ledger.Begin();
  auto position = co_await (in_turn ? log->Submit(job) : log->Read(job)).Outcome();
  spdlog::debug("{}: request {} {} -> {}", ledger.name(), Raw(request), job->observation.receipt,
                position.ok() ? std::to_string(*position) : position.error().what());
  if (position.ok()) {
    ledger.Answered(start, *position, std::move(job->observation));
  } else if (job->writes() && !position.Is(Fault::kUnknownOutcome)) {
    ledger.Refused(job->observation.receipt);
  }
  co_return *position;
}

Task<Position> Clients::ReadLog(Ledger& ledger, ServedLog& log) {
  sim::Rng& rng = deployment_.rng();
  const Position back = std::min(ledger.floor(), rng.OneOf<Position>({3, 30, 300}));
  const Position from = ledger.floor() + 1 - rng.Between(0, back);
  const Ledger::Start start = ledger.Begin();
  const auto runs = co_await log.ReadLog(from, rng.Between(1, 8 * kKiB), Priority::kRead);
  Position next = from;
  for (const auto& run : runs) {
    deployment_.verdict().Require(run->first == next, "{}: a log read gave {} instead of {}",
                                  ledger.name(), run->first, next);
    if (ledger.Begin().branch == start.branch) ledger.SawRun(*run);
    next = run->last + 1;
  }
  co_return next - 1;
}

}  // namespace harbor::simulate
