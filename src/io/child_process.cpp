#include "io/child_process.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <thread>

#include "io/system.hpp"

namespace rankcast {
namespace {

constexpr Duration kTerminationTimeout = 5s;
constexpr int kExecFailureExitCode = 127;

/// Runs between fork() and exec(), where only async-signal-safe functions are allowed.
[[noreturn]] void execute_child(char** arguments, pid_t parent_id, int output_descriptor,
                                int log_descriptor) {
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent_id &&
      ::dup2(output_descriptor, STDOUT_FILENO) >= 0 && ::dup2(log_descriptor, STDERR_FILENO) >= 0) {
    ::execv(arguments[0], arguments);
  }
  ::_exit(kExecFailureExitCode);
}

}  // namespace

ChildProcess::ChildProcess(std::vector<std::string> arguments, const std::filesystem::path& log_path) {
  std::vector<char*> argument_pointers(arguments.size() + 1);
  std::ranges::transform(arguments, argument_pointers.begin(), [](std::string& text) { return text.data(); });
  const FileDescriptor log = adopt_descriptor(
      ::open(log_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, DEFFILEMODE), log_path.c_str());
  std::array<int, 2> pipe_ends{-1, -1};
  std::ignore = ::pipe2(pipe_ends.data(), O_CLOEXEC);  // A failure leaves `pipe_ends` unchanged.
  output_ = adopt_descriptor(pipe_ends[0], "pipe2");
  const FileDescriptor child_output(pipe_ends[1]);
  const pid_t parent_id = ::getpid();
  process_id_ = ::fork();
  throw_if_failed(process_id_, "fork");
  if (process_id_ == 0) execute_child(argument_pointers.data(), parent_id, child_output.get(), log.get());
}

ChildProcess::~ChildProcess() {
  ::kill(process_id_, SIGTERM);
  ::kill(process_id_, SIGCONT);
  const TimePoint deadline = get_current_time() + kTerminationTimeout;
  while (is_running() && get_current_time() < deadline) std::this_thread::sleep_for(1ms);
  ::kill(process_id_, SIGKILL);
  ::waitpid(process_id_, nullptr, 0);
}

bool ChildProcess::is_running() const {
  // WNOWAIT keeps the process ID reserved until the destructor.
  siginfo_t information{};
  const int result =
      ::waitid(P_PID, static_cast<id_t>(process_id_), &information, WEXITED | WNOHANG | WNOWAIT);
  return result == 0 && information.si_pid == 0;
}

std::optional<std::string> ChildProcess::read_line() const {
  std::string line;
  for (char character = 0; TEMP_FAILURE_RETRY(::read(output_.get(), &character, 1)) == 1; line += character) {
    if (character == '\n') return line;
  }
  return std::nullopt;
}

}  // namespace rankcast
