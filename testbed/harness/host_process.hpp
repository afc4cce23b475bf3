// A process that cannot outlive the harness: the kernel kills it when the thread that started it ends.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

namespace rankcast::testbed {

struct Command {
  std::vector<std::string> arguments;              ///< The first is the path of the program.
  std::vector<std::string> first_start_arguments;  ///< A restart omits them.
  std::filesystem::path log_path;                  ///< Standard output and standard error are appended to it.
  std::vector<std::string> environment;  ///< Each NAME=VALUE replaces or adds to the harness's variables.

  void add_option(std::string name, std::string value) {
    arguments.push_back(std::move(name));
    arguments.push_back(std::move(value));
  }
};

/// Runs one command, any number of times. Only the main thread may start it.
class HostProcess {
 public:
  explicit HostProcess(Command command) : command_(std::move(command)) {}
  HostProcess(const HostProcess&) = delete;
  HostProcess& operator=(const HostProcess&) = delete;
  ~HostProcess();

  /// Does nothing while the process runs. Throws std::system_error.
  void start_process();
  void send_signal(int signal_number) const;

  /// Sends SIGKILL, and does not wait. poll_exit_code() does not report this exit.
  void kill_process();

  /// Waits for the end of a process that was killed.
  void wait_for_exit();

  /// Reports each exit once: the exit code, or the negated number of the signal.
  std::optional<int> poll_exit_code();

  [[nodiscard]] bool is_running() const { return is_running_; }

  /// The kernel's peak value ends with the process, so call it often while a short process runs.
  void sample_peak_rss();
  [[nodiscard]] std::optional<double> get_peak_rss_mib() const { return peak_rss_mib_; }

  /// Returns user plus system time, over all runs.
  [[nodiscard]] double get_cpu_s() const;

  /// Returns the end of what the last run has written.
  [[nodiscard]] std::string read_log_tail() const;

  /// Returns the object that --json has printed. Throws if there is none.
  [[nodiscard]] nlohmann::json read_json_output() const;

  /// Returns a phrase such as "was killed by signal 9", with the end of the log.
  [[nodiscard]] std::string describe_exit(int exit_code) const;

 private:
  std::optional<int> reap_process(int wait_flags);

  Command command_;
  pid_t process_id_ = 0;  ///< 0 once the process is reaped.
  bool is_running_ = false;
  double reaped_cpu_s_ = 0;
  std::optional<double> peak_rss_mib_;
  off_t log_offset_ = 0;
};

}  // namespace rankcast::testbed
