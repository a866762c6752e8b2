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

// It is one transaction, so the running server's users keep their rights whatever fails.
SavedClosing SaveUsersAsReaders(load::Client& client, const std::string& server) {
  const auto setting = [&](const char* name) {
    return Demand(client, server, {"CONFIG", "GET", name}).At(1).text;
  };
  // Redis 7.0 would drop the transactions of its append-only file while it loads that.
  if (setting("aclfile").empty() || setting("appendonly") != "no") return {};
  SavedClosing saved{Place::kUsers};
  Bytes taking;
  Bytes giving;
  const load::Reply users = Demand(client, server, {"ACL", "USERS"});
  for (const load::Reply& name : users.items) {
    const load::Reply user = Demand(client, server, {"ACL", "GETUSER", name.text});
    if (!MemberOf(user, "selectors").items.empty()) return {};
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

SavedClosing SaveClosing(load::Client& client, const std::string& server) {
  if (!client.Call(server, {"CONFIG", "REWRITE"}, kSourcePatience).IsError())
    return {Place::kSettings};
  return SaveUsersAsReaders(client, server);
}

}  // namespace harbor::migrate
