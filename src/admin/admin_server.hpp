// The HTTP endpoint of a daemon: /metrics, /status, /healthz, /livez and /readyz. It has its own thread. No
// request changes state, so none is authenticated.
#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "base/address.hpp"
#include "base/metric.hpp"
#include "base/result.hpp"
#include "io/file_descriptor.hpp"

namespace rankcast {

/// The server's thread calls these methods. An error becomes HTTP status 503.
class AdminSource {
 public:
  virtual ~AdminSource() = default;

  virtual Result<MetricList> collect_metrics() = 0;
  virtual Result<nlohmann::json> get_status() = 0;

  /// Fails if the process is stuck, so that a restart can help.
  virtual Result<> check_liveness() = 0;

  /// Also fails if the process runs but cannot serve.
  virtual Result<> check_health() = 0;
};

class AdminServer {
 public:
  /// `source` must outlive the server. The process must ignore SIGPIPE. Without `address`, the server gets
  /// its connections from make_connection_handler().
  static Result<std::unique_ptr<AdminServer>> start_server(const std::optional<SocketAddress>& address,
                                                           AdminSource& source);
  ~AdminServer();

  /// Returns the bound address, with the port that the kernel has assigned.
  [[nodiscard]] SocketAddress get_address() const { return address_; }

  /// Requires a server without an address. The handler is thread-safe, and may outlive the server.
  [[nodiscard]] std::function<void(FileDescriptor)> make_connection_handler() const;

 private:
  struct State;

  AdminServer(std::unique_ptr<State> state, const SocketAddress& address);

  std::unique_ptr<State> state_;
  SocketAddress address_;
};

}  // namespace rankcast
