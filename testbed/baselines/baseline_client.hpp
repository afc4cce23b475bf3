// What the clients without the product's consumer share: name resolution and decoding. They verify nothing
// and have no timeout. Only the simulator runs them.
#pragma once

#include "client/fetch_node.hpp"
#include "coding/decoder.hpp"
#include "names/resolver.hpp"

namespace rankcast::testbed {

class BaselineClient : public Node {
 public:
  BaselineClient(const FetchOptions& options, CallbackOutput::Callback handle_generation);

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override;
  TimePoint poll(TimePoint now, DatagramSink& sink) final;

  [[nodiscard]] const std::optional<Result<>>& get_result() const { return result_; }
  [[nodiscard]] const FetchProgress& get_progress() const { return progress_; }
  [[nodiscard]] ConsumerCounters& get_counters() { return counters_; }

 protected:
  /// Called while the content is resolved and incomplete. Returns the next deadline.
  virtual TimePoint send_requests(TimePoint now, DatagramSink& sink) = 0;

  [[nodiscard]] FaceTable& get_faces() { return faces_; }
  [[nodiscard]] const ContentId& get_content_id() const { return manifest_->content_id; }
  [[nodiscard]] size_t get_open_generation_count() const { return decoders_.size(); }

  /// Returns nullopt after the last generation.
  std::optional<GenerationIndex> open_next_generation();

  [[nodiscard]] StripeCounts get_generation_ranks(GenerationIndex index) const;

  /// Returns zeros for a generation that is complete.
  [[nodiscard]] StripeCounts get_missing_ranks(GenerationIndex index) const;

  /// Returns whether the slice is innovative.
  bool decode_slice(GenerationIndex index, const ReceivedSlice& slice);

 private:
  CallbackOutput::Callback handle_generation_;
  FaceTable faces_;
  Resolver resolver_;
  std::shared_ptr<const Manifest> manifest_;
  GenerationIndex next_generation_index_ = 0;
  std::map<GenerationIndex, Decoder> decoders_;
  FetchProgress progress_;
  ConsumerCounters counters_;
  std::optional<Result<>> result_;
};

}  // namespace rankcast::testbed
