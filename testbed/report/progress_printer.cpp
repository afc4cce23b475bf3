#include "testbed/report/progress_printer.hpp"

#include <iostream>

#include "cli/progress_bar.hpp"
#include "config/units.hpp"
#include "io/system.hpp"

namespace rankcast::testbed {
namespace {

constexpr std::string_view kClearLine = "\r\x1b[K";

}  // namespace

ProgressPrinter::ProgressPrinter(std::function<std::string()> make_suffix)
    : make_suffix_(std::move(make_suffix)),
      is_terminal_(detect_progress_style() == ProgressStyle::kTerminal),
      last_print_time_(get_current_time()) {}

ProgressPrinter::~ProgressPrinter() {
  if (is_terminal_) std::cerr << kClearLine;
}

void ProgressPrinter::print_progress(const RunProgress& progress) {
  const TimePoint now = get_current_time();
  const double interval_s = progress.time_s - last_progress_.time_s;
  if (now - last_print_time_ < (is_terminal_ ? 500ms : 5s) || interval_s <= 0) return;
  const double rate_bps =
      8 * static_cast<double>(progress.received_bytes - last_progress_.received_bytes) / interval_s;
  std::cerr << fmt::format("{}{:.1f} s: {} of {} fetches finished, {} active, {}{}{}",
                           is_terminal_ ? kClearLine : "", progress.time_s, progress.finished_count,
                           progress.client_count, progress.active_count, format_rate(rate_bps),
                           make_suffix_ ? make_suffix_() : "", is_terminal_ ? "" : "\n");
  last_print_time_ = now;
  last_progress_ = progress;
}

}  // namespace rankcast::testbed
