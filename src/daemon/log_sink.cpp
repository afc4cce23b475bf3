#include "daemon/log_sink.hpp"

#include <poll.h>
#include <spdlog/sinks/dist_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <climits>

namespace rankcast {
namespace {

/// A reader that is merely busy loses no line.
constexpr int kLogWriteTimeoutMs = 100;

/// A pipe that is writable takes this much without blocking, with room for the time and the level.
constexpr size_t kMaxLogMessageBytes = PIPE_BUF - 128;

class DroppingSink final : public spdlog::sinks::dist_sink_mt {
 public:
  using dist_sink::dist_sink;

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (drop_count_ > 0) {
      const std::string text = fmt::format("{} log lines were dropped, because stderr was full", drop_count_);
      if (write_line({message.logger_name, spdlog::level::warn, text})) drop_count_ = 0;
    }
    if (drop_count_ > 0 || !write_line(message)) ++drop_count_;
  }

  bool write_line(spdlog::details::log_msg message) {
    pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
    if (::poll(&request, 1, drop_count_ > 0 ? 0 : kLogWriteTimeoutMs) <= 0) return false;
    message.payload = {message.payload.data(), std::min(message.payload.size(), kMaxLogMessageBytes)};
    dist_sink::sink_it_(message);
    return true;
  }

  uint64_t drop_count_ = 0;
};

}  // namespace

void install_dropping_log_sink() {
  std::vector<spdlog::sink_ptr>& sinks = spdlog::default_logger_raw()->sinks();
  sinks = {std::make_shared<DroppingSink>(sinks)};
}

}  // namespace rankcast
