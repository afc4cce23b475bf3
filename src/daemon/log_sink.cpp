#include "daemon/log_sink.hpp"

#include <spdlog/details/log_msg_buffer.h>
#include <spdlog/sinks/dist_sink.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <cstdlib>
#include <deque>
#include <thread>
#include <utility>

namespace rankcast {
namespace {

constexpr std::chrono::milliseconds kLogWriteTimeout{100};
constexpr std::chrono::seconds kLogFlushTimeout{1};

/// A reader that is merely busy loses no line.
constexpr size_t kMaxQueuedLineCount = 1000;

/// Its thread is detached, because nothing can interrupt a write to a stalled terminal or disk.
class DroppingSink final : public spdlog::sinks::sink {
 public:
  explicit DroppingSink(const std::vector<spdlog::sink_ptr>& sinks) : output_(sinks) {}

  /// Returns when the line is written, so that a crash does not lose it, unless stderr has stalled.
  void log(const spdlog::details::log_msg& message) override {
    std::unique_lock lock(mutex_);
    if (drop_count_ > 0 || lines_.size() >= kMaxQueuedLineCount) {
      ++drop_count_;
      return;
    }
    lines_.emplace_back(message);
    has_lines_.notify_one();
    if (is_stalled_) return;
    if (!is_idle_.wait_for(lock, kLogWriteTimeout, [this] { return lines_.empty(); }))
      is_stalled_ = !lines_.empty();
  }

  void flush() override { wait_until_written(); }

  /// Returns false after a timeout.
  bool wait_until_written() {
    std::unique_lock lock(mutex_);
    return is_idle_.wait_for(lock, kLogFlushTimeout, [this] { return lines_.empty(); });
  }

  void set_pattern(const std::string& pattern) override { output_.set_pattern(pattern); }

  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override {
    output_.set_formatter(std::move(formatter));
  }

  [[noreturn]] void write_lines() {
    std::unique_lock lock(mutex_);
    while (true) {
      has_lines_.wait(lock, [this] { return !lines_.empty(); });
      const spdlog::details::log_msg& line = lines_.front();
      lock.unlock();
      output_.log(line);
      lock.lock();
      lines_.pop_front();
      if (!lines_.empty()) continue;
      if (drop_count_ > 0) {
        const std::string text =
            fmt::format("{} log lines were dropped, because stderr was full", std::exchange(drop_count_, 0));
        lines_.emplace_back(spdlog::details::log_msg("", spdlog::level::warn, text));
      } else {
        is_stalled_ = false;
        is_idle_.notify_all();
      }
    }
  }

 private:
  spdlog::sinks::dist_sink_mt output_;
  std::mutex mutex_;
  std::condition_variable has_lines_;
  std::condition_variable is_idle_;
  std::deque<spdlog::details::log_msg_buffer> lines_;  ///< The first is being written.
  uint64_t drop_count_ = 0;
  bool is_stalled_ = false;
};

}  // namespace

void install_dropping_log_sink() {
  std::vector<spdlog::sink_ptr>& sinks = spdlog::default_logger_raw()->sinks();
  const auto sink = std::make_shared<DroppingSink>(sinks);
  sinks = {sink};
  std::thread([sink] { sink->write_lines(); }).detach();
  // The remaining exit handlers flush stderr, whose lock a stalled thread holds.
  ::on_exit(
      [](int exit_code, void* argument) {
        if (!static_cast<DroppingSink*>(argument)->wait_until_written()) std::_Exit(exit_code);
      },
      sink.get());
}

}  // namespace rankcast
