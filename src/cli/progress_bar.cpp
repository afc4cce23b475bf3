#include "cli/progress_bar.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "cli/process.hpp"
#include "config/units.hpp"

namespace rankcast {
namespace {

constexpr Duration kSampleInterval = 90ms;  // Below the 100 ms of a typical caller, whose timer has jitter.
constexpr Duration kPlainLineInterval = 5s;
constexpr Duration kRateWindow = 3s;
constexpr size_t kBarColumnCount = 12;
constexpr size_t kDefaultColumnCount = 80;
constexpr const char* kEraseLine = "\r\x1b[K";

double compute_rate_bps(uint64_t first_bytes, uint64_t last_bytes, Duration interval) {
  return last_bytes > first_bytes ? 8 * static_cast<double>(last_bytes - first_bytes) / to_seconds(interval)
                                  : 0;
}

}  // namespace

ProgressStyle detect_progress_style() {
  return has_capable_terminal() ? ProgressStyle::kTerminal : ProgressStyle::kPlainLines;
}

void ProgressBar::add_sample(TimePoint now, const ProgressSample& sample) {
  if (style_ == ProgressStyle::kQuiet) return;
  if (!window_.empty() && window_.back().sample.label != sample.label) window_.clear();
  const bool has_changed = window_.empty() || window_.back().sample.note != sample.note;
  if (!has_changed && now - window_.back().time < kSampleInterval) return;
  window_.push_back({.time = now, .sample = sample});
  while (window_.size() > 2 && now - window_.front().time > kRateWindow) window_.pop_front();

  if (style_ == ProgressStyle::kTerminal) {
    draw_lines(format_lines());
  } else if (has_changed || now - last_print_time_ >= kPlainLineInterval) {
    write_text(fmt::format("{}\n", fmt::join(format_lines(), "")));
    last_print_time_ = now;
  }
}

void ProgressBar::clear_line() {
  if (drawn_line_count_ > 0) draw_lines({});
}

void ProgressBar::draw_lines(std::vector<std::string> lines) {
  std::string text = kEraseLine;
  for (size_t index = 1; index < drawn_line_count_; ++index) text += fmt::format("\x1b[A{}", kEraseLine);
  // A line that wrapped would not be erased completely.
  for (std::string& line : lines)
    line = fmt::format("{:.{}}", line, find_column_count(stream_).value_or(kDefaultColumnCount) - 1);
  write_text(fmt::format("{}{}", text, fmt::join(lines, "\n")));
  drawn_line_count_ = lines.size();
}

void ProgressBar::write_text(const std::string& text) const {
  // A transfer continues if its progress cannot be displayed.
  std::ignore = std::fputs(text.c_str(), stream_);
  std::ignore = std::fflush(stream_);
}

std::string ProgressBar::format_completion() const {
  const ProgressSample& sample = window_.back().sample;
  if (sample.total_bytes == 0) return sample.label;
  const size_t percentage = std::min(sample.completed_bytes, sample.total_bytes) * 100 / sample.total_bytes;
  const std::string bar =
      fmt::format(" [{:{}}]", std::string(percentage * kBarColumnCount / 100, '='), kBarColumnCount);
  return fmt::format("{}{} {}%  {} of {}", sample.label, style_ == ProgressStyle::kTerminal ? bar : "",
                     percentage, format_size(sample.completed_bytes), format_size(sample.total_bytes));
}

std::vector<std::string> ProgressBar::format_lines() const {
  const ProgressSample& first = window_.front().sample;
  const ProgressSample& last = window_.back().sample;
  const Duration interval = window_.back().time - window_.front().time;
  std::vector<std::string> lines{format_completion()};
  const std::string& note = last.forecast.empty() ? last.note : last.forecast;
  if (!note.empty()) lines.push_back("  " + note);
  if (!note.empty() || interval == Duration::zero()) return lines;

  const double rate_bps = compute_rate_bps(first.completed_bytes, last.completed_bytes, interval);
  if (rate_bps > 0 && last.total_bytes >= last.completed_bytes) {
    const double remaining_s = 8 * static_cast<double>(last.total_bytes - last.completed_bytes) / rate_bps;
    lines[0] += fmt::format("  {}  {} left", format_rate(rate_bps),
                            format_duration(from_seconds(std::min(remaining_s, to_seconds(999h)))));
  }
  for (size_t index = 0; index < std::min(first.paths.size(), last.paths.size()); ++index) {
    const double path_rate_bps =
        compute_rate_bps(first.paths[index].transferred_bytes, last.paths[index].transferred_bytes, interval);
    lines.push_back(fmt::format("  {}: {}", last.paths[index].name, format_rate(path_rate_bps)));
  }
  return lines;
}

}  // namespace rankcast
