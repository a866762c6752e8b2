#pragma once

// Made-up clusters, for tests.

#include "front/status/survey.h"
#include "node/core.h"

namespace harbor::fakes {

constexpr WallMs kNow = 1'800'000'000'000;

inline std::string NodeName(size_t i) { return fmt::format("n{}", i); }
inline NodeId Node(size_t i) { return NodeIdOf(NodeName(i)); }

template <class T>
void Put(View& view, const std::string& key, const T& value) {
  view.Merge({key, PackMeta(value), view.RevisionOf(key) + 1});
}

// 40 ms ahead of its peer "dr" on a primary, and 40 ms stale on a standby.
inline LogStatus HealthyLog(LogId id, Role role) {
  LogStatus log{.id = id, .epoch = Epoch{5}, .open = true, .role = role, .first = 1, .last = 100};
  log.writable = true;
  log.last_time_ms = kNow - 40;
  log.health = {.stripes_by_lost = {10}, .data_bytes = 1000, .surveyed = true};
  if (role == Role::kStandby) {
    log.source = "primary";
    log.staleness_ms = 40;
  } else {
    log.peers["dr"] = {.watermark = 90, .lag_ms = 40};
  }
  return log;
}

// Node i owns log i.
inline Survey HealthySurvey(Role role, uint32_t nodes) {
  Survey survey{.time_ms = kNow, .etcd_answers = true};
  Settings settings{.version = 1, .name = "east", .logs = nodes, .role = role};
  if (role == Role::kStandby) settings.code = {10, 4};
  if (role != Role::kStandby) settings.peers = {{.name = "dr"}};
  Put(survey.view, SettingsKey(), settings);
  for (uint32_t i = 0; i < nodes; ++i) {
    const std::string name = NodeName(i);
    const Member member{.name = name, .domain = name, .address = name + ":1", .up = true};
    Put(survey.view, MemberKey(name), member);
    Put(survey.view, OwnerKey(LogId{i}), Owner{Node(i), Epoch{5}});
    survey.readings[Node(i)] = {.status = {name, 3000, 1'000'000, {}, {HealthyLog(LogId{i}, role)}},
                                .time_ms = kNow,
                                .rates = Rates{}};
  }
  return survey;
}

inline void MarkDown(View& view, size_t node) {
  Member member = view.members.at(Node(node));
  member.up = false;
  member.since_ms = kNow - 5000;
  Put(view, MemberKey(member.name), member);
}

class FakeCore final : public Core {
 public:
  FakeCore(Network& network, MetaStore& meta, const Survey& survey, size_t node)
      : status(survey.readings.at(Node(node)).status),
        cluster_(network, meta, Node(node), survey.view) {
    server_.Identify({.node = Node(node)});
  }

  LogRouter& logs() override { std::abort(); }
  Cluster& cluster() override { return cluster_; }
  RpcServer& server() override { return server_; }
  NodeStatus Status() override { return status; }
  Duration active_lag() const override { return {}; }
  Task<std::optional<PrimaryMap>> FindPrimaryMap() override { co_return std::nullopt; }
  void SetFileUsers(std::map<std::string, UserRecord::Account> /*accounts*/) override {}
  Task<> Leave() override { co_return; }
  Task<> UntilDismissed() override { std::abort(); }

  NodeStatus status;

 private:
  Cluster cluster_;
  RpcServer server_;
};

}  // namespace harbor::fakes
