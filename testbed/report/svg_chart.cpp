#include "testbed/report/svg_chart.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "testbed/report/tables.hpp"

namespace rankcast::testbed {
namespace {

// The plot area within a view box of 560 x 270.
constexpr double kLeft = 58;
constexpr double kRight = 545;
constexpr double kTop = 22;
constexpr double kBottom = 228;
constexpr double kMinMarkerLabelDistance = 12;

/// A range that starts and ends at a multiple of a round step.
class Axis {
 public:
  Axis(double min_value, double max_value, double start_pixel, double end_pixel)
      : start_pixel_(start_pixel), end_pixel_(end_pixel) {
    if (max_value - min_value < 1e-9) max_value = min_value + 1;
    const double min_step = (max_value - min_value) / 6;
    const double magnitude = std::pow(10, std::floor(std::log10(min_step)));
    for (const double factor : {10, 5, 2, 1}) {
      if (factor * magnitude >= min_step) step_ = factor * magnitude;
    }
    min_value_ = std::floor(min_value / step_) * step_;
    step_count_ = static_cast<int>(std::ceil((max_value - min_value_) / step_));
  }

  [[nodiscard]] double get_pixel(double value) const {
    return std::lerp(start_pixel_, end_pixel_,
                     std::clamp((value - min_value_) / (step_ * step_count_), 0.0, 1.0));
  }

  [[nodiscard]] std::vector<double> list_ticks() const {
    std::vector<double> ticks;
    for (int index = 0; index <= step_count_; ++index) ticks.push_back(min_value_ + (index * step_));
    return ticks;
  }

 private:
  double start_pixel_;
  double end_pixel_;
  double min_value_ = 0;
  double step_ = 1;
  int step_count_ = 1;
};

std::pair<Axis, Axis> make_axes(const Chart& chart) {
  double min_x = kInfinity;
  ChartPoint max_point;
  for (const ChartLine& line : chart.lines) {
    for (const ChartPoint& point : line.points) {
      min_x = std::min(min_x, point.x);
      max_point = {std::max(max_point.x, point.x), std::max(max_point.y, point.y)};
    }
  }
  return {Axis(std::min(min_x, max_point.x), max_point.x, kLeft, kRight),
          Axis(0, max_point.y, kBottom, kTop)};
}

std::string render_text(double x, double y, std::string_view class_name, std::string_view text) {
  return fmt::format(R"(<text x="{:.1f}" y="{:.1f}" class="{}">{}</text>)", x, y, class_name,
                     escape_html(text));
}

std::string render_axes(const Chart& chart, const Axis& x_axis, const Axis& y_axis) {
  std::string svg = render_text((kLeft + kRight) / 2, kBottom + 36, "middle", chart.x_label);
  for (const double tick : y_axis.list_ticks()) {
    svg += fmt::format(R"(<path class="grid" d="M{} {:.1f}H{}"/>)", kLeft, y_axis.get_pixel(tick), kRight);
    svg += render_text(kLeft - 6, y_axis.get_pixel(tick) + 4, "end", format_number(tick));
  }
  for (const double tick : x_axis.list_ticks())
    svg += render_text(x_axis.get_pixel(tick), kBottom + 17, "middle", format_number(tick));
  return svg;
}

std::string render_markers(const Chart& chart, const Axis& x_axis) {
  std::string svg;
  double last_label_pixel = 0;
  for (const ChartMarker& marker : chart.markers) {
    const double start_pixel = x_axis.get_pixel(marker.start_x);
    svg += fmt::format(
        R"(<g class="marker"><title>{0}</title><rect x="{1:.1f}" y="{2}" width="{3:.1f}" height="{4}"/>)"
        R"(<path d="M{1:.1f} {2}v{4}"/></g>)",
        escape_html(marker.tooltip), start_pixel, kTop, x_axis.get_pixel(marker.end_x) - start_pixel,
        kBottom - kTop);
    if (start_pixel - last_label_pixel < kMinMarkerLabelDistance) continue;
    svg += render_text(start_pixel, kTop - 6, "middle marker-label", marker.label);
    last_label_pixel = start_pixel;
  }
  return svg;
}

}  // namespace

std::string render_chart(const Chart& chart) {
  const auto [x_axis, y_axis] = make_axes(chart);
  std::string svg = render_axes(chart, x_axis, y_axis) + render_markers(chart, x_axis);
  std::string legend;
  for (size_t index = 0; index < chart.lines.size(); ++index) {
    legend +=
        fmt::format(R"(<span class="key line{}">{}</span>)", index, escape_html(chart.lines[index].label));
    std::string points;
    for (const ChartPoint& point : chart.lines[index].points) {
      points += fmt::format("{:.1f},{:.1f} ", x_axis.get_pixel(point.x), y_axis.get_pixel(point.y));
    }
    svg += fmt::format(R"(<polyline class="line{}" points="{}"/>)", index, points);
  }
  return fmt::format(R"(<figure><figcaption><h3>{0}</h3>{1}{2}</figcaption>)"
                     R"(<svg viewBox="0 0 560 270" role="img" aria-label="{0}">{3}</svg></figure>)",
                     escape_html(chart.title), escape_html(chart.y_label), legend, svg);
}

std::string escape_html(std::string_view text) {
  constexpr std::string_view kSpecialCharacters = "<>&\"'";
  std::string escaped;
  for (const char character : text) {
    if (kSpecialCharacters.find(character) == std::string_view::npos) {
      escaped += character;
    } else {
      escaped += fmt::format("&#{:d};", character);
    }
  }
  return escaped;
}

}  // namespace rankcast::testbed
