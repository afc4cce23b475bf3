// Combines the reports of a router's client faces into consoles. Rates are content bytes per second.
#pragma once

#include <climits>
#include <cmath>
#include <functional>
#include <span>

#include "base/address.hpp"
#include "ordering/admission_controller.hpp"
#include "ordering/equal_share_model.hpp"
#include "wire/service_messages.hpp"

namespace rankcast {

inline double to_byte_rate(uint64_t rate_bps) { return static_cast<double>(rate_bps) / CHAR_BIT; }

/// The state of one client face. Its rates cover the time since its previous report.
struct FaceReport {
  std::optional<ServiceDemand> demand;  ///< Its age and remainder are current.
  double goodput = 0;                   ///< As the console has reported it, so the port has paced it.
  double loss_rate = 0;
  bool is_backlogged = false;  ///< It usually has queued slices, so the upstream does not limit it.
  bool uses_tcp = false;
  double cpu_load = 0;  ///< Of its worker, like `core_wait_load`. See PortSample.
  double core_wait_load = 0;
  IpAddress address;                    ///< See get_quota_address().
  std::optional<double> equal_goodput;  ///< At the end of the last equal sharing, unless the face is newer.
  bool is_measuring_link = false;  ///< It has declared nothing, and briefly receives Data without a limit.
};

/// What a console has received from this port.
struct ShownRate {
  double rate = 0;          ///< Its highest goodput, since it was last at `limit`.
  bool is_maximum = false;  ///< The port has had room during its service, so it takes no more than `rate`.
  double limit =
      INFINITY;  ///< Its goodput when that was last far below both its demand and the others' goodput.
  bool has_private_line = false;  ///< Its address has received more than its line can carry.

  RateHistory goodputs;
  size_t shortfall_count = 0;     ///< The consecutive samples that suggest a limit.
  size_t limit_sample_count = 0;  ///< Since `limit` was measured.
  size_t unlimited_count = 0;     ///< The consecutive samples in which it was served at its full demand.
};

/// All faces that declare one fetch.
struct Console {
  // ConsoleTable sets these.
  ServiceDemand demand;  ///< `face_rate_bps` is the sum over the faces.
  size_t face_count = 0;
  bool uses_tcp = false;                ///< On its first face.
  double demand_rate = 0;               ///< What it takes of the port if it is served.
  double max_face_rate = 0;             ///< The highest declared rate of its faces.
  IpAddress address;                    ///< Of that face.
  std::optional<double> equal_goodput;  ///< The sum over its faces.
  double goodput = 0;
  double mean_goodput = 0;  ///< Over about one probe period.
  double delivered_bytes = 0;

  ShownRate shown;  ///< The functions of shown_rates.hpp set it.

  // DeadlineTracker sets these, except for the rate and the weight of `fetch`.
  VirtualFetch fetch;
  bool is_in_model = false;
  double deadline_s = 0;
  double max_deadline_s = INFINITY;  ///< What its measured rate under equal sharing would have met.
  double bypass_goodput = 0;         ///< That rate, if `max_deadline_s` is finite.

  /// It has neither shared the port equally nor been served in addition, so it may not cross the bottleneck.
  bool needs_bypass_check = true;

  // admit_consoles() sets these.
  bool is_urgent = false;
  double rate_fraction = 1;  ///< Of its demand, if it is served. Only the last admitted console gets less.
  bool needs_check =
      false;             ///< It is served ahead of its turn, to show its rate or that it bypasses the port.
  TimePoint state_time;  ///< Of the last change of `status.state`.
  ServiceStatus status;

  [[nodiscard]] bool is_served() const { return status.state == ServiceState::kServed; }
  [[nodiscard]] double get_remaining_bytes() const { return static_cast<double>(demand.remaining_bytes); }
};

class ConsoleTable {
 public:
  /// `reports` has one entry per worker. `capacity` limits the demand of each console. A console without
  /// faces keeps its entry.
  PortSample update_consoles(std::span<const std::vector<FaceReport>> reports, double interval_s,
                             double capacity);

  /// Sorted by ServiceDemand::fetch_id. Each update visits all several times, so a tree would pause its
  /// worker.
  using ConsoleList = std::vector<std::pair<uint64_t, Console>>;
  ConsoleList& get_consoles() { return consoles_; }

  /// Removes the consoles without faces, except those for which `is_retained` is true.
  void remove_disconnected_consoles(const std::function<bool(const Console&)>& is_retained);

  /// Returns the consoles that have faces.
  std::vector<Console*> list_connected_consoles();

  /// Returns nullptr if the face gets an equal share, because it declares nothing or has exceeded its size.
  [[nodiscard]] const Console* find_console(const FaceReport& report) const;

  /// Returns an endless fetch for each face that gets an equal share.
  std::vector<VirtualFetch>& get_undeclared_fetches() { return undeclared_fetches_; }

 private:
  void add_undeclared_face(const FaceReport& report);
  [[nodiscard]] std::optional<size_t> find_index(uint64_t fetch_id) const;
  void add_new_consoles(std::span<const std::vector<FaceReport>> reports);
  void add_report(const FaceReport& report, double interval_s);
  PortSample add_demands(double capacity);

  ConsoleList consoles_;
  std::vector<uint64_t> fetch_ids_;  // Of `consoles_`, for a search without cache misses.
  std::vector<VirtualFetch> undeclared_fetches_;
  PortSample totals_;
};

}  // namespace rankcast
