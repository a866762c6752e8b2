// The verbs for encryption at rest.

#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/operate/data_key.h"
#include "cli/verbs/archive_key.h"
#include "cli/verbs/checkpoints.h"
#include "cli/verbs/sealed_lines.h"
#include "cli/verbs/setup.h"
#include "cluster/members/records/levels.h"
#include "front/config/print.h"
#include "front/status/words.h"

namespace harbor {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kCheckpointPause = 1s;

KeyId KeyInUse(Admin& admin) { return admin.view().settings.data_key.value_or(KeyId{}); }

// A ring that is behind the cluster's would lose keys if it were changed and then deployed.
void RequireLatest(const DataKeys& ring, Admin& admin) {
  // Another operator may take such a key into use before this ring is deployed.
  for (auto& [name, held] : admin.Run(AskNodesForKeys(admin.site()))) {
    if (!held.ok()) continue;
    for (const KeyId key : held->in_ring) {
      if (ring.live.contains(key) || ring.retired.contains(key)) continue;
      Fail(Fault::kRefused, "the ring here lacks key {}, which {} has; copy the latest ring here",
           KeyName(key), name);
    }
  }
  const KeyId in_use = KeyInUse(admin);
  if (in_use == KeyId{} || ring.live.contains(in_use)) return;
  Fail(Fault::kRefused, "the ring here lacks key {}, which {} uses; copy the latest ring here",
       KeyName(in_use), admin.config().name());
}

void TakeIntoUse(Admin& admin, KeyId key) {
  const std::vector<std::string> down = admin.Run(UseDataKey(admin.site(), key));
  fmt::print(
      "{} encrypts what it writes with key {}. `harbor keys rewrite` does so for what it has "
      "stored.\n",
      admin.config().name(), KeyName(key));
  if (!down.empty())
    fmt::print("These are down, and need this ring to join again: {}\n", ListText(down));
}

class KeysVerb : public Verb {
 public:
  void Declare(CLI::App& app) override { AddConfigOption(app, path_); }

 protected:
  const std::string& path() const { return path_; }

 private:
  std::string path_;
};

class KeysEnable : public KeysVerb {
 public:
  void Declare(CLI::App& app) override {
    KeysVerb::Declare(app);
    options_.Declare(app);
  }

  int Run() override {
    Admin admin(path());
    admin.Run(admin.site().RefreshToChange());
    // The release before refuses a file with [keys].
    RequireLevel(admin.view().settings, FormatLevel::kContinuity);
    if (!admin.config().keys) {
      if (KeyInUse(admin) != KeyId{}) {
        Fail(Fault::kRefused,
             "{} is encrypted already, and {} lacks its [keys]; copy the latest file here",
             admin.config().name(), path());
      }
      EditConfig(path(), [this](Config config, const std::string& text) {
        if (config.keys) return text;
        config.keys = CreateKeys(config, options_.Choices());
        return text + KeysText(config);
      });
    }
    const Config config = LoadConfig(path());
    const DataKeys ring = ReadRing(config, ReadMasterKey(config));
    RequireLatest(ring, admin);
    fmt::print("{}", WhatToKeep(config));
    TakeIntoUse(admin, KeyInUse(admin) == KeyId{} ? ring.newest() : KeyInUse(admin));
    return kExitSuccess;
  }

 private:
  KeyOptions options_;
};

class KeysRotate : public KeysVerb {
 public:
  int Run() override {
    Admin admin(path());
    admin.Run(admin.site().RefreshToChange());
    if (KeyInUse(admin) == KeyId{}) {
      Fail(Fault::kRefused, "{} is not encrypted; run `harbor keys enable`", admin.config().name());
    }
    const DataKeys ring = EditRing(admin.config(), [&admin](DataKeys& keys) {
      RequireLatest(keys, admin);
      // Otherwise an earlier run has added one, which may be on some machines by now.
      if (keys.newest() == KeyInUse(admin)) keys.AddNew();
    });
    TakeIntoUse(admin, ring.newest());
    fmt::print("Keep a copy of the new ring, {}, away from this site.\n",
               admin.config().keys.value().ring.string());
    return kExitSuccess;
  }
};

Task<> CheckpointAll(Admin& admin) {
  for (const auto checkpoint : {CheckpointLogs, CheckpointStreams}) {
    for (auto& outcome : co_await checkpoint(admin)) {
      *outcome;
    }
  }
}

// Whether the log can go back to tables from before the moment at which it ended at `end`. It must
// have taken a checkpoint since. If it has not grown, going back takes that one or a later one.
bool MayGoBackBefore(const LogDescription& log, Position end) {
  const bool has_grown = log.end.position != end;
  return has_grown ? log.earliest_rewind <= end : log.earliest_rewind < end;
}

// The sites for which a log may be keeping an old checkpoint.
std::vector<std::string> SitesAwaitedBy(const LogDescription& log) {
  std::set<std::string> names;
  if (log.settings.TakesEntries() && !log.origin.name.empty()) names.insert(log.origin.name);
  for (const Peer& peer : log.settings.peers) {
    names.insert(peer.name);
  }
  return {names.begin(), names.end()};
}

// Invariant: after a rewrite that succeeded, no log can go back to before it. One that did would
// apply the deletes again, and store the names in them with whichever key is in use by then.
Task<> DropEarlierCheckpoints(Admin& admin) {
  const std::vector<LogDescription> rewritten = co_await admin.site().DescribeLogs();
  co_await CheckpointAll(admin);
  const Instant give_up = Now() + Site::kPatience;
  while (true) {
    const std::vector<LogDescription> logs = co_await admin.site().DescribeLogs();
    size_t log = 0;
    while (log < logs.size() && !MayGoBackBefore(logs[log], rewritten.at(log).end.position)) {
      ++log;
    }
    if (log == logs.size()) co_return;
    if (Now() >= give_up) {
      Fail(Fault::kUnavailable,
           "the data is rewritten, but log {} can still go back to before that, so this does not "
           "count for an erasure. Mirroring with {} is behind or stopped. Bring that site back, or "
           "remove it as a peer, or promote this one if it is a standby. Then run this again",
           log, fmt::join(SitesAwaitedBy(logs[log]), " or "));
    }
    co_await Sleep(kCheckpointPause);
    co_await CheckpointAll(admin);
  }
}

class KeysRewrite : public KeysVerb {
 public:
  int Run() override {
    Admin admin(path());
    {
      Progress progress("rewrite");
      admin.Run(
          RewriteLogs(admin.site(), [&](size_t done, size_t all) { progress.Show(done, all); }));
    }
    admin.Run(DropEarlierCheckpoints(admin));
    fmt::print(
        "Rewrote {} with key {}. `harbor keys status` shows what peers, history and branches still "
        "keep.\n",
        CountText(admin.view().log_count(), "log", "logs"), KeyName(KeyInUse(admin)));
    return kExitSuccess;
  }
};

class KeysStatus : public KeysVerb {
 public:
  void Declare(CLI::App& app) override {
    KeysVerb::Declare(app);
    AddJsonFlag(app, json_);
  }

  int Run() override {
    Admin admin(path());
    const std::shared_ptr<Keyring> ring = OpenKeyring(admin.config());
    admin.site().SetKeys(StripeKeys(ring));
    auto nodes = admin.Run(AskNodesForKeys(admin.site()));
    const KeyId in_use = KeyInUse(admin);
    ring->Require(in_use);
    KeyUses uses = admin.Run(SurveyKeyUses(admin.site()));
    const std::vector<KeyId> live = ring->Reload();
    for (const KeyId key : live) {
      uses.users.try_emplace(key);
    }

    Json report{{"cluster", admin.config().name()},
                {"in_use", NameOrNull(in_use)},
                {"keys", Json::array()},
                {"problems", Json::array()}};
    for (const auto& [key, users] : uses.users) {
      report["keys"].push_back({{"key", NameOrNull(key)}, {"used_by", DescribeUsers(users)}});
    }
    for (const auto& [log, why] : uses.unknown) {
      report["problems"].push_back(fmt::format("log {} may use any key: {}", Raw(log), why));
    }
    for (auto& [name, held] : nodes) {
      if (!held.ok()) {
        report["problems"].push_back(fmt::format("{}: {}", name, held.error().what()));
      } else if (held->in_ring != live) {
        report["problems"].push_back(fmt::format("{} has another ring than the one here", name));
      }
    }
    json_ ? fmt::print("{}\n", report.dump()) : Print(report);
    return kExitSuccess;
  }

 private:
  static Json NameOrNull(KeyId key) { return key == KeyId{} ? Json() : Json(KeyName(key)); }

  static void Print(const Json& report) {
    const Json& in_use = report.at("in_use");
    fmt::print(
        "{} {}.\n", report.value("cluster", ""),
        in_use.is_null() ? "is not encrypted" : "encrypts with key " + in_use.get<std::string>());
    for (const Json& row : report.at("keys")) {
      const std::string users = row.value("used_by", "");
      fmt::print("  {:<16} {}\n", row.at("key").is_null() ? "not encrypted" : row.value("key", ""),
                 users.empty() ? "unused" : users);
    }
    for (const Json& problem : report.at("problems")) {
      fmt::print("{}\n", problem.get<std::string>());
    }
  }

  bool json_ = false;
};

class KeysRetire : public KeysVerb {
 public:
  void Declare(CLI::App& app) override {
    KeysVerb::Declare(app);
    app.add_option("key", name_, "A data key's name or number, as `keys status` shows it")
        ->required();
    app.add_option("--to", file_, "A new file for the key, which you then destroy")
        ->type_name("FILE")
        ->required();
  }

  int Run() override {
    Admin admin(path());
    const CipherKey key = Find(ReadRing(admin.config(), ReadMasterKey(admin.config())));
    admin.site().SetKeys(StripeKeys(OpenKeyring(admin.config())));
    admin.Run(RequireUnused(admin.site(), key.id()));
    EditRing(admin.config(), [&](DataKeys& keys) {
      RequireLatest(keys, admin);
      SaveKey(file_, key);
      if (keys.live.contains(key.id())) keys.Retire(key.id());
    });
    std::vector<std::string> holding;
    for (auto& [name, held] : admin.Run(AskNodesForKeys(admin.site()))) {
      if (!held.ok() || std::ranges::count(held->in_ring, key.id()) > 0) holding.push_back(name);
    }
    fmt::print(
        "Key {} has moved from the ring to {}. Replace every copy of the ring, and then destroy "
        "that file.\n",
        KeyName(key.id()), file_);
    if (!holding.empty()) fmt::print("These may still have the old ring: {}\n", ListText(holding));
    return kExitSuccess;
  }

 private:
  CipherKey Find(const DataKeys& ring) const {
    for (const auto& [id, key] : ring.live) {
      if (name_ == KeyName(id) || name_ == std::to_string(NumberOf(id))) return key;
    }
    Fail(Fault::kNotFound, "the ring has no data key '{}'; see `harbor keys status`", name_);
  }

  std::string name_;
  std::string file_;
};

class KeysUnretire : public KeysVerb {
 public:
  void Declare(CLI::App& app) override {
    KeysVerb::Declare(app);
    app.add_option("--from", file_, "The file that `keys retire` wrote")
        ->type_name("FILE")
        ->required();
  }

  int Run() override {
    const std::string text = ReadSecret({.file = file_}, ".").ToText();
    KeyId found{};
    EditRing(LoadConfig(path()), [&](DataKeys& keys) {
      const auto is_it = [&](KeyId id) {
        return CipherKey::FromText(text, file_, NumberOf(id)).id() == id;
      };
      const auto retired = std::ranges::find_if(keys.retired, is_it);
      if (retired == keys.retired.end())
        Fail(Fault::kRefused, "{} is no retired key of this ring", file_);
      found = *retired;
      keys.Add(CipherKey::FromText(text, file_, NumberOf(found)));
    });
    fmt::print(
        "Key {} is in the ring again. Copy that to every machine, and run `harbor keys status`.\n",
        KeyName(found));
    return kExitSuccess;
  }

 private:
  std::string file_;
};

class KeysRewrap : public KeysVerb {
 public:
  void Declare(CLI::App& app) override {
    KeysVerb::Declare(app);
    CLI::Option* file =
        app.add_option("--old-key-file", old_.file, "A file with the old master key")
            ->type_name("FILE");
    app.add_option("--old-key-command", old_.command, "A command that prints it")->excludes(file);
  }

  int Run() override {
    if (old_.empty())
      Fail(Fault::kInvalid, "name the old master key with --old-key-file or --old-key-command");
    Admin admin(path());
    const Config& config = admin.config();
    const CipherKey old = ReadSecret(old_, ".");
    admin.Run(admin.site().RefreshToChange());
    RequireLatest(ReadRing(config, old), admin);
    RewrapRing(config, old);
    fmt::print("The ring takes only the new master key. Deploy the ring and {} together.\n{}",
               path(), WhatToKeep(config));
    return kExitSuccess;
  }

 private:
  SecretSource old_;
};

class KeysDecrypt : public Verb {
 public:
  void Declare(CLI::App& app) override {
    app.add_option("export", file_, "A file from `rejoin` or `promote --consistent`")
        ->type_name("FILE")
        ->required();
    app.add_option("-c,--config", path_, "The file of a cluster that names the archive key")
        ->type_name("FILE");
    key_.DeclareForReading(app);
  }

  int Run() override {
    const std::optional<Config> config = path_ ? std::optional(LoadConfig(*path_)) : std::nullopt;
    const std::optional<CipherKey> key = key_.ToRead(config ? &*config : nullptr);
    std::ifstream in(file_);
    for (std::string line; std::getline(in, line);) {
      fmt::print("{}\n", OpenLine(line, key, file_));
    }
    if (!in.eof())
      Fail(Fault::kInvalid, "cannot read {}: {}", file_, std::generic_category().message(errno));
    return kExitSuccess;
  }

 private:
  std::string file_;
  std::optional<std::string> path_;
  ArchiveKey key_;
};

const RegisterVerb<KeysEnable> kEnable(
    {.name = "keys enable",
     .summary =
         "Make keys for a cluster that is serving, and encrypt all that it writes from now on",
     .example = "harbor keys enable -c demo/dr.toml"});

const RegisterVerb<KeysRotate> kRotate(
    {.name = "keys rotate",
     .summary = "Add a data key to the ring, and write with it from now on",
     .example = "harbor keys rotate -c demo/dr.toml"});

const RegisterVerb<KeysRewrite> kRewrite(
    {.name = "keys rewrite",
     .summary = "Store all present data again with the key in use, without what was deleted",
     .example = "harbor keys rewrite -c demo/dr.toml"});

const RegisterVerb<KeysStatus> kStatus({.name = "keys status",
                                        .summary = "Show what still uses each data key",
                                        .example = "harbor keys status -c demo/dr.toml"});

const RegisterVerb<KeysRetire> kRetire(
    {.name = "keys retire",
     .summary = "Take a data key that nothing uses out of the ring, for you to destroy",
     .example = "harbor keys retire -c demo/dr.toml 1 --to /dev/shm/old.key"});

const RegisterVerb<KeysUnretire> kUnretire(
    {.name = "keys unretire",
     .summary = "Put a retired key that was not destroyed back in the ring",
     .example = "harbor keys unretire -c demo/dr.toml --from old.key"});

const RegisterVerb<KeysRewrap> kRewrap(
    {.name = "keys rewrap",
     .summary = "Encrypt the ring with the new master key that the cluster's file names",
     .example = "harbor keys rewrap -c demo/dr.toml --old-key-file old-master.key"});

const RegisterVerb<KeysDecrypt> kDecrypt(
    {.name = "keys decrypt",
     .summary = "Print an encrypted export in plain",
     .example = "harbor keys decrypt -c demo/primary.toml lost.jsonl"});

}  // namespace
}  // namespace harbor
