#!/usr/bin/env bash
# Kills a local cluster's serving node, and times its start in 1,200 MB of memory, with none of its files cached.
# usage: restart.sh ALMANAC CLUSTER_FOLDER SERVING_PORT [MEGABYTES]
node() { pgrep -f "NodeMain $2/cluster.json serve-1"; }
group=/sys/fs/cgroup/memory$(grep :memory: /proc/self/cgroup | cut -d: -f3)/almanac-restart-$$
command=$("$1" node --cluster "$2/cluster.json" --id serve-1 --print-command)
node "$@" | xargs -r kill -9
sleep 1
python3 -c 'import os, pathlib, sys
for path in pathlib.Path(sys.argv[1]).iterdir():
    file = os.open(path, 0); os.fdatasync(file); os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED); os.close(file)' "$2/serve-1/copies"
mkdir "$group" && echo "${4:-1200}M" >"$group/memory.limit_in_bytes" || exit
start=$(date +%s%3N)
bash -c "echo \$\$ >$group/cgroup.procs; exec $command" >>"$2/serve-1/node.log" 2>&1 &
timeout 60 bash -c "until curl -sf http://127.0.0.1:$3/health >/dev/null; do sleep 0.05; done"
echo "ready in $(($(date +%s%3N) - start)) ms, $(awk '{print ($14 + $15) / 100}' /proc/$!/stat) s of CPU, $(awk '/^read_bytes/ {print int($2 / 1e6)}' /proc/$!/io) MB read"
kill -9 $!
wait 2>/dev/null
rmdir "$group"
