#pragma once

#include "core/system/asio_loop.h"
// After asio_loop.h, which mends Asio's includes.
#include <boost/asio/ip/address.hpp>
#include <map>

#include "core/runtime/future.h"

namespace harbor {

// What host names resolve to, for one loop. A lookup can take far longer than a connection waits,
// as when a name server is silent. So each is shared, and its answer serves later connections.
class HostNames final : public boost::asio::execution_context::service {
 public:
  using Addresses = std::vector<boost::asio::ip::address>;
  using Found = std::function<void(Result<Addresses>)>;

  static HostNames& Of(AsioLoop& loop);

  // Calls `found` from the loop. A name that has resolved before yields its last addresses at once,
  // and is looked up again meanwhile. They may be stale, but nobody is trusted for an address.
  void Find(const std::string& name, Found found);
  // Looks the name up again, unless that was done a moment ago.
  void Doubt(const std::string& name);
  // Whether the name's last answer lacks this address. Never so for a numeric one.
  bool HasLeft(const std::string& name, const boost::asio::ip::address& address) const;
  // Returns once each has been looked up, whether or not it resolves.
  Task<> Learn(std::vector<std::string> hosts);

  // For Asio, which keeps one with each loop.
  explicit HostNames(boost::asio::execution_context& context) : service(context) {}
  static inline boost::asio::execution_context::id id;

 private:
  struct Host {
    Addresses addresses;
    bool looking = false;
    Instant answered_at{};
    std::vector<Found> waiting;
  };

  void LookUp(const std::string& name, Host& host);
  void shutdown() override { hosts_.clear(); }

  AsioLoop* loop_ = nullptr;
  std::map<std::string, Host> hosts_;
};

}  // namespace harbor
