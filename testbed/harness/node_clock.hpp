// Offsets the wall clock of one node's processes, through a preloaded library.
#pragma once

#include "base/time.hpp"
#include "testbed/clock_offset/clock_control.hpp"
#include "testbed/harness/host_process.hpp"

namespace rankcast::testbed {

class NodeClock {
 public:
  /// Creates the file `control_path`, and makes `command` use it. Throws std::system_error.
  NodeClock(const std::filesystem::path& control_path, Command& command);

  /// Also applies to a running process.
  void set_offset(Duration offset) { control_->offset_ns = offset / 1ns; }

  /// Returns whether a process has loaded the library. A static or set-user-ID program does not.
  [[nodiscard]] bool is_in_use() const { return control_->is_library_loaded; }

 private:
  std::shared_ptr<ClockControl> control_;
};

}  // namespace rankcast::testbed
