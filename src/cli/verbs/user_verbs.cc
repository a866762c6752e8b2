// The verbs that change the users in a cluster's file. Nodes notice the change themselves.

#include "cli/verbs/setup.h"
#include "core/system/posix_disk.h"
#include "front/config/print.h"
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

void AddConfirmOption(CLI::App& app, std::optional<bool>& confirms) {
  CLI::Option* on = app.add_flag_callback(
      "--confirm", [&confirms] { confirms = true; },
      "Hold each of the user's replies until a peer has confirmed it");
  app.add_flag_callback(
         "--no-confirm", [&confirms] { confirms = false; },
         "Answer once this cluster has committed, as for a new user")
      ->excludes(on);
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

class UserVerb : public Verb {
 public:
  void Declare(CLI::App& app) override {
    AddConfigOption(app, path_);
    app.add_option("name", name_, "The user's name")->required();
  }

 protected:
  User Existing(const std::vector<User>& users) const {
    const User* user = FindUser(users, name_);
    if (user == nullptr) Fail(Fault::kNotFound, "{} has no user named '{}'", path_, name_);
    return *user;
  }

  // `change` is given the users and the text of the file, and yields its new text.
  int Edit(std::string_view done,
           const std::function<std::string(const std::vector<User>&, std::string)>& change) const {
    EditConfig(path_, [&](const Config& config, std::string text) {
      return change(config.clients.users, std::move(text));
    });
    fmt::print("{} the user {}. Each node follows once its copy of {} has the change.\n", done,
               name_, path_);
    return kExitSuccess;
  }

  std::string path_;
  std::string name_;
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

  int Run() override {
    User user{.name = ParseName(name_),
              .access = ParseAccess(access_),
              .confirms = confirms_.value_or(false)};
    user.follows = follows_.value_or(user.access == Access::kReadWrite);
    return Edit("Added", [&](const std::vector<User>& users, const std::string& text) {
      if (FindUser(users, name_) != nullptr) {
        Fail(Fault::kRefused, "{} has the user '{}'; 'harbor user set' changes it", path_, name_);
      }
      user.password_hash = HashOfPasswordIn(password_file_);
      return text + UserText(user);
    });
  }

 private:
  std::string access_;
  std::string password_file_;
  std::optional<bool> confirms_;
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

  int Run() override {
    if (access_.empty() && password_file_.empty() && !confirms_ && !follows_) {
      Fail(Fault::kInvalid,
           "give at least one of --access, --password-file, --confirm, --no-confirm, --follow and "
           "--local");
    }
    return Edit("Changed", [&](const std::vector<User>& users, const std::string& text) {
      User user = Existing(users);
      if (!access_.empty()) user.access = ParseAccess(access_);
      if (!password_file_.empty()) user.password_hash = HashOfPasswordIn(password_file_);
      if (confirms_) user.confirms = *confirms_;
      if (follows_) user.follows = *follows_;
      return ReplaceEntry(text, "users", name_, UserText(user));
    });
  }

 private:
  std::string access_;
  std::string password_file_;
  std::optional<bool> confirms_;
  std::optional<bool> follows_;
};

class UserRemove : public UserVerb {
 public:
  int Run() override {
    return Edit("Removed", [&](const std::vector<User>& users, const std::string& text) {
      Existing(users);
      if (users.size() == 1) {
        Fail(Fault::kRefused,
             "'{}' is the last user, and a node that starts with none asks for no "
             "password; add another first",
             name_);
      }
      return ReplaceEntry(text, "users", name_, "");
    });
  }
};

const RegisterVerb<UserAdd> kAdd(
    {.name = "user add",
     .summary = "Add a client user to a cluster's file",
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
