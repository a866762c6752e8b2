#include "testkit/simulator/payers.h"

#include "core/base/slots.h"
#include "testkit/simulator/settle.h"

namespace harbor::simulate {
namespace {

using User = ClientPorts::User;

constexpr size_t kMostVisiting = 50;
constexpr const char* kPay =
    "local number = redis.call('GET', KEYS[2]) if number then return number end "
    "number = redis.call('INCR', KEYS[1]) redis.call('SET', KEYS[2], number) return number";

// 0 for nil.
int64_t NumberIn(const load::Reply& reply) {
  return reply.Is(load::Reply::Kind::kBulk) ? std::stoll(reply.text) : reply.integer;
}

}  // namespace

Payers::Payers(Deployment& deployment, User user) : deployment_(deployment), user_(user) {
  const LogMap map = deployment.plan().log_map();
  for (const LogId log : deployment.logs()) {
    if (!map.FirstSlotOf(log)) continue;
    Bytes key;
    for (size_t tag = 0; key.empty() || map.LogOf(SlotOf(key)) != log;) {
      key = fmt::format("account{{{}}}", tag++);
    }
    accounts_.push_back({log, key});
  }
}

void Payers::Start(Duration mean_gap) {
  load_.Cancel();
  load_.Spawn(Generate(mean_gap));
}

void Payers::Stop() {
  load_.Cancel();
  deployment_.Await("the payers' replies", [this] { return visiting_ == 0; });
}

Task<> Payers::Generate(Duration mean_gap) {
  sim::Rng& rng = deployment_.rng();
  while (true) {
    co_await Sleep(rng.Between(0us, 2 * mean_gap));
    Account& account = rng.Pick(accounts_);
    for (Site& site : deployment_.sites()) {
      for (Node& node : site.nodes()) {
        const bool is_asked = node.Find(account.log) ? rng.Chance(0.8) : rng.Chance(0.02);
        if (is_asked && visiting_ < kMostVisiting) visits_.Spawn(Visit(site, node, account));
      }
    }
  }
}

// Some are tried again, as by an application that was not told the outcome.
Bytes Payers::DrawReceipt(Account& account) {
  sim::Rng& rng = deployment_.rng();
  const size_t number =
      rng.Chance(0.3) ? receipts_ - rng.Between(0, std::min<size_t>(receipts_, 30)) : ++receipts_;
  Bytes receipt = fmt::format("{}:{}", account.key, number);
  ++account.tries_that_may_stand[receipt];
  return receipt;
}

Task<> Payers::Visit(Site& site, Node& node, Account& account) {
  sim::Rng& rng = deployment_.rng();
  std::vector<Bytes> receipts(rng.Between(1, 3));
  std::vector<load::Command> commands;
  for (Bytes& receipt : receipts) {
    if (rng.Chance(0.5)) receipt = DrawReceipt(account);
    commands.push_back(receipt.empty() ? load::Command{"GET", account.key}
                                       : load::Command{"EVAL", kPay, "2", account.key, receipt});
  }
  const Sent sent{site, account.highest, replaced_ == &site};
  ++visiting_;
  auto replies = co_await Try(ports_.Exchange(node, user_, std::move(commands)));
  --visiting_;
  if (!replies.ok()) co_return;
  deployment_.verdict().Require(replies->size() == receipts.size(),
                                "{} closed a confirming user's connection", node.name());
  for (size_t i = 0; i < replies->size(); ++i) {
    Judge(account, sent, receipts[i], (*replies)[i]);
  }
}

void Payers::Judge(Account& account, const Sent& sent, const Bytes& receipt,
                   const load::Reply& reply) {
  if (reply.IsError()) {
    const bool may_stand = reply.text.starts_with("UNCONFIRMED");
    unconfirmed_ += may_stand;
    if (!may_stand && !receipt.empty()) --account.tries_that_may_stand[receipt];
    return;
  }
  ++confirmed_;
  Verdict& verdict = deployment_.verdict();
  const int64_t number = NumberIn(reply);
  verdict.Require(!sent.replaced, "{} confirmed a command that was sent after it was replaced",
                  sent.site.name());
  if (receipt.empty()) {
    verdict.Require(number >= sent.highest, "a confirmed read of {} gave {} after {}", account.key,
                    number, sent.highest);
  } else {
    const Bytes& first = account.paid.try_emplace(number, receipt).first->second;
    verdict.Require(first == receipt, "{} and {} were both confirmed as payment {}", first, receipt,
                    number);
  }
  account.highest = std::max(account.highest, number);
}

void Payers::Audit(Site& primary) {
  for (const Account& account : accounts_) {
    AwaitSuccess(deployment_, "the audit of " + account.key,
                 [&] { return AuditAccount(primary, account); });
  }
}

Task<> Payers::AuditAccount(Site& primary, const Account& account) {
  Node* owner = primary.Owner(account.log);
  if (owner == nullptr) Fail(Fault::kNotOwner, "log {} is not served", Raw(account.log));
  std::vector<load::Command> read = {{"MGET", account.key}};
  for (const auto& [receipt, tries] : account.tries_that_may_stand) {
    read[0].push_back(receipt);
  }
  // A plain user, since a promoted site may have no peer.
  const load::Reply reply = (co_await ports_.Exchange(*owner, User::kPlain, read)).at(0);
  if (reply.IsError()) throw Error(Fault::kUnavailable, reply.text);

  Verdict& verdict = deployment_.verdict();
  const int64_t count = NumberIn(reply.At(0));
  verdict.Require(count >= account.highest, "{} has {} payments of {}, but {} were confirmed",
                  primary.name(), count, account.key, account.highest);
  std::map<int64_t, Bytes> held;
  for (size_t i = 1; i < reply.items.size(); ++i) {
    const Bytes& receipt = read[0][i + 1];
    if (reply.At(i).Is(load::Reply::Kind::kNil)) continue;
    verdict.Require(account.tries_that_may_stand.at(receipt) > 0, "{} was refused, but is paid",
                    receipt);
    held[NumberIn(reply.At(i))] = receipt;
  }
  verdict.Require(std::ssize(held) == count, "{} counts {} payments, but has {} receipts",
                  account.key, count, held.size());
  for (const auto& [number, receipt] : account.paid) {
    verdict.Require(held[number] == receipt, "{} has lost {}, which was confirmed as payment {}",
                    primary.name(), receipt, number);
  }
}

}  // namespace harbor::simulate
