#!/usr/bin/env bash
# sides.sh FOLDER PORT valkey|CHECKOUT: starts one side for Turns.java with FOLDER/digits.csv, and prints how to name it.
# End Valkey by its pid file, and a cluster with `almanac down --dir FOLDER/PORT`.
set -e
folder=$1 port=$2 own=$1/$2
if [[ $3 == valkey ]]; then
  valkey-server --bind 127.0.0.1 --port "$port" --save '' --dir "$folder" --daemonize yes --pidfile "$own.pid" >&2
  sleep 1
  awk 'NR > 1 { cut = index($0, ","); printf "*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$%d\r\n%s\r\n", cut - 1, substr($0, 1, cut - 1), length($0) - cut, substr($0, cut + 1) }' \
    "$folder/digits.csv" | valkey-cli -p "$port" --pipe >&2
  echo "$port:$own.pid"
else
  almanac() { "$checkout/bin/almanac" "$@" --dir "$own" >&2; }
  checkout=$3
  ALMANAC_SERVE_JAVA_OPTIONS="-XX:+UseZGC ${SERVE_OPTIONS:-}" almanac up --port "$port" --pointers 1 --serving 1 --stores 1 --committers 1 --builders 1 --set event_loops=1
  almanac tenant create bench
  almanac upload bench/digits "$folder/digits.csv" --quiet
  echo "$(grep -oP '"resp_port" *: *\K\d+' "$own/cluster.json"):$(find "$own" -name '*pid' | grep serve-1):$own/admin.token"
fi
