#include "bench/report/chart.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace tierswap {
namespace {

constexpr double kHeight = 240;
constexpr double kLeft = 56;
constexpr double kRight = 20;
constexpr double kTop = 10;
constexpr double kBottom = kHeight - 24;

// From 0 to 1.
double share_along(const Axis& axis, double value) {
  value = std::clamp(value, axis.low, axis.high);
  return axis.scale == Axis::Scale::linear
             ? (value - axis.low) / (axis.high - axis.low)
             : std::log(value / axis.low) / std::log(axis.high / axis.low);
}

std::vector<double> ticks_of(const Axis& axis) {
  const bool linear = axis.scale == Axis::Scale::linear;
  const double range = axis.high - axis.low;
  double step = std::pow(10, std::floor(std::log10(range / 2)));
  if (range / step > 8) step *= range / step > 16 ? 5 : 2;

  std::vector<double> ticks{axis.low};
  while (true) {
    const double next = linear ? ticks.back() + step : ticks.back() * 10;
    if (next > axis.high * 1.001) return ticks;
    ticks.push_back(next);
  }
}

struct Plot {
  const LineChart& chart;

  double x(double value) const {
    return kLeft + share_along(chart.x, value) * (chart.width - kLeft - kRight);
  }
  double y(double value) const { return kBottom - share_along(chart.y, value) * (kBottom - kTop); }

  std::string axes() const {
    std::string svg;
    for (const double tick : ticks_of(chart.y)) {
      svg += fmt::format(R"(<path class="grid" d="M{0} {1:.1f}H{2}"/>)"
                         R"(<text x="{3}" y="{1:.1f}" dy="4" text-anchor="end">{4}</text>)",
                         kLeft, y(tick), chart.width - kRight, kLeft - 6, chart.y.label(tick));
    }
    for (const double tick : ticks_of(chart.x)) {
      svg += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{}</text>)", x(tick),
                         kHeight - 6, chart.x.label(tick));
    }
    return svg;
  }

  // Labels run up their bands, so that close ones do not collide.
  std::string band(const Band& band) const {
    const double left = x(band.from);
    return fmt::format(
        R"svg(<rect class="{}" x="{:.1f}" y="{}" width="{:.1f}" height="{}"/>)svg"
        R"svg(<text class="note" transform="translate({:.1f} {}) rotate(-90)">{}</text>)svg",
        band.style, left, kTop, std::max(2.0, x(band.until) - left), kBottom - kTop, left + 10,
        kBottom - 4, escape_html(band.label));
  }

  std::string line(const Series& series, size_t number) const {
    std::string points;
    for (const auto& [across, up] : series.points)
      points += fmt::format("{:.1f},{:.1f} ", x(across), y(up));
    return fmt::format(R"(<polyline class="line c{}" points="{}"/>)", number, points);
  }
};

}  // namespace

std::string draw(const LineChart& chart) {
  const Plot plot{chart};
  std::string legend;
  std::string svg = plot.axes();
  for (const Band& band : chart.bands) svg += plot.band(band);
  for (size_t number = 0; const Series& series : chart.series) {
    legend +=
        fmt::format(R"(<span><i class="c{}"></i>{}</span>)", number, escape_html(series.name));
    svg += plot.line(series, number++);
  }
  return fmt::format(R"(<div class="legend">{}</div><svg viewBox="0 0 {} {}">{}</svg>)", legend,
                     chart.width, kHeight, svg);
}

std::string draw(const std::vector<Bar>& bars) {
  double longest = 1e-9;
  for (const Bar& bar : bars) longest = std::max(longest, bar.length);
  std::string html;
  for (const Bar& bar : bars) {
    html += fmt::format(
        R"(<span>{}</span><div><i class="c0" style="width:{:.1f}%"></i></div><b>{}</b>)",
        escape_html(bar.name), 100 * bar.length / longest, escape_html(bar.label));
  }
  return R"(<div class="bars">)" + html + "</div>";
}

std::string escape_html(std::string_view text) {
  std::string escaped;
  for (const char c : text) {
    const bool special = std::string_view(R"(<>&")").contains(c);
    escaped += special ? fmt::format("&#{};", int{c}) : std::string(1, c);
  }
  return escaped;
}

}  // namespace tierswap
