#ifdef __linux__
#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <array>

#include "cli/process.hpp"
#include "io/signal_receiver.hpp"

namespace rankcast {

void prepare_standard_streams() {
  ignore_write_signals();
  // A closed standard descriptor would be given to the next file or socket, which would then receive the
  // output. The placeholder is read-only, so writes still fail.
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0) throw_if_failed(::open("/dev/null", O_RDONLY), "open /dev/null");
  }
}

bool has_capable_terminal() {
  const char* terminal_type = std::getenv("TERM");  // NOLINT(concurrency-mt-unsafe): nothing calls setenv()
  return ::isatty(STDERR_FILENO) != 0 && terminal_type != nullptr &&
         std::string_view(terminal_type) != "dumb";
}

std::optional<size_t> find_column_count(std::FILE* stream) {
  winsize size{};
  if (::ioctl(::fileno(stream), TIOCGWINSZ, &size) != 0 || size.ws_col == 0) return std::nullopt;
  return size.ws_col;
}

/// Follows the XDG Base Directory Specification.
std::filesystem::path get_cache_directory() {
  for (const auto& [variable, suffix] : {std::pair("XDG_CACHE_HOME", ""), std::pair("HOME", ".cache")}) {
    const char* directory = ::secure_getenv(variable);
    if (directory != nullptr && *directory == '/') return std::filesystem::path(directory) / suffix;
  }
  return {};
}

struct InterruptibleEvent::State {
  SignalReceiver signals{SIGINT, SIGTERM};
  FileDescriptor event = adopt_descriptor(::eventfd(0, EFD_CLOEXEC), "eventfd");
};

InterruptibleEvent::InterruptibleEvent() : state_(std::make_unique<State>()) {}
InterruptibleEvent::~InterruptibleEvent() = default;

void InterruptibleEvent::set_event() const { ::eventfd_write(state_->event.get(), 1); }

bool InterruptibleEvent::wait_for_event(std::chrono::milliseconds timeout) const {
  std::array<pollfd, 2> events{{{state_->event.get(), POLLIN}, {state_->signals.get_descriptor(), POLLIN}}};
  return ::poll(events.data(), events.size(), static_cast<int>(timeout.count())) > 0;
}

}  // namespace rankcast
#endif
