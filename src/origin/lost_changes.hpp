// The trusted reports of routers that outnumber every record and vote of their names. Each shows that the
// stores have lost a committed change. The origin stores none of them, but does nothing by itself that would
// undo one.
#pragma once

#include "origin/report_collector.hpp"

namespace rankcast {

class LostChanges {
 public:
  /// `may_be_snapshot` is true if the store has records, and no witness proves that it is the latest state.
  LostChanges(const RoutingAgent& routing, ReportCollector& collector, bool may_be_snapshot)
      : catalog_(&routing.get_catalog()),
        reports_(&routing.get_received_heads()),
        collector_(&collector),
        may_be_snapshot_(may_be_snapshot) {}

  void handle_report(const NameRecord& record) { reported_names_.insert(record.get_name()); }

  /// See ReportCollector::wait_for_first_survey().
  bool wait_for_reports() { return collector_->wait_for_first_survey(); }

  /// The same before a scheduled release or switch, for which a proven store waits for nothing.
  bool wait_for_reports_of_snapshot() {
    has_schedule_ = true;
    return !may_be_snapshot_ || wait_for_reports();
  }

  /// Call it once the origin has caught up. A schedule that arrives later comes from no snapshot.
  void end_startup() { may_be_snapshot_ = may_be_snapshot_ && has_schedule_; }

  enum class VoteRule : uint8_t { kExplainsReport, kIgnored };

  [[nodiscard]] bool is_lost(const NameRecord& record, VoteRule vote_rule = VoteRule::kExplainsReport) const;
  [[nodiscard]] std::vector<RecordPointer> find_records(std::string_view name,
                                                        VoteRule vote_rule = VoteRule::kExplainsReport) const;

  /// Returns those of all names.
  std::vector<RecordPointer> list_records(VoteRule vote_rule = VoteRule::kExplainsReport);

  /// Increases whenever the result of list_records() may change.
  [[nodiscard]] uint64_t get_revision() const {
    return reported_names_.empty() ? 0 : reports_->get_revision() + catalog_->get_revision();
  }

 private:
  const Catalog* catalog_;
  const RecordHeads* reports_;
  ReportCollector* collector_;
  bool may_be_snapshot_;
  bool has_schedule_ = false;
  std::set<std::string> reported_names_;  ///< Includes each name with a report that outnumbers its record.
};

}  // namespace rankcast
