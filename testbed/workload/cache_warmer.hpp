// Loads the contents with `warm_groups` into their routers, as `rankcast prefetch` does.
#pragma once

#include <map>

#include "forwarder/prefetch_node.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

/// Routers are loaded concurrently, each with one object at a time.
class CacheWarmer final : public Node {
 public:
  /// `router_addresses` is by host index. `make_face_options` must return another node ID each time.
  CacheWarmer(const Scenario& scenario, const std::map<size_t, SocketAddress>& router_addresses,
              std::function<FaceTableOptions()> make_face_options);

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override;
  TimePoint poll(TimePoint now, DatagramSink& sink) override;

  [[nodiscard]] bool is_finished() const { return routers_.empty() || !result_; }
  [[nodiscard]] const Result<>& get_result() const { return result_; }

 private:
  struct RouterJob {
    std::string router_name;
    std::vector<std::string> object_names;  ///< The last is being loaded.
    std::unique_ptr<PrefetchNode> node;
  };

  TimePoint poll_router(TimePoint now, const SocketAddress& address, RouterJob& job, DatagramSink& sink);

  std::function<FaceTableOptions()> make_face_options_;
  std::map<SocketAddress, RouterJob> routers_;
  Result<> result_;
};

}  // namespace rankcast::testbed
