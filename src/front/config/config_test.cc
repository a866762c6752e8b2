#include "front/config/config.h"

#include <gtest/gtest.h>

#include <regex>

#include "front/config/machines.h"
#include "front/config/print.h"
#include "front/config/tunables.h"
#include "front/config/units.h"

namespace harbor {
namespace {

constexpr std::string_view kPath = "/site/east.toml";
constexpr std::string_view kFile = R"([cluster]
name = "east"
code = "2x"
logs = 2
role = "primary"
[log]
retention = "90s"
[[etcd]]
name = "e"
host = "a"
port = 1
peer_port = 2
[[nodes]]
name = "n0"
host = "a"
port = 3
client_port = 4
http_port = 5
[[nodes]]
name = "n1"
host = "b"
port = 3
client_port = 4
http_port = 5
data_dir = "../disks/b/"
)";

std::string Replaced(std::string_view from, std::string_view to) {
  std::string text(kFile);
  return text.replace(text.find(from), from.size(), to);
}

std::string ErrorOf(const std::string& text) {
  try {
    ParseConfig(text, kPath);
  } catch (const Error& error) {
    EXPECT_EQ(error.fault(), Fault::kInvalid);
    return error.what();
  }
  return "no error";
}

TEST(Config, AFileThatIsCutShortChangesNoUser) {
  const User user{.name = "payments",
                  .password_hash = HashPassword("secret"),
                  .access = Access::kReadWrite,
                  .confirms = true,
                  .follows = true};
  const std::string whole = std::string(kFile) + UserText(user);
  for (size_t size = kFile.size(); size < whole.size(); ++size) {
    const std::string cut = whole.substr(0, size);
    if (ErrorOf(cut) != "no error") continue;
    for (const User& read : ParseConfig(cut, kPath).clients.users) {
      EXPECT_TRUE(read == user) << cut.substr(kFile.size());
    }
  }
  EXPECT_TRUE(ParseConfig(whole, kPath).clients.users == std::vector{user});
}

TEST(Config, FillsInDefaultsAndResolvesPathsFromTheFile) {
  const Config config = ParseConfig(kFile, kPath);
  EXPECT_EQ(config.core.open_log.retention, 90s);
  EXPECT_EQ(config.core.initial.code, (Code{1, 1}));
  EXPECT_EQ(config.tls_dir, "/site/east-tls");
  EXPECT_EQ(config.Node("n0").data_dir, "/site/n0");
  EXPECT_EQ(config.Node("n1").data_dir, "/disks/b");
  EXPECT_EQ(config.Node("n1").domain, "b");
  EXPECT_EQ(config.Node("n1").link_address, "b:3");
}

TEST(Config, ReadsAFileSavedOnWindows) {
  const std::string text =
      "\xEF\xBB\xBF" + std::regex_replace(std::string(kFile), std::regex("\n"), "\r\n");
  EXPECT_EQ(ConfigText(ParseConfig(text, kPath)), ConfigText(ParseConfig(kFile, kPath)));
}

TEST(Config, NamesTheLineAndTheCause) {
  const std::tuple<const char*, const char*, const char*> cases[] = {
      {"retention", "retension", ":7: unknown key 'retension' in [log]; did you mean 'retention'?"},
      {"[log]", "[logs]", ":6: unknown key 'logs' in the file; did you mean 'log'?"},
      {"\"90s\"", "90", ":7: retention: '90' is not a time with a unit"},
      {"\"90s\"", "1.5", ":7: retention: expected a whole number, or text in quotes"},
      {"\"90s\"", "\"400d\"", ":7: retention: '400d' is outside the range 0 to 365d"},
      {"\"90s\"", "90s", ":7: "},
      {"logs = 2", "logs = 0", ":4: logs: 0 is not from 1 to 16384"},
      {"logs = 2", "", ":1: [cluster] needs the key 'logs'"},
      {"primary", "master", ":5: role: 'master' is not a role"},
      {"2x", "1x", ":3: code: '1x' is not a code"},
      {"2x", "rs(10,4)", ":3: rs(10,4) needs at least 14 nodes, and there are 2"},
      {"host = \"b\"", "host = \"b\"\ndomain = \"a\"",
       ":3: 2x needs 2 nodes with at most 1 in one"},
      {"\"n1\"", "\"n0\"", ":20: the name n0 is used twice"},
      {"\"n1\"", "\"../n1\"", ":20: name: '../n1' is not a name"},
      {"port = 3", "port = 1", ":16: the address a:1 is used twice"},
      {"port = 3", "port = 65536", ":16: port: 65536 is not a port"},
      {"[[etcd]]", "[etcd]", ":8: write each of 'etcd' as [[etcd]]"},
      {"[cluster]", "version = 2\nnew = 1\n[cluster]", ":1: this build reads only 'version = 1'"},
      {"[log]", "[[peers]]\nname = \"east\"\n[log]", ":7: a cluster cannot be its own peer"},
      {"[log]", "[storage]\ndisk_limit = \"1MiB\"\n[log]", ":7: disk_limit must be above"},
  };
  for (const auto& [from, to, expected] : cases) {
    const std::string error = ErrorOf(Replaced(from, to));
    EXPECT_TRUE(error.starts_with(std::string(kPath) + expected)) << to << " gave " << error;
  }
}

TEST(Config, KeepsAMisplacedPasswordOutOfItsError) {
  const std::string error = ErrorOf(
      std::string(kFile) + "[[users]]\nname = 'a'\naccess = 'admin'\npassword_hash = 'hunter2'");
  EXPECT_NE(error.find(":29: password_hash"), std::string::npos) << error;
  EXPECT_EQ(error.find("hunter2"), std::string::npos);
}

TEST(Config, ThePrintedFileReadsBackTheSame) {
  Config config = ParseConfig(kFile, kPath);
  SetTunable(config, "repair.floor_rate=100Mbit/s");
  config.core.initial.peers = {{"west", {"[::1]:9"}, {{"a\"\\\n", "é"}}, 5 * kMiB}};
  config.clients.users = {{"ann", HashPassword("secret"), Access::kReadWrite}};

  const Config again = ParseConfig(ConfigText(config), kPath);
  EXPECT_EQ(again.core.repair.floor_bytes_per_second, 12'500'000);
  EXPECT_EQ(again.core.initial.peers, config.core.initial.peers);
  EXPECT_EQ(ConfigText(again), ConfigText(config));
}

TEST(Config, EveryCommentedDefaultIsTheRealOne) {
  const std::string text = ConfigText(ParseConfig(kFile, kPath));
  const std::string uncommented =
      std::regex_replace(text, std::regex("\n# (?!listen)(\\w+ = )"), "\n$1");
  ASSERT_NE(uncommented, text);
  EXPECT_EQ(ConfigText(ParseConfig(uncommented, kPath)), text);
}

TEST(Units, ReadsSizesRatesAndTimes) {
  EXPECT_EQ(ParseSize("1.5 GB"), 1'500'000'000);
  EXPECT_EQ(ParseSize("64mib"), 64 * kMiB);
  EXPECT_EQ(ParseSize("4096"), 4096);
  EXPECT_EQ(ParseRate("8Mbit"), 1'000'000);
  EXPECT_EQ(ParseRate("8MB/s"), 8'000'000);
  for (const char* rate : {"100Mb/s", "1Gb/s", "100mb", "8Mib/s", "64 kb/s", "9600b/s", "0.1B/s"}) {
    EXPECT_THROW(ParseRate(rate), Error) << rate;
  }
  EXPECT_THROW(ParseDuration("0.0001ms"), Error);
  EXPECT_EQ(ParseDuration("0.25s"), 250ms);
  EXPECT_EQ(ParseDuration("7d"), 168h);
  for (const char* bad : {"", "-1MB", "1,5GB", "nan", "inf", "5M", "1e3", "99999999999TiB"}) {
    EXPECT_THROW(ParseSize(bad), Error) << bad;
  }
  EXPECT_THROW(ParseDuration("5m"), Error);
}

TEST(Machines, DealsNodesOutEvenlyOnFreePorts) {
  Config config = ParseConfig(kFile, kPath);
  const std::vector<Machine> machines = {ParseMachine("c/rack1"), ParseMachine("d")};
  AddNodes(config, machines, 3, 7400);
  AddNodes(config, machines, 1, 7400);

  const Config read = ParseConfig(ConfigText(config), kPath);
  EXPECT_EQ(read.Node("east-2").client_address(), "c:7410");
  EXPECT_EQ(read.Node("east-2").domain, "rack1");
  EXPECT_EQ(read.Node("east-3").client_address(), "d:7410");
  EXPECT_EQ(read.Node("east-5").client_address(), "c:7416");
}

}  // namespace
}  // namespace harbor
