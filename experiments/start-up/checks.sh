#!/usr/bin/env bash
# Runs the checker's faults that only a supervisor may mend, three clusters at a time on eight cores each, and sums each up.
# Usage: checks.sh FOLDER SECONDS
export ALMANAC_JAVA_OPTIONS="-Xmx1500m -XX:TieredStopAtLevel=1"
folder=$1 limit=$2
mkdir -p "$folder"
check() {
  local number=$1 log=$folder/$1.log
  shift
  timeout "$limit" taskset -c $((8 * number))-$((8 * number + 7)) bin/check run --dir "$folder/$number" --port $((12000 + 1000 * number)) "$@" >"$log" 2>&1
  grep -q '^Promise' "$log" || { grep '^1' "$log" | cut -c8-; grep -h 'members have\|pointer member' "$folder/$number"/logs/* | sort | tail -n 6 | sed -E 's/^.{14}(.{7}).* - /\1 /' | cut -c1-120; } >"$folder/$number.txt"
  grep -E '^(VIOL|BROKEN|No promise|Of |Edits stalled)' "$log" |
    sed -E 's/, startMicros.*//; s/Fault\[kind=//; s/Edits stalled for/stall/; s/, nodes=.*//; s/, edits were slow in/ e/; s/and lookups in/l/; s/ \[.{20,}\]//' | cut -c1-400 >>"$folder/$number.txt"
}
check 0 --layout zones --kinds beside_lost,kill_most,restart_in_outage --faults 3 &
check 1 --kinds lose_pointer,roll_back --faults 2 --seed 2 &
check 2 --kinds lose_store --faults 1 &
wait
