// An origin with a real thread, socket and store.
#pragma once

#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "config/key_files.hpp"
#include "io/event_loop.hpp"
#include "io/posix_file_system.hpp"
#include "origin/origin_node.hpp"
#include "runtime/thread_pool_executor.hpp"

namespace rankcast {

inline constexpr PrivateKey kPrivateKey{{1}};
inline constexpr NetworkKey kNetworkKey{{2}};
inline constexpr PrivateKey kLoopbackRestrictedKey{{103}};
inline constexpr PrivateKey kLoopbackIssuerKey{{104}};

inline Restriction make_loopback_restriction() {
  return {"/paid", derive_public_key(kLoopbackRestrictedKey), derive_public_key(kLoopbackIssuerKey)};
}

class LoopbackOrigin {
 public:
  LoopbackOrigin(const std::filesystem::path& store_directory, uint16_t origin_count,
                 const std::vector<SocketAddress>& peers = {}) {
    OriginOptions options{.faces = make_face_options(Role::kOrigin, enroll_self(kNetworkKey, Role::kOrigin)),
                          .store_directory = store_directory,
                          .origin_count = origin_count};
    options.peers = peers;
    options.trust_store.add_key(derive_public_key(kPrivateKey));
    options.trust_store.add_restriction(make_loopback_restriction());
    node_ = OriginNode::open(options, file_system_, executor_).value();
    UdpSocket socket = UdpSocket::open({.local_address = {IpAddress::from_ipv4(0x7F000001)}}).value();
    address_ = socket.get_local_address();
    loop_.add_socket(std::move(socket));
    // libspdlog creates its logger at the first use, behind a guard that TSan cannot see.
    spdlog::default_logger_raw();
    thread_ = std::thread([this] { loop_.run_node(*node_); });
  }
  LoopbackOrigin(const LoopbackOrigin&) = delete;
  LoopbackOrigin& operator=(const LoopbackOrigin&) = delete;

  ~LoopbackOrigin() {
    loop_.request_stop();
    thread_.join();
    executor_.stop_threads();
  }

  [[nodiscard]] const SocketAddress& get_address() const { return address_; }

  double get_metric(const std::string& name) {
    const auto promise = std::make_shared<std::promise<double>>();
    std::future<double> value = promise->get_future();
    loop_.post_task([this, promise, name](TimePoint /*now*/) {
      MetricList list;
      node_->collect_metrics(list);
      promise->set_value(std::ranges::find(list.metrics, name, &Metric::name)->value);
    });
    return value.get();
  }

 private:
  PosixFileSystem file_system_;
  EventLoop loop_;
  ThreadPoolExecutor executor_{loop_, kOriginQueueCount};
  std::unique_ptr<OriginNode> node_;
  SocketAddress address_;
  std::thread thread_;
};

}  // namespace rankcast
