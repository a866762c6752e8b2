#include "cluster/etcd/connection_pool.h"

#include <algorithm>

namespace harbor {
namespace {

constexpr size_t kMostSpares = 8;

}  // namespace

std::unique_ptr<HttpConnection> ConnectionPool::Take() {
  const auto found = std::ranges::find_if(spares_, &HttpConnection::reusable);
  if (found == spares_.end()) return nullptr;
  std::unique_ptr<HttpConnection> connection = std::move(*found);
  spares_.erase(found);
  return connection;
}

void ConnectionPool::Keep(std::unique_ptr<HttpConnection> connection) {
  spares_.push_front(std::move(connection));
  std::erase_if(spares_, [](const auto& spare) { return spare->closed(); });
  if (spares_.size() > kMostSpares) spares_.pop_back();
}

}  // namespace harbor
