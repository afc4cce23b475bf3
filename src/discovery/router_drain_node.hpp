// Asks one router to send its clients elsewhere, and waits until they have left.
#pragma once

#include "base/result.hpp"
#include "face/face_table.hpp"

namespace rankcast {

struct RouterDrainOptions {
  FaceTableOptions faces;  ///< Of a publisher.
  SocketAddress router_address;
  bool is_cancellation = false;  ///< Ends a drain instead.
  Duration timeout = 60s;        ///< The longest time in which no client leaves.
};

class RouterDrainNode final : public Node, private FaceListener {
 public:
  explicit RouterDrainNode(RouterDrainOptions options);

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces_.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override;

  /// Returns the number of remaining clients, or why it is unknown.
  [[nodiscard]] std::string describe_progress() const;

  /// Returns nullopt while the node waits.
  [[nodiscard]] const std::optional<Result<>>& get_result() const { return result_; }

 private:
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;
  [[nodiscard]] std::optional<Result<>> find_result(TimePoint now) const;

  RouterDrainOptions options_;
  FaceTable faces_;
  FaceId face_id_;
  std::optional<uint64_t> min_client_count_;
  TimePoint request_time_;
  TimePoint deadline_ = kNoDeadline;
  std::optional<Result<>> result_;
};

}  // namespace rankcast
