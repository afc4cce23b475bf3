// Makes a read of the catalog linearizable. It asks every reachable origin for the version of its log, and
// waits until the local replica has reached that version. One round of queries serves all names.
#pragma once

#include "names/query_forwarder.hpp"

namespace rankcast {

/// The catalog has everything that this origin had announced when the read started.
struct OriginReport {
  NodeId origin_id{};
  OriginDescription description;
  VoterStatus status;
};

/// Does nothing if `reports` has one of the same store, because a copied store counts once.
void add_report(std::vector<OriginReport>& reports, const OriginReport& report);

/// Returns the highest count that any origin reports, or the number of reports if that is higher.
size_t get_origin_count(std::span<const OriginReport> reports);

/// Returns the median of the reported Unix times in microseconds, so that one wrong clock decides no epoch.
std::optional<uint64_t> get_median_time(std::span<const OriginReport> reports);

/// Returns whether a read quorum of `reports` is from origins that have caught up.
bool has_read_quorum(std::span<const OriginReport> reports);

/// Returns whether `reports` prove that a majority has stored the current record of `name`. A change takes
/// effect at that moment: from then on, every read quorum has its record.
bool is_record_replicated(const Catalog& catalog, std::string_view name,
                          std::span<const OriginReport> reports);

class ReadBarrier {
 public:
  /// Runs inside poll() whenever there is a further report, until it returns true. There is one report per
  /// store. The call with `is_last` follows the report of the last reachable origin, or a timeout.
  using Handler = std::function<bool(TimePoint now, std::span<const OriginReport> reports, bool is_last)>;

  ReadBarrier(const Catalog& catalog, const DistanceVector& routes, QueryForwarder& queries)
      : catalog_(&catalog), routes_(&routes), queries_(&queries) {}

  /// If `name` is not empty, the reports cover only that name, and need not wait for a log that is loading.
  void start_read(TimePoint now, const std::string& name, Handler handler);
  void handle_answer(const CatalogAnswer& answer);

  /// Returns a report, without a query, for each reachable origin whose log shows that it has caught up.
  /// These can prove that a record is replicated, but not that it is the newest.
  [[nodiscard]] std::vector<OriginReport> list_log_reports(uint16_t origin_count) const;

  /// Call it after any change of the catalog or the routes. Returns the next deadline.
  TimePoint poll(TimePoint now);

 private:
  /// An answer could predate a write that has ended before a later read started, so a round that has sent its
  /// queries takes no further read.
  struct Round {
    std::string name;
    std::vector<Handler> handlers;
    TimePoint send_time;
    TimePoint end_time = kNoDeadline;  ///< Set when the first queries are sent.
    std::map<NodeId, std::optional<CatalogAnswer>> pending_origins;
    std::vector<OriginReport> reports;
  };

  /// Returns true if the round has ended.
  bool advance_round(TimePoint now, uint64_t query_id, Round& round);
  void send_queries(TimePoint now, uint64_t query_id, Round& round);
  void collect_reports(Round& round) const;

  const Catalog* catalog_;
  const DistanceVector* routes_;
  QueryForwarder* queries_;
  std::map<uint64_t, Round> rounds_;                  ///< By query ID.
  std::map<std::string, uint64_t> unsent_query_ids_;  ///< By name.
  TimePoint next_shared_round_time_ = TimePoint::min();
  uint64_t last_query_id_ = 0;
};

}  // namespace rankcast
