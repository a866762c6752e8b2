#include "testkit/world/etcd.h"

#include <algorithm>

#include "cluster/members/records/checked_store.h"
#include "cluster/members/records/record_check.h"

namespace harbor::sim {

constexpr Duration kCallTimeout = 2s;
constexpr Duration kWatchTime = 3s;

class Etcd::Client final : public CheckedStore {
 public:
  Client(Etcd& etcd, const Host& host, const SimLoop& loop)
      : etcd_(etcd), host_(host), loop_(loop), member_(etcd.clients_++ % kMembers) {}

  void SwitchMember() override { member_ = (member_ + 1) % kMembers; }

  std::vector<Task<std::string>> AskEachForItsRun() override {
    std::vector<Task<std::string>> questions;
    questions.reserve(kMembers);
    for (size_t member = 0; member < kMembers; ++member) {
      const auto serve = [this, member](auto reply) { reply(std::to_string(etcd_.runs_[member])); };
      questions.push_back(Ask<std::string>(0s, kCallTimeout, serve));
    }
    return questions;
  }

 private:
  Task<Outcome> CommitStored(Transaction transaction) override {
    const bool late = !transaction.put.empty() && etcd_.rng_.Chance(etcd_.late_commit_chance);
    const Duration delay = late ? kCallTimeout + etcd_.rng_.Between(0s, 3s) : 0s;
    return Ask<Outcome>(delay, kCallTimeout,
                        [this, transaction = std::move(transaction)](auto reply) {
                          reply(etcd_.ApplyStored(member_, transaction));
                        });
  }

  Task<Changes> WatchStored(std::string prefix, Revision since) override {
    const Duration timeout = since == 0 ? kCallTimeout : kWatchTime + kCallTimeout;
    return Ask<Changes>(0s, timeout, [this, prefix = std::move(prefix), since](auto reply) {
      if (etcd_.stale_reply_chance > 0 && etcd_.rng_.Chance(etcd_.stale_reply_chance)) {
        return reply(etcd_.Read(member_, prefix, 0, 1 + etcd_.rng_.Below(etcd_.revision_)));
      }
      if (since == 0) return reply(etcd_.Read(member_, prefix, 0, etcd_.revision_));
      etcd_.AddWatcher({member_, prefix, since, Now() + kWatchTime, reply});
    });
  }

  Task<std::vector<Record>> ReadMember(size_t member, std::string prefix, Revision at) override {
    return Ask<std::vector<Record>>(0s, kCallTimeout, [this, member, prefix, at](auto reply) {
      if (at > etcd_.revision_) return;
      std::vector<Record> records = etcd_.Read(member, prefix, 0, at).records;
      std::erase_if(records,
                    [&](const Record& one) { return !prefix.ends_with('/') && one.key != prefix; });
      reply(std::move(records));
    });
  }

  std::vector<std::string> MemberNames() const override { return {"etcd-0", "etcd-1", "etcd-2"}; }

  bool Reachable() const {
    return !etcd_.down && !host_.isolated && !etcd_.cut_off.contains(host_.name);
  }
  Duration Latency() const { return etcd_.rng_.Between(50us, etcd_.latency); }

  // Runs `serve` at the server, with a function that sends the answer back.
  template <class T, class Serve>
  Task<T> Ask(Duration delay, Duration timeout, Serve serve) {
    Loop* caller = Loop::current;
    const Future<T> answer;
    ++etcd_.counts_.calls;
    const auto reply = [this, caller, answer](T value) {
      if constexpr (std::is_same_v<T, Changes>) etcd_.counts_.records += value.records.size();
      if (!Reachable() || etcd_.rng_.Chance(etcd_.lost_reply_chance)) return;
      caller->At(Now() + Latency(), [answer, value = std::move(value)] { answer.Set(value); });
    };
    if (Reachable() && !loop_.stopped()) {
      etcd_.loop_.At(Now() + delay + Latency(),
                     [this, serve = std::move(serve), reply, wipes = etcd_.wipes_] {
                       if (!etcd_.down && etcd_.wipes_ == wipes) serve(reply);
                     });
    } else if (etcd_.rng_.Chance(0.5)) {
      co_await Sleep(Latency());
      Fail(Fault::kUnreachable, "etcd refused the connection");
    }
    const Loop::TimerId timer = caller->At(
        Now() + timeout, [answer] { answer.Set(Error(Fault::kTimeout, "etcd did not answer")); });
    T value = co_await answer.Get();
    caller->Cancel(timer);
    co_return value;
  }

  Etcd& etcd_;
  const Host& host_;
  const SimLoop& loop_;
  size_t member_;
};

std::unique_ptr<MetaStore> Etcd::Connect(const Host& host, const SimLoop& loop) {
  return std::make_unique<Client>(*this, host, loop);
}

void Etcd::Wipe() {
  ++wipes_;
  for (size_t member = 0; member < kMembers; ++member) {
    Restart(member);
  }
  revision_ = 1;
  records_.clear();
  versions_.clear();
  watchers_.clear();
}

std::function<void()> Etcd::Backup() {
  return [this, revision = revision_, records = records_, versions = versions_] {
    Wipe();
    revision_ = revision;
    records_ = records;
    versions_ = versions;
  };
}

void Etcd::FlipBit(size_t member, const std::string& key, size_t bit) {
  Version& version = versions_.at(key).back();
  Bytes value = version.On(member);
  bit %= 8 * value.size();
  value[bit / 8] = static_cast<char>(value[bit / 8] ^ (1 << bit % 8));
  version.damaged[member] = std::move(value);
}

bool Etcd::IsDamaged(const std::string& key) const {
  return !versions_.at(key).back().damaged.empty();
}

void Etcd::Unseal() {
  for (auto& [key, record] : records_) {
    versions_.at(key).back().value = record.value;
    if (!record.value.empty()) record.check = MetaStore::Check::kAbsent;
  }
}

void Etcd::Lose(const std::string& key) {
  records_.erase(key);
  versions_.erase(key);
}

const Bytes& Etcd::Version::On(size_t member) const {
  const auto found = damaged.find(member);
  return found == damaged.end() ? value : found->second;
}

MetaStore::Record Etcd::Get(const std::string& key) const {
  const auto found = records_.find(key);
  return found == records_.end() ? MetaStore::Record{key} : found->second;
}

MetaStore::Outcome Etcd::Apply(const MetaStore::Transaction& transaction) {
  MetaStore::Transaction sealed = transaction;
  for (auto& [key, value] : sealed.put) {
    value = SealRecord(key, value);
  }
  MetaStore::Outcome outcome = ApplyStored(0, sealed);
  for (MetaStore::Record& record : outcome.got) {
    record = Get(record.key);
  }
  return outcome;
}

MetaStore::Outcome Etcd::ApplyStored(size_t member, const MetaStore::Transaction& transaction) {
  MetaStore::Outcome outcome;
  outcome.applied = std::ranges::all_of(transaction.expect, [&](const auto& expected) {
    return Get(expected.first).revision == expected.second;
  });
  if (outcome.applied && !transaction.put.empty()) {
    ++revision_;
    MetaStore::Transaction opened = transaction;
    for (auto& [key, value] : opened.put) {
      versions_[key].push_back({revision_, value});
      records_[key] = OpenRecord({key, value, revision_}, revision_);
      value = records_[key].value;
    }
    if (on_commit) on_commit(opened);
    AnswerWatchers();
  }
  outcome.revision = revision_;
  for (const std::string& key : transaction.get) {
    MetaStore::Record& got = outcome.got.emplace_back(key, "", Get(key).revision);
    if (got.revision != 0) got.value = versions_.at(key).back().On(member);
  }
  return outcome;
}

MetaStore::Changes Etcd::Read(size_t member, const std::string& prefix, MetaStore::Revision since,
                              MetaStore::Revision at) const {
  MetaStore::Changes changes{.through = at};
  for (const auto& [key, versions] : versions_) {
    if (versions.back().revision <= since || !key.starts_with(prefix)) continue;
    const auto later = std::ranges::upper_bound(versions, at, {}, &Version::revision);
    if (later == versions.begin()) continue;
    changes.records.push_back({key, std::prev(later)->On(member), std::prev(later)->revision});
  }
  return changes;
}

void Etcd::AddWatcher(Watcher watcher) {
  loop_.At(watcher.until, [this] { AnswerWatchers(); });
  watchers_.push_back(std::move(watcher));
  AnswerWatchers();
}

void Etcd::AnswerWatchers() {
  std::erase_if(watchers_, [this](const Watcher& watcher) {
    MetaStore::Changes changes = Read(watcher.member, watcher.prefix, watcher.since, revision_);
    if (changes.records.empty() && Now() < watcher.until) return false;
    watcher.reply(std::move(changes));
    return true;
  });
}

}  // namespace harbor::sim
