// A router with the published answer rule: it sends a slice as soon as its rank exceeds the count that it has
// sent on that face. It has the product's faces and routing, but one pending entry per request with a fixed
// lifetime, no verification and an unbounded cache. Only the simulator runs it.
#pragma once

#include <list>
#include <set>

#include "coding/decoder.hpp"
#include "control_plane/routing_agent.hpp"
#include "testbed/baselines/slice_request.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

struct StoredSlice {
  Coefficients coefficients;
  Bytes payload;
};

/// The innovative slices of each stripe, in the order of their arrival.
using StoredStripes = std::array<std::vector<StoredSlice>, kStripeCount>;

bool uses_baseline_router(Baseline baseline);

class BaselineRouter final : public Node, InterestHandler, SliceHandler, FaceListener, RoutingDelegate {
 public:
  /// With Baseline::kCounterRule it recodes. Otherwise it forwards the slices that it has received.
  BaselineRouter(Baseline baseline, const FaceTableOptions& face_options, const TrustStore& trust_store,
                 const std::vector<SocketAddress>& peers);

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override;
  TimePoint poll(TimePoint now, DatagramSink& sink) override;
  void collect_metrics(MetricList& metrics) const;

 private:
  struct PendingRequest {
    FaceId face_id{};
    RequestId request_id{};
    StripeCounts earlier_counts{};  ///< Of the face's earlier requests.
    StripeCounts counts{};
    TimePoint expiry_time;
  };

  struct PendingSliceRequest {
    NetworkPath path;
    TimePoint expiry_time;
  };

  struct CachedGeneration {
    explicit CachedGeneration(size_t size_bytes, PayloadMode mode)
        : decoder(size_bytes, mode), full_ranks(get_full_ranks(size_bytes)) {}

    Decoder decoder;
    StoredStripes stripes;
    StripeCounts full_ranks;
    StripeCounts required_ranks{};
    StripeCounts outstanding_counts{};
    std::map<FaceId, StripeCounts> requested_counts;
    std::map<FaceId, StripeCounts> next_indexes;  ///< The stored slices that unmixed forwarding sends next.
    std::list<PendingRequest> pending_requests;

    /// A repeated request renews its entry.
    std::map<std::pair<SliceRequest, SocketAddress>, PendingSliceRequest> slice_requests;

    [[nodiscard]] size_t get_entry_count() const { return pending_requests.size() + slice_requests.size(); }
  };

  struct UpstreamRequest {
    GenerationKey key;
    FaceId face_id{};
    StripeCounts remaining_counts{};
  };

  void handle_interest(TimePoint now, FaceId face_id, RequestId request_id,
                       const Interest& interest) override;
  void handle_cancel(TimePoint now, FaceId face_id, RequestId request_id, const GenerationKey& key) override;
  void handle_slice(TimePoint now, uint64_t tag, const ReceivedSlice& slice) override;
  void handle_late_slice(FaceId /*face_id*/) override {}
  void handle_request_waiting(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_request_ready(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_nack(TimePoint now, uint64_t tag, const Nack& nack) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;
  void handle_routes_changed(TimePoint /*now*/) override {}

  /// Returns nullptr if the content is unknown or lacks the generation.
  CachedGeneration* find_or_add_generation(const GenerationKey& key);
  static void answer_slice_requests(CachedGeneration& generation, DatagramSink& sink);
  void expire_requests(TimePoint now, CachedGeneration& generation);
  void answer_requests(CachedGeneration& generation);
  void request_missing_slices(const GenerationKey& key, CachedGeneration& generation);

  Baseline baseline_;
  std::map<GenerationKey, CachedGeneration> generations_;
  FaceTable faces_;
  RoutingAgent routing_;
  std::map<uint64_t, UpstreamRequest> upstream_requests_;
  std::set<GenerationKey> changed_keys_;
  uint64_t next_tag_ = 0;
  size_t next_hop_index_ = 0;
  TimePoint next_scan_time_;
};

}  // namespace rankcast::testbed
