#!/usr/bin/env python3
"""Times a new table from each kind of file by each way of sending it, until it is acknowledged, on a cluster of its own.

usage: ways.py CHECKOUT FOLDER GB STYLE.KIND[:WAY,...]...   such as digits.csv.gz:curl,cli or events.parquet
The files hold about GB of text. They are made in FOLDER unless they are there, with pigz, zstd and duckdb.
It reads RUNS (0 only makes the files), COPIES and PORT from the environment. A line has the median's seconds, the CPU seconds of the sender, the builder, the store
and the copies, and the builder's busiest kinds of thread. The cluster first loads a tenth of a GB of digits.
"""
import collections, concurrent.futures, glob, json, os, re, resource, shutil, subprocess, sys, tempfile, threading, time

HERE = os.path.dirname(os.path.abspath(__file__))
checkout, folder, gigabytes, cases = os.path.abspath(sys.argv[1]), sys.argv[2], float(sys.argv[3]), sys.argv[4:]
ROW_BYTES = {"digits": 27, "uuids": 51, "hosts": 70, "text": 167, "wide": 275, "events": 150, "people": 95}
# Nothing was tuned on these.
ASIDE = {
    "events": """md5(i::text) id, timestamp '2026-03-01' + to_milliseconds(i * 7) seen, ['view', 'click', 'add_to_cart', 'buy'][1 + r % 4] kind,
        '/shop/' || ['garden', 'toys', 'books/fiction'][1 + r % 3] || '/item-' || r % 90001 || '?ref=' || hex(r % 4093) path, r % 20000003 visitor,
        (r % 100003 / 100)::decimal(9, 2) amount, 'Mozilla/5.0 (' || ['X11, Linux', 'iPhone', 'Windows NT 10.0'][1 + r // 5 % 3] || ')' agent""",
    "people": """['ann', 'björn', 'chidi', 'dolores', 'eun-ji'][1 + r % 5] || '.' || i || '@' || ['mail.example', 'example.org'][1 + r % 2] email,
        date '1950-01-01' + (r % 20011)::int born, '+44 7' || r % 999999937 phone, r % 7 = 0 subscribed, r % 1000003 / 7919 score,
        case when r % 3 = 0 then r % 211 || ' High Street, Flat ' || r % 13 end street"""}
LABELS = {"csv": "Content-Type: text/csv", "gz": "Content-Encoding: gzip", "zst": "Content-Encoding: zstd",
          "jsonl": "Content-Type: application/x-ndjson", "parquet": "Content-Type: application/vnd.apache.parquet"}


def run(*words):
    return subprocess.check_output(words, text=True)


def almanac(*words):
    return run(checkout + "/bin/almanac", *words)


def made(style, rows, kind, locks={}):
    path = f"{folder}/{style}-{rows}.{kind}"
    with locks.setdefault(path, threading.Lock()):
        return path if os.path.exists(path) else make(style, rows, kind, path)


def make(style, rows, kind, path):
    if "." in kind:
        run("pigz" if kind.endswith("gz") else "zstdmt", "-kq", made(style, rows, kind.split(".")[0]))
    elif kind == "csv" and style not in ASIDE:
        run(HERE + "/../../bin/almanac", "bench", "csv", "--rows", str(rows), "--row-style", style, "--seed", "1", path)
    else:
        query = (f"select {ASIDE[style]} from (select i, (hash(i) >> 1)::bigint r from t)" if style in ASIDE
                 else f"from '{made(style, rows, 'csv')}'")
        run("duckdb", "-c", f"create table t as from range({rows if style in ASIDE else 0}) t(i); copy ({query}) to '{path}' (format {kind.replace('jsonl', 'json')})")
    return path


def send(way, table, path):
    """Returns the table's rows."""
    if way == "client":
        print(f"t/{table} {path}", file=client.stdin, flush=True)
        return int(client.stdout.readline())
    if way == "cli":
        return json.loads(almanac("upload", "t/" + table, path, "-q", "--json", "--dir", cluster))["rows"]
    return json.loads(curl("POST", table + "/replace", "-T", path, *["-H" + LABELS[end] for end in os.path.basename(path).split(".")[1:]]))["rows"]


def curl(method, path, *more):
    return run("curl", "-sSf", "--noproxy", "*", "-X" + method, f"-HAuthorization: Bearer {token}", *more, f"{url}/v1/tenants/t/tables/{path}")


def cpu(*stats):
    """Seconds by name, without its number."""
    seconds = collections.Counter()
    for stat in stats:
        try:
            name, fields = open(stat).read().split("(", 1)[1].rsplit(")", 1)
            seconds[re.sub(r"[-# \d]+$", "", name)] += sum(map(int, fields.split()[11:13])) / os.sysconf("SC_CLK_TCK")
        except OSError:
            pass  # The thread has ended.
    return seconds


def timed(way, rows, path):
    def clocks():
        sender, *nodes = [cpu(*[f"/proc/{pid}/stat" for pid in pids]).total() for pids in [[client.pid], *roles]]
        return [time.time(), sender + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]), *nodes, cpu(*glob.glob(f"/proc/{roles[0][0]}/task/*/stat"))]

    table, before = f"n{time.time_ns()}", clocks()
    assert send(way, table, path) == rows
    used = [end - start for start, end in zip(before, clocks())]
    curl("DELETE", table)
    return used


def planned(case):
    name, _, ways = case.partition(":")
    style, kind = name.split(".", 1)
    rows = int(gigabytes * 1e9 / ROW_BYTES[style] / (1.8 if "jsonl" in kind else 1))
    return [(name, way, rows, made(style, rows, kind)) for way in (ways or "curl,cli,client").split(",")]


files = sum(concurrent.futures.ThreadPoolExecutor(len(cases)).map(planned, cases), [])
if os.environ.get("RUNS") == "0":
    sys.exit()
cluster = tempfile.mkdtemp(dir=folder)
try:
    almanac("up", "--dir", cluster, "--port", os.environ.get("PORT", "3400"), "--serving", os.environ.get("COPIES", "3"),
            *[f"--{role}=1" for role in ("builders", "committers", "stores")])
    almanac("tenant", "create", "t", "--dir", cluster)
    token = open(cluster + "/admin.token").read().strip()
    url = next(node for node in json.load(open(cluster + "/cluster.json"))["nodes"] if "build" in node["roles"])["url"]
    roles = [run("pgrep", "-f", f"NodeMain {cluster}/cluster.json {role}").split() for role in ("build", "store", "serv")]
    jars = max(glob.glob(checkout + "/.build/*/"), key=os.path.getmtime) + "*"
    with subprocess.Popen([os.environ["JAVA_HOME"] + "/bin/java", "-Xmx1g", "--enable-native-access=ALL-UNNAMED", "-cp", jars,
                           HERE + "/Send.java", url, token], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as client:
        timed("client", 4_000_000, made("digits", 4_000_000, "csv"))
        for name, way, rows, path in files:
            runs = sorted(timed(way, rows, path) for _ in range(int(os.environ.get("RUNS", 1))))
            *seconds, threads = runs[len(runs) // 2]
            print(name, way, "%.2f | %.1f %.1f %.1f %.1f |" % tuple(seconds), *["%s %.1f" % each for each in threads.most_common(3)], flush=True)
finally:
    almanac("down", "--dir", cluster)
    shutil.rmtree(cluster)
