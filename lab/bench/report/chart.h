// Charts as inline SVG, which need no script. Their classes are styled by the page.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace tierswap {

struct Series {
  std::string name;
  std::vector<std::pair<double, double>> points;
};

// A marked stretch of the x axis.
struct Band {
  std::string label;
  std::string style;
  double from = 0;
  double until = 0;
};

struct Axis {
  enum class Scale : uint8_t { linear, logarithmic };

  Scale scale = Scale::linear;
  double low = 0;  // Values beyond either end are drawn at that end.
  double high = 1;
  std::string (*label)(double value) = nullptr;
};

struct LineChart {
  double width = 0;
  Axis x;
  Axis y;
  std::vector<Series> series;
  std::vector<Band> bands;
};

// With its legend.
std::string draw(const LineChart& chart);

struct Bar {
  std::string name;
  double length = 0;
  std::string label;
};

std::string draw(const std::vector<Bar>& bars);

std::string escape_html(std::string_view text);

}  // namespace tierswap
