#!/usr/bin/env bash
# Runs one case of `bench replace` at full size, and leaves where its time went in FOLDER/summary. Patch the checkout with laps.py first.
# usage: [PERF=DELAY,SECONDS] cases.sh FOLDER [OPTION...]
here=$(dirname "$0") folder=$1
mkdir -p "$folder"
TABLE=--threads "$here"/../where-the-time-goes/record.py "$folder" \
    bin/almanac bench replace --copies-dir /dev/shm --sample 2k --duration 20 "${@:2}" >"$folder/table"
python3 -c 'import pickle, sys; print(*pickle.load(open(sys.argv[1], "rb"))[3]["build-1"], sep="")' "$folder/samples" >"$folder/builder"
{
    grep -A1 -E '^(sending|after the)' "$folder/table" | grep -v '^--' | sed -E 's/, disk MB.*//; s/(com|poi)\.[^;]*;//g'
    grep -E '^(copies began|lookup, |edit visible|errors|WRONG|FAILED|replace_live)' "$folder/table" | cut -c-120
    "$here"/laps.py "$folder/builder"
} | tee "$folder/summary"
