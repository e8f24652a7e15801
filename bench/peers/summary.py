#!/usr/bin/env python3
"""Reads lines of `comparison side figure=value`, and prints the figures that both Almanac and a peer have."""
import collections
import statistics
import sys

results = collections.defaultdict(lambda: collections.defaultdict(list))
for line in sys.stdin:
    comparison, side, result = line.split()
    figure, value = result.split("=")
    results[comparison, figure][side].append(float(value))


def text(value):
    return f"{value:,.0f}" if value >= 1000 else f"{value:.2f}"


print(f"{'comparison':<12}{'figure':<32}{'side':<10}{'median':>12}  {'range':<26}Almanac's lead")
for (comparison, figure), sides in results.items():
    if "almanac" not in sides or len(sides) == 1:
        continue
    ours = statistics.median(sides["almanac"])
    less_is_better = figure in ("load_seconds", "bytes_per_row", "replace_live_seconds", "night_copy_fetched_bytes")
    for side, values in sides.items():
        median = statistics.median(values)
        lead = "" if side == "almanac" else f"{median / ours if less_is_better else ours / median:.2f}x"
        spread = f"{text(min(values))} to {text(max(values))}"
        print(f"{comparison:<12}{figure:<32}{side:<10}{text(median):>12}  {spread:<26}{lead}")
