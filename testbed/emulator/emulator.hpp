// The emulated network of one shard: all of its links and hash_sink clients, on several threads.
// One thread calls it.
#pragma once

#include <future>
#include <thread>

#include "testbed/emulator/worker.hpp"

namespace rankcast::testbed {

class Emulator {
 public:
  /// Opens the sockets of all links to processes, and starts the threads.
  explicit Emulator(EmulatorOptions options);
  Emulator(const Emulator&) = delete;
  Emulator& operator=(const Emulator&) = delete;
  ~Emulator() { stop_source_.request_stop(); }

  [[nodiscard]] bool is_local_host(size_t host_index) const { return options_.is_local_host(host_index); }

  /// Returns the address to which a local process sends on each link where it is downstream, in the
  /// order of Scenario::list_host_links().
  [[nodiscard]] const std::vector<SocketAddress>& get_link_addresses(size_t host_index) const {
    return link_addresses_[host_index];
  }

  /// Returns one address per origin of an object that is published after time 0.
  [[nodiscard]] const std::vector<SocketAddress>& get_publisher_addresses(size_t object_index) const {
    return publisher_addresses_[object_index];
  }

  /// Multiplies the rates of the links between nodes, in place of any earlier factor.
  void set_backbone_rate_factor(double rate_factor);

  void start_measurement(TimePoint time_zero);
  void stop_measurement();

  /// `faults` must include `event`.
  void apply_event(const FaultEvent& event, const FaultState& faults,
                   std::vector<size_t> restored_link_indices);
  void finish_process_fetch(size_t host_index, TimePoint end_time, Outcome outcome,
                            const std::string& error_message, const FetchCounters& counters);

  /// Call it repeatedly once the local fetches and publishes have ended. Returns whether those of all shards
  /// have.
  bool finish_shard();

  [[nodiscard]] size_t get_finished_count() const;
  [[nodiscard]] uint64_t get_received_bytes() const;
  [[nodiscard]] size_t get_failed_count() const;

  /// Returns the lags and the tunnel's counters from time 0 to the threads' last samples.
  [[nodiscard]] EmulatorRecord sum_recent_counters() const;

  /// Rethrows the exception that has ended a thread, if any.
  void check_threads();

  /// Ends the threads, and returns the clients, the byte counts of the nodes, the series and one
  /// EmulatorRecord.
  RunRecord finish_record();

 private:
  void reserve_memory();
  void raise_thread_priorities();
  void add_gateway(size_t host_index);
  void add_host(size_t host_index);
  Worker& get_link_worker(size_t link_index) {
    return workers_[options_.placement.link_thread_indices[link_index]];
  }
  void post_to_workers(const std::function<void(Worker&, TimePoint)>& task);

  EmulatorOptions options_;
  std::deque<Worker> workers_;
  std::map<size_t, RouterGateway> gateways_;  ///< By host index.
  std::vector<std::vector<SocketAddress>> link_addresses_;
  std::vector<std::vector<SocketAddress>> publisher_addresses_;
  bool is_shard_finished_ = false;
  std::stop_source stop_source_;
  std::vector<std::future<void>> threads_;
};

}  // namespace rankcast::testbed
