// See journal/bugs/library-sends-a-watched-transaction-elsewhere.md.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "testkit/simulator/client_ports.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

// A client watches a key and closes its connection. The key changes, and the client sends its
// transaction on another.
bool RunsUnchecked(bool switches_over) {
  Scenario scenario(MakePlan());
  Site* site = &scenario.primary();
  ClientPorts ports;
  const auto send = [&](std::vector<load::Command> commands) {
    Node& owner = scenario.Owner(*site);
    return *scenario.Attempt(ports.Exchange(owner, ClientPorts::User::kPlain, std::move(commands)));
  };
  scenario.RunFor(20s);
  ports.Join(*site);
  ports.Join(scenario.dr());
  scenario.RunFor(1ms);
  send({{"WATCH", "balance"}});
  send({{"SET", "balance", "newer"}});
  if (switches_over) {
    Operator user(scenario);
    user.Complete("a switchover", [&] { return user.Switchover(*site, scenario.dr()); });
    site = &scenario.dr();
  }
  send({{"MULTI"}, {"SET", "balance", "older"}, {"EXEC"}});
  return send({{"GET", "balance"}}).at(0).text == "older";
}

TEST(OpenBug, ALostWatchDoesNotFollowASwitchover) {
  ASSERT_FALSE(RunsUnchecked(/*switches_over=*/false));
  const bool is_unchecked = RunsUnchecked(/*switches_over=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_unchecked), "is_unchecked");
}

}  // namespace
}  // namespace harbor::simulate
