// The progress display of fetch, publish and prefetch.
#pragma once

#include <cstdio>
#include <deque>
#include <string>
#include <vector>

#include "base/progress_sample.hpp"
#include "base/time.hpp"

namespace rankcast {

enum class ProgressStyle : uint8_t {
  kQuiet,
  kPlainLines,  ///< One line every few seconds, and one when the label or the note changes.
  kTerminal,    ///< A bar and one line per path, redrawn in place.
};

/// Returns kTerminal if stderr is a capable terminal, and otherwise kPlainLines.
ProgressStyle detect_progress_style();

/// Derives the rates and the remaining time from successive samples.
class ProgressBar {
 public:
  explicit ProgressBar(ProgressStyle style, std::FILE* stream = stderr) : style_(style), stream_(stream) {}
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar() { clear_line(); }

  /// Can be called at any frequency; the output is rate-limited.
  void add_sample(TimePoint now, const ProgressSample& sample);

  /// Erases the bar, so that other output starts on an empty line.
  void clear_line();

 private:
  struct TimedSample {
    TimePoint time;
    ProgressSample sample;
  };

  [[nodiscard]] std::string format_completion() const;
  [[nodiscard]] std::vector<std::string> format_lines() const;
  void draw_lines(std::vector<std::string> lines);
  void write_text(const std::string& text) const;

  ProgressStyle style_;
  std::FILE* stream_;
  std::deque<TimedSample> window_;
  TimePoint last_print_time_;
  size_t drawn_line_count_ = 0;
};

}  // namespace rankcast
