// Line charts as inline SVG. The style sheet of the HTML report gives their classes colours.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace rankcast::testbed {

struct ChartPoint {
  double x = 0;
  double y = 0;
};

struct ChartLine {
  std::string label;
  std::vector<ChartPoint> points;  ///< Finite, with y >= 0.
};

/// A marked range of the x axis.
struct ChartMarker {
  double start_x = 0;
  double end_x = 0;
  std::string label;
  std::string tooltip;
};

/// All strings are plain text.
struct Chart {
  std::string title;
  std::string x_label;
  std::string y_label;
  std::vector<ChartLine> lines;
  std::vector<ChartMarker> markers;
};

/// Returns a <figure> element.
std::string render_chart(const Chart& chart);

/// Makes `text` safe as the content of an element and as a quoted attribute value.
std::string escape_html(std::string_view text);

}  // namespace rankcast::testbed
