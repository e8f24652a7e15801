#!/usr/bin/env bash
# Storms under the variants of spacing.patch: the switches, the window in KiB, and options.
storm() {
  echo "$1" >trial.txt
  echo "$*: $(ALMANAC_JAVA_OPTIONS="-Dtrial=$PWD/trial.txt -Dwindow=$2" bin/almanac bench storm --tables 12k --tenants 3k --other-rows 1M --warm-up 12 --sample 10 "${@:3}" 2>&1 | tail -4 | cut -c1-100 | tr '\n' ' ')"
}
storm '0 0 10 0' 256
storm '3 1 10 1' 256
storm '3 1 10 1' 512
storm '3 1 10 1' 256 --uploads 3k --rate 170 --unchanged 0.8
