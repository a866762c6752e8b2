// The verbs that change users: at every site that may lead, or only in one cluster's file.

#include "cli/operate/users.h"
#include "cli/verbs/admin.h"
#include "cli/verbs/setup.h"
#include "core/system/posix_disk.h"
#include "front/config/print.h"
#include "front/config/recorded_users.h"
#include "front/config/units.h"

namespace harbor {
namespace {

CLI::Option* AddAccessOption(CLI::App& app, std::string& access) {
  return app.add_option("--access", access, "read-only, read-write or admin");
}

CLI::Option* AddPasswordOption(CLI::App& app, std::string& file) {
  return app
      .add_option("--password-file", file,
                  "Its first line is the password. If it is missing, it is made with a random one")
      ->type_name("FILE");
}

enum class Confirming : uint8_t { kNever, kWhenAvailable, kAlways };

void AddConfirmOption(CLI::App& app, std::optional<Confirming>& confirms) {
  CLI::Option* on = app.add_flag_callback(
      "--confirm", [&confirms] { confirms = Confirming::kAlways; },
      "Hold each of the user's replies until a peer has confirmed it");
  CLI::Option* off = app.add_flag_callback(
      "--no-confirm", [&confirms] { confirms = Confirming::kNever; },
      "Answer once this cluster has committed, as for a new user");
  off->excludes(on);
  app.add_flag_callback(
         "--confirm-when-available", [&confirms] { confirms = Confirming::kWhenAvailable; },
         "As --confirm, but answer from this site alone while the standby is away. A disaster "
         "loses those writes. Needs a witness")
      ->excludes(on)
      ->excludes(off);
}

void SetConfirming(User& user, Confirming confirming) {
  user.confirms = confirming != Confirming::kNever;
  user.may_be_alone = confirming == Confirming::kWhenAvailable;
}

void AddFollowOption(CLI::App& app, std::optional<bool>& follows) {
  CLI::Option* on = app.add_flag_callback(
      "--follow", [&follows] { follows = true; },
      "Send the user to whichever site is the primary, as for a new read-write user");
  app.add_flag_callback(
         "--local", [&follows] { follows = false; },
         "Serve the user at this site, whatever its role")
      ->excludes(on);
}

std::string HashOfPasswordIn(const std::string& file) {
  if (!std::filesystem::exists(file)) {
    WriteWholeFile(std::filesystem::absolute(file), NewPassword() + "\n", 0600);
  }
  return HashPassword(ReadPassword(file));
}

bool HasPasswordIn(const std::string& file, const User& user) {
  return std::filesystem::exists(file) && PasswordMatches(ReadPassword(file), user.password_hash);
}

class UserVerb : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("name", name_, "The user's name")->required();
    app.add_flag("--file", only_file_,
                 "Change only the file, as for a cluster that has not started. A user that the "
                 "cluster has recorded overrides it");
  }

  int Run() override {
    only_file_ ? EditFile() : Record();
    return kExitSuccess;
  }

 protected:
  // Yields the user as it is to be, or none, given those in force.
  virtual std::optional<User> Change(const std::vector<User>& users) = 0;
  virtual std::string_view done() const = 0;

  User Existing(const std::vector<User>& users) const {
    const User* user = FindUser(users, name_);
    if (user == nullptr) Fail(Fault::kNotFound, "{} has no user named '{}'", path_, name_);
    return *user;
  }

  std::string path_;
  std::string name_;
  bool only_file_ = false;
  bool was_removed_ = false;  // By the cluster's records.

 private:
  void EditFile() {
    EditConfig(path_, [&](const Config& config, const std::string& text) {
      const std::optional<User> user = Change(config.clients.users);
      if (user && user->may_be_alone) {
        Fail(Fault::kRefused,
             "--confirm-when-available needs a witness, so a file cannot hold it; see `harbor "
             "witness add`");
      }
      const std::string entry = user ? UserText(*user) : "";
      const bool is_new = FindUser(config.clients.users, name_) == nullptr;
      return is_new ? text + entry : ReplaceEntry(text, "users", name_, entry);
    });
    fmt::print("{} the user {}. Each node follows once its copy of {} has the change.\n", done(),
               name_, path_);
  }

  void Record() {
    Admin admin(path_);
    const Result<> refreshed = admin.Run(Try(admin.Refresh()));
    if (!refreshed.ok()) {
      Fail(refreshed.error().fault(),
           "{}\nNothing was changed. If the cluster has not started yet, add --file",
           refreshed.error().what());
    }
    // No user is recorded below that level, so the file is all there is.
    if (admin.view().settings.level < FormatLevel::kContinuity) {
      EditFile();
      fmt::print("Until `harbor upgrade finalize`, each site has its own users.\n");
      return;
    }
    const auto change = [&](const UserRecords& records) -> std::optional<UserAccount> {
      was_removed_ = records.contains(name_) && !AccountIn(records.at(name_));
      const std::optional<User> user = Change(WithRecords(admin.config().clients.users, records));
      return user ? std::optional(AccountOf(*user)) : std::nullopt;
    };
    std::optional<UserAccount> of_file;
    if (const User* user = FindUser(admin.config().clients.users, name_))
      of_file = AccountOf(*user);
    auto [sites, unconfirmed] = admin.Run(ChangeUser(admin.site(), name_, change, of_file));
    sites.insert(sites.begin(), admin.config().name());
    fmt::print("{} the user {} at {}.\n", done(), name_, fmt::join(sites, " and "));
    std::ignore = std::fflush(stdout);
    for (const auto& [site, reason] : unconfirmed) {
      fmt::print(stderr,
                 "{} has not confirmed that: {}. It follows by itself once it can, and if it is "
                 "promoted before then, it has the user as before.\n",
                 site, reason);
    }
  }
};

class UserAdd : public UserVerb {
 public:
  void Declare(CLI::App& app) override {
    UserVerb::Declare(app);
    AddAccessOption(app, access_)->required();
    AddPasswordOption(app, password_file_)->required();
    AddConfirmOption(app, confirms_);
    AddFollowOption(app, follows_);
  }

 private:
  std::optional<User> Change(const std::vector<User>& users) override {
    User user{.name = ParseName(name_), .access = ParseAccess(access_)};
    SetConfirming(user, confirms_.value_or(Confirming::kNever));
    user.follows = follows_.value_or(user.access == Access::kReadWrite);
    const User* known = FindUser(users, name_);
    if (known == nullptr) {
      user.password_hash = HashOfPasswordIn(password_file_);
      return user;
    }
    // The same command may be run again, or at the other site.
    user.password_hash = known->password_hash;
    if (!only_file_ && user == *known && HasPasswordIn(password_file_, user)) return user;
    Fail(Fault::kRefused, "{} has the user '{}'; 'harbor user set' changes it", path_, name_);
  }
  std::string_view done() const override { return "Added"; }

  std::string access_;
  std::string password_file_;
  std::optional<Confirming> confirms_;
  std::optional<bool> follows_;
};

class UserSet : public UserVerb {
 public:
  void Declare(CLI::App& app) override {
    UserVerb::Declare(app);
    AddAccessOption(app, access_);
    AddPasswordOption(app, password_file_);
    AddConfirmOption(app, confirms_);
    AddFollowOption(app, follows_);
  }

 private:
  std::optional<User> Change(const std::vector<User>& users) override {
    if (only_file_ && access_.empty() && password_file_.empty() && !confirms_ && !follows_) {
      Fail(Fault::kInvalid,
           "give at least one of --access, --password-file, --confirm, --no-confirm, --follow and "
           "--local");
    }
    User user = Existing(users);
    if (!access_.empty()) user.access = ParseAccess(access_);
    // A new hash would close its connections.
    if (!password_file_.empty() && !HasPasswordIn(password_file_, user)) {
      user.password_hash = HashOfPasswordIn(password_file_);
    }
    if (confirms_) SetConfirming(user, *confirms_);
    if (follows_) user.follows = *follows_;
    return user;
  }
  std::string_view done() const override { return "Changed"; }

  std::string access_;
  std::string password_file_;
  std::optional<Confirming> confirms_;
  std::optional<bool> follows_;
};

class UserRemove : public UserVerb {
  std::optional<User> Change(const std::vector<User>& users) override {
    if (was_removed_) return std::nullopt;
    Existing(users);
    if (users.size() == 1) {
      Fail(Fault::kRefused, "'{}' is the last user, so {}; add another first", name_,
           only_file_ ? "a node that starts would ask for no password" : "nobody could log in");
    }
    return std::nullopt;
  }
  std::string_view done() const override { return "Removed"; }
};

const RegisterVerb<UserAdd> kAdd(
    {.name = "user add",
     .summary = "Add a client user, at every site that may lead",
     .example = "harbor user add -c primary.toml payments --access read-write --password-file pw"});

const RegisterVerb<UserSet> kSet(
    {.name = "user set",
     .summary =
         "Change a user's password, access, confirming or following; nodes close its connections",
     .example = "harbor user set -c primary.toml payments --password-file new-pw"});

const RegisterVerb<UserRemove> kRemove({.name = "user remove",
                                        .summary = "Remove a user; nodes close its connections",
                                        .example = "harbor user remove -c primary.toml payments"});

}  // namespace
}  // namespace harbor
