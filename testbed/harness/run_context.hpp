// What all parts of one run share: its files, keys, loopback addresses and signals. Only the main thread may
// wait for signals. Failures are exceptions, so that destructors end the processes and remove the files.
#pragma once

#include <stdexcept>

#include "content/keys.hpp"
#include "io/signal_receiver.hpp"
#include "io/temporary_directory.hpp"
#include "io/udp_socket.hpp"
#include "store/witness.hpp"
#include "testbed/harness/host_process.hpp"
#include "testbed/harness/run_options.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

class InterruptedError : public std::runtime_error {
 public:
  explicit InterruptedError(int signal_number)
      : std::runtime_error("the run was interrupted"), signal_number_(signal_number) {}
  [[nodiscard]] int get_signal_number() const { return signal_number_; }

 private:
  int signal_number_;
};

template <class Value>
Value require_success(Result<Value> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

struct RunKeys {
  NetworkKey network_key;
  PrivateKey trusted_key;
  PrivateKey untrusted_key;
};

class RunContext {
 public:
  /// Construct it before any other thread starts.
  RunContext(const Scenario& scenario, const RunOptions& options);

  [[nodiscard]] const Scenario& get_scenario() const { return *scenario_; }
  [[nodiscard]] const RunOptions& get_options() const { return *options_; }
  [[nodiscard]] const RunKeys& get_keys() const { return keys_; }

  /// The work directory has network.key, and a .key and a .pub file for `trusted` and for `untrusted`.
  [[nodiscard]] std::filesystem::path get_path(std::string_view file_name) const {
    return directory_ / file_name;
  }

  /// Returns the directory that stands for the host's disk.
  [[nodiscard]] std::filesystem::path get_host_directory(size_t host_index) const {
    return get_path("hosts") / scenario_->get_host_name(host_index);
  }

  /// Returns the listen address of an origin or a router.
  [[nodiscard]] SocketAddress get_node_address(size_t host_index) const;
  [[nodiscard]] SocketAddress get_admin_address(size_t host_index) const;

  /// Returns `rankcast SUBCOMMAND`, with its output in `log_name`.log.
  [[nodiscard]] Command make_command(std::string subcommand, std::string_view log_name) const;

  /// Waits for a signal for at most `timeout`, and returns whether a child has changed its state.
  /// Throws InterruptedError after SIGINT, SIGTERM or SIGHUP.
  bool wait_for_signal(Duration timeout);

  /// From now on, SIGTERM only sets is_terminated(), so that the run can end with a report.
  void defer_termination() { is_termination_deferred_ = true; }
  [[nodiscard]] bool is_terminated() const { return is_terminated_; }

 private:
  void write_key_files() const;

  const Scenario* scenario_;
  const RunOptions* options_;
  SignalReceiver signals_{SIGINT, SIGTERM, SIGHUP, SIGCHLD};
  RunKeys keys_;
  std::optional<TemporaryDirectory> temporary_directory_;
  std::filesystem::path directory_;
  std::optional<WitnessRemover> witness_remover_;

  /// All nodes use its port, each on its own address. It keeps other runs and wildcard sockets off that port,
  /// so that a crashed node can always bind its address again.
  UdpSocket port_reservation_;
  bool is_termination_deferred_ = false;
  bool is_terminated_ = false;
};

}  // namespace rankcast::testbed
