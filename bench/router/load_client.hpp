// One console with one face. It decodes and verifies every generation, then discards it.
#pragma once

#include <atomic>

#include "bench/router/load_options.hpp"
#include "consumer/consumer.hpp"

namespace rankcast {

class LoadClient final : public Node, ConsumerDelegate, FaceListener, SliceHandler {
 public:
  LoadClient(const LoadOptions& options, size_t client_index, const NetworkPath& path);

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces_.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override;

  /// Both are thread-safe.
  [[nodiscard]] uint64_t get_received_bytes() const { return received_bytes_; }
  [[nodiscard]] bool is_finished() const { return is_finished_; }

  [[nodiscard]] const ConsumerCounters& get_counters() const { return consumer_.get_counters(); }

  /// Returns how often the face was declared silent, which abandons its requests.
  [[nodiscard]] size_t get_silence_count() const { return silence_count_; }

 private:
  void handle_face_liveness(TimePoint /*now*/, FaceId /*face_id*/, FaceState state) override {
    if (state == FaceState::kSilent) ++silence_count_;
  }
  Route get_route(const ContentId& /*content_id*/) override { return {{face_id_}}; }
  void handle_generation(TimePoint now, const GenerationKey& key,
                         std::shared_ptr<const Generation> generation) override;
  void update_received_bytes();

  // Without verification, the client replaces the consumer.
  void fill_request_window();
  void handle_slice(TimePoint now, uint64_t tag, const ReceivedSlice& slice) override;
  void handle_late_slice(FaceId /*face_id*/) override {}
  void handle_request_waiting(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_request_ready(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_nack(TimePoint /*now*/, uint64_t /*tag*/, const Nack& /*nack*/) override {}

  const LoadOptions* options_;
  FaceTable faces_;
  FaceId face_id_;
  Consumer consumer_;
  GenerationIndex next_index_ = 0;
  GenerationIndex end_index_ = 1;
  size_t remaining_generation_count_ = 0;
  size_t outstanding_slice_count_ = 0;
  size_t silence_count_ = 0;
  std::atomic<uint64_t> received_bytes_ = 0;
  std::atomic<bool> is_finished_ = false;
};

}  // namespace rankcast
