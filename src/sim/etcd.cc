#include "sim/etcd.h"

namespace harbor::sim {

constexpr Duration kCallTimeout = 2s;
constexpr Duration kWatchTime = 3s;

class Etcd::Client final : public MetaStore {
 public:
  Client(Etcd& etcd, const Host& host, const SimLoop& loop)
      : etcd_(etcd), host_(host), loop_(loop) {}

  Task<Outcome> Commit(Transaction transaction) override {
    const bool late = !transaction.put.empty() && etcd_.rng_.Chance(etcd_.late_commit_chance);
    const Duration delay = late ? kCallTimeout + etcd_.rng_.Between(0s, 3s) : 0s;
    return Ask<Outcome>(delay, kCallTimeout,
                        [this, transaction = std::move(transaction)](auto reply) {
                          reply(etcd_.Apply(transaction));
                        });
  }

  Task<Changes> Watch(std::string prefix, Revision since) override {
    const Duration timeout = since == 0 ? kCallTimeout : kWatchTime + kCallTimeout;
    return Ask<Changes>(0s, timeout, [this, prefix = std::move(prefix), since](auto reply) {
      if (since == 0) return reply(etcd_.ChangesSince(prefix, 0));
      etcd_.AddWatcher({prefix, since, Now() + kWatchTime, reply});
    });
  }

 private:
  bool Reachable() const {
    return !etcd_.down && !host_.isolated && !etcd_.cut_off.contains(host_.name);
  }
  Duration Latency() const { return etcd_.rng_.Between(50us, etcd_.latency); }

  // Runs `serve` at the server, with a function that sends the answer back.
  template <class T, class Serve>
  Task<T> Ask(Duration delay, Duration timeout, Serve serve) {
    Loop* caller = Loop::current;
    const Future<T> answer;
    const auto reply = [this, caller, answer](T value) {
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
};

std::unique_ptr<MetaStore> Etcd::Connect(const Host& host, const SimLoop& loop) {
  return std::make_unique<Client>(*this, host, loop);
}

void Etcd::Wipe() {
  ++wipes_;
  revision_ = 1;
  records_.clear();
  watchers_.clear();
}

MetaStore::Record Etcd::Get(const std::string& key) const {
  const auto found = records_.find(key);
  return found == records_.end() ? MetaStore::Record{key} : found->second;
}

MetaStore::Outcome Etcd::Apply(const MetaStore::Transaction& transaction) {
  MetaStore::Outcome outcome;
  outcome.applied = std::ranges::all_of(transaction.expect, [&](const auto& expected) {
    return Get(expected.first).revision == expected.second;
  });
  if (outcome.applied && !transaction.put.empty()) {
    ++revision_;
    for (const auto& [key, value] : transaction.put) {
      records_[key] = {key, value, revision_};
    }
    if (on_commit) on_commit(transaction);
    AnswerWatchers();
  }
  outcome.revision = revision_;
  for (const std::string& key : transaction.get) {
    outcome.got.push_back(Get(key));
  }
  return outcome;
}

MetaStore::Changes Etcd::ChangesSince(const std::string& prefix, MetaStore::Revision since) const {
  MetaStore::Changes changes{.through = revision_};
  for (const auto& [key, record] : records_) {
    if (record.revision > since && key.starts_with(prefix)) changes.records.push_back(record);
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
    MetaStore::Changes changes = ChangesSince(watcher.prefix, watcher.since);
    if (changes.records.empty() && Now() < watcher.until) return false;
    watcher.reply(std::move(changes));
    return true;
  });
}

}  // namespace harbor::sim
