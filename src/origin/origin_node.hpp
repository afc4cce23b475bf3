// The origin role: stores published content durably, replicates and repairs it, and serves it.
// With PayloadMode::kOmitted it stores records only, and neither reads, writes nor hashes content.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/executor.hpp"
#include "base/file_system.hpp"
#include "control_plane/service_error.hpp"
#include "face/face_table.hpp"
#include "origin/executor_queues.hpp"
#include "origin/origin_options.hpp"

namespace rankcast {

class OriginNode final : public Node {
 public:
  /// Creates or loads the store and locks it, with blocking I/O on the calling thread. `file_system` and
  /// `executor` must outlive the node. The executor should have kOriginQueueCount threads.
  static Result<std::unique_ptr<OriginNode>> open(OriginOptions options, FileSystem& file_system,
                                                  Executor& executor);
  ~OriginNode() override;

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override;
  TimePoint poll(TimePoint now, DatagramSink& sink) override;
  [[nodiscard]] Duration get_max_input_delay() const override;

  /// `unresolved_count` is the number of configured peers that have no address yet.
  void set_peers(const std::vector<SocketAddress>& peers, size_t unresolved_count = 0);

  /// Publications of a key that is no longer trusted stay on disk, but are not served.
  void set_trust_store(TrustStore trust_store);
  void set_identity(const IdentityPointer& identity);

  /// Makes the next poll() close all faces. Nothing needs to be flushed.
  void shut_down();

  [[nodiscard]] const FaceTable& get_faces() const;

  /// Returns whether the content is published, durable and served.
  [[nodiscard]] bool holds_content(const ContentId& content_id) const;

  /// Returns the keys of RoutingAgent::get_status(), and "role", "store", "transfers" and "cache".
  [[nodiscard]] nlohmann::json get_status() const;
  [[nodiscard]] std::vector<ServiceError> list_service_errors() const;
  void collect_metrics(MetricList& metrics) const;

 private:
  class Implementation;
  explicit OriginNode(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace rankcast
