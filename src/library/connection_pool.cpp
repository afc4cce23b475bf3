#include "library/connection_pool.hpp"

namespace rankcast::client {
namespace {

/// Each has a socket per path, and a thread while it is open.
constexpr size_t kMaxIdleConnections = 4;

}  // namespace

std::unique_ptr<Connection> ConnectionPool::take_connection(const std::vector<Path>& paths,
                                                            const std::string& proxy_option) {
  const std::scoped_lock lock(mutex_);
  while (true) {
    const auto entry = std::ranges::find_if(connections_, [&](const std::unique_ptr<Connection>& connection) {
      return connection->get_paths() == paths && connection->get_proxy_option() == proxy_option;
    });
    if (entry == connections_.end()) return std::make_unique<Connection>(paths, proxy_option);
    std::unique_ptr<Connection> connection = std::move(*entry);
    connections_.erase(entry);
    connection->stop_idle_thread();
    if (connection->is_reusable() && !connection->get_node().is_connection_closed()) return connection;
  }
}

void ConnectionPool::return_connection(std::unique_ptr<Connection> connection) try {
  if (connection->get_node().is_connection_closed()) return;
  connection->start_idle_thread();
  if (!connection->is_reusable()) return;  // Its thread closes the sessions.
  const std::scoped_lock lock(mutex_);
  connections_.insert(connections_.begin(), std::move(connection));
  if (connections_.size() > kMaxIdleConnections) connections_.pop_back();
} catch (const std::exception&) {
  return;  // Without a thread or memory for this connection, the next fetch opens a new one.
}

}  // namespace rankcast::client
