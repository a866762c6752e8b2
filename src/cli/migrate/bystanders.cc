#include "cli/migrate/bystanders.h"

#include <future>

namespace harbor::migrate {
namespace {

constexpr Duration kPatience = 3s;

Result<load::Reply> AskOne(const load::Credentials& credentials, const std::string& address,
                           const load::Command& question) try {
  load::Reply reply = load::Client(credentials).Call(address, question, kPatience);
  if (reply.IsError()) return Error(Fault::kRefused, reply.Describe());
  return reply;
} catch (const Error& error) {
  return error;
}

}  // namespace

std::map<std::string, Result<load::Reply>> Bystanders::Ask(
    const std::map<std::string, load::Command>& questions) {
  std::map<std::string, Result<load::Reply>> replies;
  std::map<std::string, std::future<Result<load::Reply>>> calls;
  for (const auto& [address, question] : questions) {
    if (silent_.contains(address)) {
      replies.emplace(address, Error(Fault::kTimeout, "it did not answer before"));
    } else {
      calls[address] = std::async(std::launch::async, AskOne, credentials_, address, question);
    }
  }
  for (auto& [address, call] : calls) {
    if (replies.emplace(address, call.get()).first->second.Is(Fault::kTimeout))
      silent_.insert(address);
  }
  return replies;
}

}  // namespace harbor::migrate
