// A child process that cannot outlive the thread that started it, even if this process is killed.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "io/file_descriptor.hpp"

namespace rankcast {

class ChildProcess {
 public:
  /// Runs the program at the path `arguments[0]`, with its stdout on a pipe and its stderr in the file
  /// `log_path`. Throws std::system_error if the process cannot be created.
  ChildProcess(std::vector<std::string> arguments, const std::filesystem::path& log_path);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;

  /// Sends SIGTERM, and SIGKILL after 5 s, and waits for the exit.
  ~ChildProcess();

  [[nodiscard]] pid_t get_process_id() const { return process_id_; }
  [[nodiscard]] bool is_running() const;

  /// Blocks until the child has written a line to stdout. Returns nullopt if it closes stdout first.
  [[nodiscard]] std::optional<std::string> read_line() const;

 private:
  pid_t process_id_ = -1;
  FileDescriptor output_;
};

}  // namespace rankcast
