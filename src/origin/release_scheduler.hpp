// Adds the key to each embargoed record whose release time has come. See docs/releases.md.
#pragma once

#include "origin/clock_quorum.hpp"
#include "origin/inventory.hpp"
#include "origin/key_escrow.hpp"
#include "origin/lost_changes.hpp"
#include "origin/origin_options.hpp"

namespace rankcast {

class ReleaseScheduler {
 public:
  ReleaseScheduler(const OriginOptions& options, const StoreId& store_id, RoutingAgent& routing,
                   Inventory& inventory, KeyEscrow& escrow, LostChanges& lost_changes)
      : options_(&options),
        routing_(&routing),
        inventory_(&inventory),
        escrow_(&escrow),
        lost_changes_(&lost_changes),
        clocks_(store_id) {}

  /// Takes a committed record, and returns the one to store: it has the key if the release is immediate, or
  /// if an earlier record of the publication has it.
  RecordPointer handle_record(const RecordPointer& record);

  /// Releases the origin's own record if `reported`, a router's record of the same publication, has the key.
  void take_published_key(const NameRecord& reported);

  /// Call it after RoutingAgent::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);
  [[nodiscard]] size_t count_missing_keys() const;
  void collect_metrics(MetricList& metrics) const;

 private:
  [[nodiscard]] RecordPointer find_embargoed_record(const std::string& name) const;
  [[nodiscard]] std::vector<RecordPointer> list_embargoed_records() const;

  /// Returns UINT64_MAX if there is none. An unfinished vote may be chosen already, so a scheduled release
  /// also waits for the release time of that vote, which an unpublish lacks, and for that of any lost change.
  [[nodiscard]] uint64_t get_release_time(const Manifest& manifest) const;

  /// Returns `record` with its key if trusted keys have set its release time to at most `unix_time`.
  [[nodiscard]] RecordPointer attach_key_if_due(const RecordPointer& record, uint64_t unix_time) const;

  /// Samples the clocks of the other origins. The same read shows any postponement that was acknowledged
  /// before it started, so it releases what was due by then.
  void start_read(TimePoint now);

  const OriginOptions* options_;
  RoutingAgent* routing_;
  Inventory* inventory_;
  KeyEscrow* escrow_;
  LostChanges* lost_changes_;
  ClockQuorum clocks_;
  std::set<std::string> embargoed_names_;
  uint64_t next_release_time_ = UINT64_MAX;
  TimePoint next_scan_time_ = kNoDeadline;
  TimePoint next_read_time_ = TimePoint::min();
};

}  // namespace rankcast
