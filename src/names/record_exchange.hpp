// Without a read quorum, routers copy each other's current records. A restarted router then still
// resolves names, and a withdrawal that any router knows reaches all of them (journal/origin-outage.md).
#pragma once

#include "names/catalog.hpp"
#include "routing/distance_vector.hpp"

namespace rankcast {

class RecordExchange {
 public:
  RecordExchange(Catalog& catalog, const NeighborMap& neighbors, const DistanceVector& routes,
                 RoutingMessageSender send_message)
      : catalog_(&catalog),
        neighbors_(&neighbors),
        routes_(&routes),
        send_message_(std::move(send_message)) {}

  void handle_summary(FaceId face_id, const RecordSummary& summary);
  void handle_request(FaceId face_id, const RecordRequest& request);
  void handle_page(TimePoint now, FaceId face_id, const RecordPage& page);
  void remove_neighbor(FaceId face_id);

  /// Returns the next deadline.
  TimePoint poll(TimePoint now);

  /// Returns whether the logs of the reachable origins are loaded, but are no read quorum, and the neighbors
  /// have had the time to supply their records.
  [[nodiscard]] bool is_exhausted(TimePoint now) const;

 private:
  struct Exchange {
    RecordSummary received;
    RecordSummary copied;
    RecordSummary sent;
  };

  /// The copy of one neighbor's records that is in progress.
  struct Transfer {
    FaceId face_id{};
    RecordSummary summary;
    std::string after_name;
    TimePoint request_time;  ///< kNoDeadline while a page is outstanding.
    uint64_t min_epoch = 0;  ///< A recovery can have discarded the records of earlier epochs.
  };

  [[nodiscard]] bool is_responding_router(FaceId face_id) const;
  [[nodiscard]] std::vector<NodeId> list_current_origins() const;
  [[nodiscard]] uint64_t find_logged_epoch(std::span<const NodeId> origin_ids) const;
  void update_summary(TimePoint now);
  void start_transfer(TimePoint now);
  void send_summaries();

  Catalog* catalog_;
  const NeighborMap* neighbors_;
  const DistanceVector* routes_;
  RoutingMessageSender send_message_;
  std::map<FaceId, Exchange> exchanges_;
  std::optional<Transfer> transfer_;
  std::optional<TimePoint> outage_start_time_;
  RecordSummary summary_;
  uint64_t summary_revision_ = 0;
  TimePoint next_summary_time_ = TimePoint::min();
  bool has_had_read_quorum_ = false;
};

}  // namespace rankcast
