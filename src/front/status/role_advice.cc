#include "front/status/role_advice.h"

namespace harbor {
namespace {

Advice Stopped(std::string problem, std::string action) {
  return {Severity::kCritical, "deposed", std::move(problem), std::move(action)};
}

Advice OnDeposed(const Report& report) {
  if (report.leader == report.cluster && !report.role.reserved().empty()) {
    return Stopped(
        "This cluster is deposed, and takes no writes. Another may have been promoted later.",
        "Run `harbor promote --force` on the one that was promoted last, and `harbor "
        "rejoin` on the other.");
  }
  if (!report.leader || report.leader == report.cluster) {
    return Stopped("This cluster is deposed, and takes no writes.",
                   "If another cluster is the primary, send clients there, and run `harbor rejoin` "
                   "here. If none is, run `harbor promote`.");
  }
  return Stopped(
      // A `rejoin` freezes a standby in this state too.
      fmt::format("This cluster takes no writes or entries. Either {} was promoted and has deposed "
                  "it, or a `harbor rejoin` here has not finished.",
                  *report.leader),
      fmt::format("If {0} is meant to be the primary, send clients there, and run `harbor rejoin "
                  "--from {0}` here, "
                  "which exports and drops the writes that {0} lacks. If not, `harbor promote "
                  "--force` here deposes {0} in turn.",
                  *report.leader));
}

}  // namespace

std::list<Advice> AdviseOnFrozenRole(const Report& report) {
  const RoleState& role = report.role;
  if (const auto* founding = role.As<roles::Founding>()) {
    return {{Severity::kCritical, "founding", fmt::format("No log is open: {}.", WaitOf(*founding)),
             RemedyFor(*founding) + "."}};
  }
  if (const auto* pausing = role.As<roles::Pausing>()) {
    return {
        Stopped(fmt::format("A switchover to {} has paused this cluster's writes.", pausing->heir),
                fmt::format("If it is no longer running, run `harbor switchover --to {}` again.",
                            pausing->heir))};
  }
  if (const auto* rebuilt = role.As<roles::Rebuilt>()) {
    return {Stopped(
        fmt::format("This cluster serves nothing: {} holds the data of an earlier one of its name.",
                    rebuilt->holder),
        "Promote that cluster if it is a standby. Then run `harbor rejoin --reseed` here, which "
        "first exports all that was written here.")};
  }
  if (role.cut_ms() != 0) {
    return {Stopped("A consistent promotion has stopped this cluster, and has not finished.",
                    "If it is no longer running, run `harbor promote --consistent` again, with the "
                    "same export.")};
  }
  if (role.Is<roles::Promoting>() || role.Is<roles::Cutting>()) {
    return {
        Stopped("A promotion has stopped this standby, and has not finished.",
                "If it is no longer running, run `harbor promote` again. To stay a standby, run "
                "`harbor rejoin`.")};
  }
  if (role.Is<roles::GoingBack>()) {
    return {
        Stopped("This cluster has begun to drop entries, and has not finished.",
                "If `harbor rejoin` is no longer running, run it again, with the same export.")};
  }
  if (role.Is<roles::Deposed>()) return {OnDeposed(report)};
  return {};
}

}  // namespace harbor
