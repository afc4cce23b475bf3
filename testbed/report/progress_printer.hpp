// The progress of a run, on stderr: one line that is redrawn on a terminal, and occasional lines elsewhere.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/time.hpp"

namespace rankcast::testbed {

struct RunProgress {
  double time_s = 0;  ///< Scenario time.
  size_t client_count = 0;
  size_t active_count = 0;
  size_t finished_count = 0;
  uint64_t received_bytes = 0;  ///< By all clients.
};

class ProgressPrinter {
 public:
  /// The result of `make_suffix` ends each line.
  explicit ProgressPrinter(std::function<std::string()> make_suffix = {});
  ProgressPrinter(const ProgressPrinter&) = delete;
  ProgressPrinter& operator=(const ProgressPrinter&) = delete;
  ~ProgressPrinter();

  /// Can be called at any frequency; the output is limited by wall time.
  void print_progress(const RunProgress& progress);

 private:
  std::function<std::string()> make_suffix_;
  bool is_terminal_;
  TimePoint last_print_time_;
  RunProgress last_progress_;
};

}  // namespace rankcast::testbed
