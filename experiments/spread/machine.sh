#!/bin/bash
# One machine's part in a run on many: machine.sh BUILD CASE START. Start it on all with the same arguments, and end it on the nodes with SIGTERM. See README.md.
#   SELF     this machine's host name          LAYOUT   a file with a line "HOST ROLE" for each machine
#   CLUSTER  the folder of `cluster init`      WORK     a folder for data, which is emptied
#   LOGS     a folder for the results          FILES    the sender's folder for its files
build=$1 case=$2 start=$3
here=$(dirname "$(readlink -f "$0")")
: "${ROWS:=300M}" "${TABLES:=33333}" "${SET_UP:=120}" "${WARM_UP:=40}" "${REPLACES:=3}" "${PERIOD:=20}" "${SCALE:=100}" "${PORT:=7400}"
with() { awk -v role="$1" '$2 ~ "(^|,)" role "(,|$)" { print $1 }' "$LAYOUT"; }
role=${ROLE:-$(awk -v host="$SELF" '$1 == host { print $2; exit }' "$LAYOUT")}
rank=$(with "${role%,*}" | grep -nxF "$SELF" | cut -d: -f1)
almanac=$build/bin/almanac config=$WORK/cluster.json
traffic=$((start + SET_UP))
first=$((traffic + WARM_UP + 10))
end=$((first + REPLACES * PERIOD + ${AFTER:-0}))
export TRACE_DIR=$LOGS
[[ ! $role =~ ${TRACE_ALL_OF:-none} ]] || export TRACE_ALL=1

at() { sleep "$(awk -v at="$1" -v now="$(date +%s.%N)" 'BEGIN { print (at > now ? at - now : 0) }')"; }
note() { echo "$(date +%s.%N) $*" >>"$LOGS/notes"; }
field() { python3 -c 'import json, sys; print(*(n[sys.argv[2]] for n in json.load(open(sys.argv[1]))["nodes"] if any(f"//{h}:" in n["url"] for h in sys.argv[3:])))' "$config" "$@"; }
ask() { curl -sf -m 2 --noproxy '*' -H "Authorization: Bearer $(<"$WORK/admin.token")" "$1"; }
await_cluster() { for url in $(field url $(with serve) $(with build) $(with commit)); do until ask "$url/health" >/dev/null; do sleep 1; done; done; }

leads() {
  ask "$(field url "$SELF")/v1/status" | python3 -c 'import json, sys
sys.exit(not any(n["id"] == sys.argv[1] and n["pointer"]["role"] == "leader" for n in json.load(sys.stdin)["nodes"]))' "$(field id "$SELF")"
}

start_node() {
  ALMANAC_JAVA_OPTIONS="-Xlog:safepoint:file=$LOGS/pauses-%p:timemillis ${ALMANAC_JAVA_OPTIONS:-}" "$almanac" node --cluster "$config" --id "$(field id "$SELF")" >>"$LOGS/node.log" 2>&1 &
  echo $! >"$LOGS/pid"
}

# The nth of FAULTS, such as "commit:1:freeze" or "pointer:leader:kill", lasts from the 4th second of the nth replace to the 16th.
faults() {
  local number=0 fault target which kind pid
  for fault in ${FAULTS:-}; do
    IFS=: read -r target which kind <<<"$fault"
    local from=$((first + number++ * PERIOD + 4))
    [[ $role == "$target"* ]] || continue
    at $((from - 2))
    [[ $which == "$rank" ]] || { [[ $which == leader ]] && leads; } || continue
    at $from
    pid=$(<"$LOGS/pid")
    note fault "$fault"
    case $kind in
      kill) kill -KILL "$pid"; at $((from + 12)); start_node ;;
      freeze) kill -STOP "$pid"; at $((from + 12)); kill -CONT "$pid" ;;
      slow) python3 -c 'import os, signal, sys, time
while time.time() < int(sys.argv[2]):
    os.kill(int(sys.argv[1]), signal.SIGSTOP); time.sleep(0.045); os.kill(int(sys.argv[1]), signal.SIGCONT); time.sleep(0.005)' "$pid" $((from + 12)) ;;
    esac
  done
}

# The nth word of OFF is switched off for the nth replace: see instrument.py.
switches() {
  local number=0 part
  for part in ${OFF:-}; do
    at $((first + number++ * PERIOD - 1))
    echo "$part" >"$LOGS/off"
    note off "$part"
  done
}

bench() {
  ALMANAC_CLI_JAVA_OPTIONS=${BENCH_JAVA:--Xms3g -XX:+AlwaysPreTouch} "$almanac" bench "$@" --cluster "$config" --start-at $traffic --warm-up "$WARM_UP" \
    --duration $((end - traffic - WARM_UP)) --timeline "$LOGS/timeline.csv" --sample 20k --dir "$LOGS" --keep ${BENCH_OPTIONS:-} >"$LOGS/bench.log" 2>&1 &
  echo $! >"$LOGS/pid"
  wait $!
  note "exit $?"
}

# SENDERS has the ranks of the machines that hold the first file and the second. BY_CURL has the numbers of the uploads that go in one plain request,
# and SEND_WITH the builds that send the uploads in turn.
upload() {
  local senders=(${SENDERS:-1 1}) builds=(${SEND_WITH:-$build})
  [[ ${senders[$1 % 2]} == "$rank" ]] || return 0
  note upload "$1"
  local file=$FILES/$ROWS-$(($1 % 2)).csv token=$(<"$WORK/admin.token")
  if [[ " ${BY_CURL:-} " == *" $1 "* ]]; then
    curl -sSf --noproxy '*' -X POST -T "$file" -H "Authorization: Bearer $token" -H 'Content-Type: text/csv' \
      "$(field url "$(with build | head -1)")/v1/tenants/hot-0/tables/t0/replace" >>"$LOGS/uploads" 2>&1 &
  else
    ALMANAC_TOKEN=$token "${builds[$1 % ${#builds[@]}]}/bin/almanac" upload hot-0/t0 "$file" --json --quiet --dir "$WORK" --url "$builders" >>"$LOGS/uploads" 2>&1 &
  fi
  echo $! >"$LOGS/pid"
  wait $!
  note uploaded "$1" $?
}

if [[ $case != again ]]; then
  rm -rf "$WORK"
  mkdir -p "$WORK" "$LOGS"
  cp -r "$CLUSTER"/. "$WORK"
  sync -f "$WORK"
fi
python3 "$here/sample.py" "$LOGS" "$SELF" $((PORT + 99)) $([[ $role != observe ]] || cut -d' ' -f1 "$LAYOUT" | sort -u) &
sampler=$!
trap 'kill -KILL $sampler $(<"$LOGS/pid") 2>/dev/null' EXIT
[[ $case == again ]] || echo "$role $rank $(nproc) $first $PERIOD $REPLACES $SELF" >"$LOGS/about"
at "$start"

case $role:$case in
  load:*)
    await_cluster
    bench edits --rows 100k --tables "$TABLES" --tenants $((TABLES * 3 / 10)) --edits $((1233 * SCALE / 100)) --hot-edits $((60 * SCALE / 100)) \
      --keys $((1830 * SCALE)) --probes 50 --set-up-uploads 200 ${LOAD_OPTIONS:-} ;;
  observe:replace)
    await_cluster
    bench replace --elsewhere hot --seed 7 --rows "$ROWS" --replaces "$REPLACES" --pause 0 --tables 1 --edits 300 --hot-edits 300 \
      --keys $((500 * SCALE)) --probes 100 --csv-dir "$WORK" ${OBSERVER_OPTIONS:-} ;;
  send:replace)
    builders=$(field url $(with build) | tr ' ' ,)
    await_cluster
    until ask "$(field url "$(with commit | head -1)")/v1/tenants/hot-0" >/dev/null; do sleep 1; done
    upload 0
    for number in $(seq "$REPLACES"); do
      at $((first + (number - 1) * PERIOD))
      upload "$number"
      sleep 3 # The observer must have told its model of the next upload before that opens.
    done ;;
  send:midnight)
    await_cluster
    bench midnight --cli --large "${LARGE:-2}" --rows "$ROWS" --rate 34 --tables 500 --tenants 150 --edits 60 --hot-edits 60 --keys 10k --probes 20 --csv-dir "$FILES" ;;
  observe:*) wait $sampler ;;
  *:again)
    url=$(field url "$SELF")
    note launched
    start_node
    until ask "$url/health" >/dev/null; do sleep 0.2; done
    note ready
    wait $sampler ;;
  *)
    [[ $role != pointer* ]] || "$almanac" cluster format --cluster "$config" --id "$(field id "$SELF")" >/dev/null
    start_node
    switches &
    faults
    wait $sampler ;;
esac
