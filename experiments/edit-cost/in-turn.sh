#!/usr/bin/env bash
# One run of the checkout that it is started in: the load with each window's cores, the peak on one table, and PostgreSQL's.
# Run it as root, once with "prepare" first. See journal/steady-load.md.
pg=/tmp/pg
sql() { $pg/env/bin/"$1" -h 127.0.0.1 -p 5999 -U bench "${@:2}" postgres; }
control() { runuser -u nobody -- $pg/env/bin/pg_ctl -D $pg/data -l $pg/data/log -w "$@" >/dev/null; }
if [[ $1 == prepare ]]; then
  [[ -d $pg ]] && exit
  micromamba create -q -y -p $pg/env -c conda-forge postgresql
  mkdir $pg/data && chown nobody $pg/data && cd $pg
  runuser -u nobody -- $pg/env/bin/initdb -D $pg/data -U bench -A trust --no-locale -E UTF8
  printf '%s\n' port=5999 "unix_socket_directories=''" max_connections=600 shared_buffers=2GB wal_level=minimal max_wal_senders=0 \
    wal_buffers=256MB max_wal_size=12GB checkpoint_timeout=30min autovacuum=off >>$pg/data/postgresql.conf
  control start
  sql psql -c "create table prices (sku bigint primary key, price text, team text)" \
    -c "insert into prices select n, '123.45', 'team11' from generate_series(1, 1000000) n" -c "vacuum analyze"
  printf '%s\n' '\set sku random(1, 1000000)' \
    "insert into prices values (:sku, '123.45', 'team11') on conflict (sku) do update set price = excluded.price, team = excluded.team;" >$pg/upsert.sql
  control stop
  exit
fi

export T0=$(($(date +%s) + 22))
python3 - <<'PYTHON' &
import collections, glob, os, re, time
def ticks():
    used = collections.Counter()
    for process in glob.glob('/proc/[0-9]*'):
        try:
            role = re.search(r'NodeMain.*\0(\w+)-\d\0$', open(process + '/cmdline').read())
            for task in glob.glob(process + '/task/*/stat') if role else []:
                name, rest = open(task).read().rsplit(')', 1)
                used['compilers' if 'Compiler' in name else role[1]] += sum(map(int, rest.split()[11:13]))
        except OSError:
            pass
    return used
for window in range(5):
    time.sleep(max(0, int(os.environ['T0']) + 29.9 + 10 * window - time.time()))
    now = ticks()
    if window:
        print('cores', (now - last).total() / 1000, *[f'{role[:5]}={used / 1000:.2f}' for role, used in sorted((now - last).items())], flush=True)
    last = now
PYTHON
bin/almanac bench edits --tables 10k --tenants 3k --rows 3M --duration 40 --sample 10k --start-at $T0 2>&1 |
  grep -E '^(lookup,|edit |CPU|LATE|checked|FAILED|p99s +edit a)' | tr -s ' '
bin/almanac bench edits --tables 1 --rows 1M --hot --peak 512 --keys 0 --probes 100 --warm-up 15 --duration 5 --window 5 --sample 10k 2>&1 |
  grep -E '^(edit a|CPU|traffic)' | tr -s ' '
cd $pg && control start && sql pgbench -n -M prepared -f upsert.sql -c 512 -j 8 -T 5 2>&1 | grep ^tps
control -m fast stop
exit 0
