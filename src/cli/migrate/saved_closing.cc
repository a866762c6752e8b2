#include "cli/migrate/saved_closing.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <iterator>
#include <sstream>

namespace harbor::migrate {
namespace {

using Place = SavedClosing::Place;

load::Reply MemberOf(const load::Reply& pairs, std::string_view name) {
  for (size_t i = 0; i + 1 < pairs.items.size(); i += 2) {
    if (pairs.items[i].text == name) return pairs.items[i + 1];
  }
  return {};
}

bool SavesSettings(load::Client& client, const std::string& server) {
  return !client.Call(server, {"CONFIG", "REWRITE"}, kSourcePatience).IsError();
}

bool HasUsableFileOfUsers(load::Client& client, const std::string& server) {
  const auto setting = [&](const char* name) {
    return Demand(client, server, {"CONFIG", "GET", name}).At(1).text;
  };
  // Redis 7.0 would drop the transactions of its append-only file while it loads that.
  if (setting("aclfile").empty() || setting("appendonly") != "no") return false;
  const load::Reply users = Demand(client, server, {"ACL", "USERS"});
  return std::ranges::all_of(users.items, [&](const load::Reply& name) {
    const load::Reply user = Demand(client, server, {"ACL", "GETUSER", name.text});
    return MemberOf(user, "selectors").items.empty();
  });
}

// It is one transaction, so the running server's users keep their rights whatever fails.
SavedClosing SaveUsersAsReaders(load::Client& client, const std::string& server) {
  if (!HasUsableFileOfUsers(client, server)) return {};
  SavedClosing saved{Place::kUsers};
  Bytes taking;
  Bytes giving;
  const load::Reply users = Demand(client, server, {"ACL", "USERS"});
  for (const load::Reply& name : users.items) {
    const load::Reply user = Demand(client, server, {"ACL", "GETUSER", name.text});
    load::Command undo = {"ACL", "SETUSER", name.text};
    std::istringstream rules(MemberOf(user, "commands").text);
    undo.insert(undo.end(), std::istream_iterator<Bytes>(rules), {});
    load::AppendCommand(taking, {"ACL", "SETUSER", name.text, "-@write"});
    load::AppendCommand(giving, undo);
    saved.undoing.push_back(fmt::to_string(fmt::join(undo, " ")));
  }
  load::AppendCommand(taking, {"ACL", "SAVE"});
  load::AppendCommand(giving, {"EXEC"});
  Demand(client, server, {"MULTI"});
  const auto sent =
      client.Send(server, taking + giving, 2 * users.items.size() + 2, kSourcePatience);
  if (sent.failure) throw Error(*sent.failure);
  const load::Reply& outcome = sent.replies.back();
  if (outcome.IsError() || std::ranges::any_of(outcome.items, &load::Reply::IsError)) return {};
  return saved;
}

}  // namespace

bool CanSaveClosing(const load::Credentials& credentials, const std::string& server) try {
  load::Client client(credentials);
  return SavesSettings(client, server) ||
         (HasUsableFileOfUsers(client, server) &&
          !client.Call(server, {"ACL", "SAVE"}, kSourcePatience).IsError());
} catch (const Error& error) {
  if (error.fault() != Fault::kRefused) throw;
  return false;
}

SavedClosing SaveClosing(load::Client& client, const std::string& server) {
  if (SavesSettings(client, server)) return {Place::kSettings};
  return SaveUsersAsReaders(client, server);
}

}  // namespace harbor::migrate
