// The requesting side of cache warming: asks one router to fetch a content, and follows its progress.
#pragma once

#include "face/face_table.hpp"
#include "forwarder/prefetch_messages.hpp"

namespace rankcast {

struct PrefetchOptions {
  FaceTableOptions faces;  ///< Needs `identity`. The node sets `role`.
  SocketAddress router_address;
  std::string name;        ///< See format_prefetch_target().
  Duration timeout = 60s;  ///< The longest time without progress.
};

class PrefetchNode final : public Node, private FaceListener {
 public:
  explicit PrefetchNode(PrefetchOptions options);

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override;
  TimePoint poll(TimePoint now, DatagramSink& sink) override;

  [[nodiscard]] const PrefetchProgress& get_progress() const { return progress_; }

  /// Returns nullopt while the prefetch runs.
  [[nodiscard]] const std::optional<Result<>>& get_result() const { return result_; }

 private:
  void handle_face_up(TimePoint now, FaceId face_id) override;
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;
  [[nodiscard]] std::optional<Result<>> evaluate_progress(TimePoint now) const;

  PrefetchOptions options_;
  FaceTable faces_;
  FaceId face_id_;
  PrefetchProgress progress_;
  TimePoint deadline_ = kNoDeadline;
  std::optional<Result<>> result_;
};

}  // namespace rankcast
