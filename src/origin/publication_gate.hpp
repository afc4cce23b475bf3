// A holder serves a new content once it has stored the record. It therefore copies that record from the logs
// only when the holders and the origins that have it are a majority. Otherwise the loss of a minority of the
// disks would let a publisher cancel what a client has fetched. The gate delays nothing with up to 5 origins.
#pragma once

#include "origin/inventory.hpp"
#include "origin/membership.hpp"

namespace rankcast {

class PublicationGate {
 public:
  using RecordHandler = std::function<void(const RecordPointer&)>;

  PublicationGate(RoutingAgent& routing, const Membership& membership, const Inventory& inventory,
                  RecordHandler store_record)
      : routing_(&routing),
        membership_(&membership),
        inventory_(&inventory),
        store_record_(std::move(store_record)) {}

  /// Takes a record from the log of another origin, and stores it at once or in a later poll().
  void handle_record(TimePoint now, const RecordPointer& record);

  /// Call it after RoutingAgent::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);

 private:
  [[nodiscard]] bool can_store_record(const NameRecord& record) const;
  void start_read(TimePoint now, const RecordPointer& record);

  RoutingAgent* routing_;
  const Membership* membership_;
  const Inventory* inventory_;
  RecordHandler store_record_;
  std::vector<std::pair<RecordPointer, TimePoint>> deferred_records_;  ///< With the time of the next read.
};

}  // namespace rankcast
