#include "core/system/host_names.h"

#include <boost/asio/ip/tcp.hpp>

namespace harbor {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr Duration kShortestRest = 1s;

HostNames& HostNames::Of(AsioLoop& loop) {
  auto& names = asio::use_service<HostNames>(static_cast<asio::execution_context&>(loop.context()));
  names.loop_ = &loop;
  return names;
}

void HostNames::Find(const std::string& name, Found found) {
  error_code not_numeric;
  Addresses known{asio::ip::make_address(name, not_numeric)};
  if (not_numeric) {
    Host& host = hosts_[name];
    if (!std::exchange(host.looking, true)) LookUp(name, host);
    if (host.addresses.empty()) return host.waiting.push_back(std::move(found));
    known = host.addresses;
  }
  loop_->Post([found = std::move(found), known = std::move(known)] { found(known); });
}

void HostNames::Doubt(const std::string& name) {
  const auto found = hosts_.find(name);
  if (found == hosts_.end() || loop_->Now() < found->second.answered_at + kShortestRest) return;
  if (!std::exchange(found->second.looking, true)) LookUp(name, found->second);
}

bool HostNames::HasLeft(const std::string& name, const asio::ip::address& address) const {
  const auto found = hosts_.find(name);
  return found != hosts_.end() && std::ranges::count(found->second.addresses, address) == 0;
}

// Asio's asynchronous resolver has one thread, on which a slow name would hold up all others.
void HostNames::LookUp(const std::string& name, Host& host) {
  struct Answer {
    Addresses addresses;
    error_code error;
  };
  const auto answer = std::make_shared<Answer>();
  const auto look_up = [&context = loop_->context(), name, answer] {
    asio::ip::tcp::resolver resolver(context);
    for (const auto& entry : resolver.resolve(name, "0", resolver.numeric_service, answer->error)) {
      answer->addresses.push_back(entry.endpoint().address());
    }
  };
  const auto tell = [this, &host, answer] {
    host.looking = false;
    host.answered_at = loop_->Now();
    Result<Addresses> result =
        Error(Fault::kUnreachable, "cannot resolve the name: " + answer->error.message());
    if (!answer->error) result = host.addresses = answer->addresses;
    for (const Found& found : std::exchange(host.waiting, {})) {
      found(result);
    }
  };
  loop_->Offload(look_up, tell, Lane::kNames);
}

Task<> HostNames::Learn(std::vector<std::string> hosts) {
  std::vector<Future<Done>> lookups(hosts.size());
  for (size_t i = 0; i < hosts.size(); ++i) {
    Find(hosts[i], [done = lookups[i]](const Result<Addresses>&) { done.Set(Done{}); });
  }
  for (const Future<Done>& lookup : lookups) {
    co_await lookup.Get();
  }
}

}  // namespace harbor
