// Brings the origins each record that a router has seen and that their logs lack. A router keeps the heads of
// all names apart from its catalog, so neither the removal of a log, nor its trust, nor a later epoch removes
// one. Every node keeps the reports that it relays, and offers all of them to each new set of origins.
#pragma once

#include <deque>

#include "names/catalog.hpp"
#include "names/record_heads.hpp"
#include "routing/distance_vector.hpp"

namespace rankcast {

class RecordReporter {
 public:
  RecordReporter(const Catalog& catalog, const DistanceVector& routes, RoutingMessageSender send_message)
      : catalog_(&catalog), routes_(&routes), send_message_(std::move(send_message)) {}

  /// Takes a record of an origin's log, in this run of the router or an earlier one.
  void add_logged_record(const RecordPointer& record) {
    logged_heads_.add_record(record, catalog_->get_trust_store());
  }

  enum class ReportResult : uint8_t { kNew, kKnown, kInvalid };

  /// Checks only the signatures of a neighbor's report, because the trust can change.
  ReportResult handle_report(FaceId face_id, const RecordPointer& record);

  /// The reports that were on their way there take another route.
  void remove_neighbor(FaceId face_id) {
    if (outboxes_.erase(face_id) > 0) reported_origin_ids_.clear();
  }

  /// Queues each head that the logs of `origin_ids` do not include, unless the neighbor already has it.
  void queue_reports(std::span<const FaceId> face_ids, std::span<const NodeId> origin_ids);
  [[nodiscard]] size_t count_queued_reports(FaceId face_id) const;

  /// Call it after any change of the catalog or the routes. Returns the next deadline.
  TimePoint poll(TimePoint now);

  [[nodiscard]] const RecordHeads& get_logged_heads() const { return logged_heads_; }
  [[nodiscard]] const RecordHeads& get_received_heads() const { return received_heads_; }

 private:
  struct Outbox {
    std::set<RecordPointer> known_records;  ///< Sent, queued or received on this face.
    std::deque<RecordPointer> queued_records;
  };

  void queue_report(const RecordPointer& record, std::span<const FaceId> face_ids,
                    std::span<const NodeId> origin_ids);

  /// Returns a next hop to each of `reported_origin_ids_`.
  [[nodiscard]] std::vector<FaceId> list_next_hops() const;

  const Catalog* catalog_;
  const DistanceVector* routes_;
  RoutingMessageSender send_message_;
  RecordHeads logged_heads_;
  RecordHeads received_heads_;
  std::map<FaceId, Outbox> outboxes_;
  std::vector<NodeId> reported_origin_ids_;  ///< The reachable origins, once their logs are loaded.
  TimePoint next_send_time_ = TimePoint::min();
};

}  // namespace rankcast
