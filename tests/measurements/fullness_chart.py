"""Draws journal/fullness.svg from the output of `tierswap sim space`, for an earlier build and a later one.

    for f in 0.5 0.6 0.7 0.75 0.8 0.85 0.9 0.95; do
        build/tierswap sim space --seeds 1..9 --fullness $f --pattern uniform --policy heat
    done > after.txt
    python3 -m tests.measurements.fullness_chart before.txt after.txt > journal/fullness.svg

Each point is the median of the seeds. The same figures go to stderr as a table.
"""

import re
import sys
from collections import defaultdict
from pathlib import Path
from statistics import median

ROW = r"(\d+)% full.*refused (\d+).*stall ([\d.]+)%.*wear ([\d.]+)"
BUILDS = {"a log, cleaned by copying": "#c0504d", "reuse in place": "#2a6fb0"}
PANELS = {"Stall, %": 1, "NVM bytes for each dirty byte": 2}
WIDTH, HEIGHT, MARGIN = 300, 200, 50


def figures_in(file):
    """For each fullness: how many seeds had a refusal, the median stall, the median wear, and the number of seeds."""
    runs = defaultdict(list)
    for full, *figures in re.findall(ROW, Path(file).read_text()):
        runs[int(full)].append(list(map(float, figures)))
    return {full: (sum(run[0] > 0 for run in rows), median(run[1] for run in rows), median(run[2] for run in rows), len(rows))
            for full, rows in sorted(runs.items())}


def panel(left, title, column, builds):
    step = max(1, -(-max(row[column] for build in builds for row in build.values()) // 5))

    def x(full):
        return left + (full - 50) / 45 * WIDTH

    def y(value):
        return round(MARGIN + HEIGHT * (1 - value / step / 5), 1)

    yield f'<text x="{left}" y="{MARGIN - 14}" font-weight="bold">{title}</text>'
    for line in range(6):
        yield f'<path d="M{left} {y(line * step)}h{WIDTH}" stroke="#ddd"/>'
        yield f'<text x="{left - 6}" y="{y(line * step) + 4}" text-anchor="end">{line * step:.0f}</text>'
    for full in range(50, 100, 10):
        yield f'<text x="{x(full):.0f}" y="{MARGIN + HEIGHT + 18}" text-anchor="middle">{full}% full</text>'
    for build, colour in zip(builds, BUILDS.values()):
        points = " ".join(f"{x(full):.0f},{y(row[column])}" for full, row in build.items())
        yield f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2"/>'


def main():
    builds = [figures_in(file) for file in sys.argv[1:3]]
    print(f'<svg xmlns="http://www.w3.org/2000/svg" width="{2 * WIDTH + 3 * MARGIN}" height="{HEIGHT + 2 * MARGIN}" '
          'font-family="sans-serif" font-size="12"><rect width="100%" height="100%" fill="white"/>')
    for place, ((title, column), (name, colour)) in enumerate(zip(PANELS.items(), BUILDS.items())):
        print(*panel(MARGIN + place * (WIDTH + MARGIN), title, column, builds), sep="\n")
        print(f'<text x="{MARGIN + 200 * place}" y="{HEIGHT + 2 * MARGIN - 8}" fill="{colour}">{name}</text>')
    print("</svg>")
    for name, build in zip(BUILDS, builds):
        for full, (refusing, stall, wear, seeds) in build.items():
            print(f"{name}, {full}% full: stall {stall:.1f}%, wear {wear:.1f}, {refusing} of {seeds} refuse", file=sys.stderr)


main()
