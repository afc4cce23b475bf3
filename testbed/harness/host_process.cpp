#include "testbed/harness/host_process.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "io/file_descriptor.hpp"

namespace rankcast::testbed {
namespace {

/// When cores are short, the nodes wait and not the links, as on separate machines.
constexpr int kNiceIncrement = 5;
constexpr int kExecFailureExitCode = 127;
constexpr size_t kChildStackBytes = 65'536;
constexpr off_t kMaxLogTailBytes = 16'384;
constexpr size_t kMaxQuotedLogBytes = 400;

#ifdef __SANITIZE_THREAD__
/// ThreadSanitizer treats clone() as fork(), and with shared memory it would mark the parent as the child.
constexpr int kCloneFlags = CLONE_VFORK | SIGCHLD;
#else
constexpr int kCloneFlags = CLONE_VM | CLONE_VFORK | SIGCHLD;
#endif

struct SpawnRequest {
  char** arguments = nullptr;
  char** environment = nullptr;
  int log_descriptor = -1;
  pid_t parent_id = 0;
};

/// Runs in the child, which shares the parent's memory until the exec, so it makes only system calls.
[[gnu::no_sanitize("address", "thread")]] int execute_request(void* argument) {
  const auto& request = *static_cast<const SpawnRequest*>(argument);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != request.parent_id) return kExecFailureExitCode;
  ::setpgid(0, 0);  // Ctrl-C reaches only the harness.
  ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, 0) + kNiceIncrement);
  const sigset_t no_signals{};
  ::pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  ::dup2(request.log_descriptor, STDOUT_FILENO);
  ::dup2(request.log_descriptor, STDERR_FILENO);
  ::execve(request.arguments[0], request.arguments, request.environment);
  return kExecFailureExitCode;
}

/// The result ends with a null pointer.
std::vector<char*> list_pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

std::vector<std::string> add_inherited_variables(std::vector<std::string> variables) {
  for (char** entry = ::environ; *entry != nullptr; ++entry) {
    const std::string_view variable = *entry;
    const std::string_view prefix = variable.substr(0, variable.find('=') + 1);
    if (std::ranges::none_of(variables, [&](const std::string& other) { return other.starts_with(prefix); }))
      variables.emplace_back(variable);
  }
  return variables;
}

double convert_to_seconds(const timeval& time) {
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_usec) * 1e-6);
}

}  // namespace

HostProcess::~HostProcess() {
  send_signal(SIGKILL);
  wait_for_exit();
}

void HostProcess::start_process() {
  if (is_running_) return;
  wait_for_exit();
  const FileDescriptor log = adopt_descriptor(
      ::open(command_.log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR),
      command_.log_path.c_str());
  log_offset_ = ::lseek(log.get(), 0, SEEK_END);
  std::vector<std::string> variables = add_inherited_variables(command_.environment);
  std::vector<std::string> words = command_.arguments;
  std::ranges::move(std::exchange(command_.first_start_arguments, {}), std::back_inserter(words));
  std::vector<char*> arguments = list_pointers(words);
  std::vector<char*> environment = list_pointers(variables);
  SpawnRequest request{.arguments = arguments.data(),
                       .environment = environment.data(),
                       .log_descriptor = log.get(),
                       .parent_id = ::getpid()};
  // posix_spawn() cannot set a parent-death signal, and fork() would stall the emulator threads with
  // copy-on-write faults.
  std::vector<std::byte> stack(kChildStackBytes);
  const pid_t process_id = ::clone(execute_request, stack.data() + stack.size(), kCloneFlags, &request);
  if (process_id < 0)
    throw std::system_error(errno, std::generic_category(), "cannot start " + command_.arguments.front());
  process_id_ = process_id;
  is_running_ = true;
}

void HostProcess::send_signal(int signal_number) const {
  if (is_running_) ::kill(process_id_, signal_number);
}

void HostProcess::kill_process() {
  sample_peak_rss();
  send_signal(SIGKILL);
  is_running_ = false;
}

void HostProcess::wait_for_exit() { reap_process(0); }

std::optional<int> HostProcess::poll_exit_code() {
  const std::optional<int> exit_code = reap_process(WNOHANG);
  return exit_code && std::exchange(is_running_, false) ? exit_code : std::nullopt;
}

void HostProcess::sample_peak_rss() {
  // The ru_maxrss of wait4() would include the memory of the harness, which the child had before its exec.
  if (!is_running_) return;
  std::ifstream status(fmt::format("/proc/{}/status", process_id_));
  for (std::string word; status >> word;) {
    if (double size_kib = 0; word == "VmHWM:" && status >> size_kib) {
      peak_rss_mib_ = std::max(peak_rss_mib_.value_or(0), size_kib / 1024);
      return;
    }
  }
}

double HostProcess::get_cpu_s() const {
  clockid_t clock_id = 0;
  timespec time{};
  if (process_id_ != 0 && ::clock_getcpuclockid(process_id_, &clock_id) == 0)
    ::clock_gettime(clock_id, &time);
  return reaped_cpu_s_ + convert_to_seconds({.tv_sec = time.tv_sec, .tv_usec = time.tv_nsec / 1000});
}

std::string HostProcess::read_log_tail() const {
  std::ifstream log(command_.log_path, std::ios::binary | std::ios::ate);
  log.seekg(std::max<off_t>(log_offset_, log.tellg() - kMaxLogTailBytes));
  std::string text(std::istreambuf_iterator<char>(log), {});
  text.erase(text.find_last_not_of('\n') + 1);
  return text;
}

nlohmann::json HostProcess::read_json_output() const {
  const std::string log = read_log_tail();
  const size_t line_start = log.rfind("\n{") + 1;
  return nlohmann::json::parse(log.substr(line_start, log.find('\n', line_start) - line_start));
}

std::string HostProcess::describe_exit(int exit_code) const {
  const std::string log = read_log_tail();
  return fmt::format("{} {}: {}", exit_code < 0 ? "was killed by signal" : "exited with code",
                     std::abs(exit_code), log.substr(log.size() - std::min(log.size(), kMaxQuotedLogBytes)));
}

std::optional<int> HostProcess::reap_process(int wait_flags) {
  int status = 0;
  rusage usage{};
  if (process_id_ == 0 || ::wait4(process_id_, &status, wait_flags, &usage) <= 0) return std::nullopt;
  process_id_ = 0;
  reaped_cpu_s_ += convert_to_seconds(usage.ru_utime) + convert_to_seconds(usage.ru_stime);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -WTERMSIG(status);
}

}  // namespace rankcast::testbed
