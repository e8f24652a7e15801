#!/usr/bin/env python3
"""Times a new table from each kind of file by each way of sending it, until it is acknowledged, on a small cluster of its own.

usage: ways.py CHECKOUT FOLDER ROWS...   The files are made in FOLDER unless they are there, with pigz, zstd and pyarrow.
It reads KINDS, WAYS, RUNS and PORT from the environment. A cell is the median's seconds, and the CPU seconds of the builder and of the sender.
"""
import glob, json, os, resource, shutil, subprocess, sys, tempfile, time

checkout, folder, sizes = os.path.abspath(sys.argv[1]), sys.argv[2], [int(rows) for rows in sys.argv[3:]]
KINDS = os.environ.get("KINDS", "csv csv.gz csv.zst parquet jsonl").split()
WAYS = os.environ.get("WAYS", "curl cli client").split()
LABELS = {"csv": ["Content-Type: text/csv"], "gz": ["Content-Type: text/csv", "Content-Encoding: gzip"],
          "zst": ["Content-Type: text/csv", "Content-Encoding: zstd"], "jsonl": ["Content-Type: application/x-ndjson"],
          "parquet": ["Content-Type: application/vnd.apache.parquet"]}


def almanac(*words):
    return subprocess.check_output([checkout + "/bin/almanac", *words], text=True)


def made(rows, kind):
    path = f"{folder}/{rows}.{kind}"
    if os.path.exists(path):
        return path
    if kind == "csv":
        almanac("bench", "csv", "--rows", str(rows), "--seed", "1", path)
    elif kind.startswith("csv"):
        subprocess.run(["pigz" if kind == "csv.gz" else "zstdmt", "-kq", made(rows, "csv")], check=True)
    elif kind == "parquet":
        import pyarrow.csv, pyarrow.parquet
        pyarrow.parquet.write_table(pyarrow.csv.read_csv(made(rows, "csv")), path)
    else:
        with open(made(rows, "csv")) as lines, open(path, "w") as out:
            next(lines)
            out.writelines('{"sku":"%s","price":%s,"team":"%s"}\n' % tuple(line[:-1].split(",")) for line in lines)
    return path


def send(way, table, path):
    """Returns the table's rows."""
    if way == "client":
        print(f"t/{table} {path}", file=client.stdin, flush=True)
        return int(client.stdout.readline())
    if way == "cli":
        return json.loads(almanac("upload", "t/" + table, path, "-q", "--json", "--dir", cluster))["rows"]
    headers = [f"Authorization: Bearer {token}", *LABELS[path.rsplit(".", 1)[1]]]
    return json.loads(subprocess.check_output(
        ["curl", "-sSf", "--noproxy", "*", "-XPOST", "-T", path, *["-H" + h for h in headers], f"{url}/v1/tenants/t/tables/{table}/replace"]))["rows"]


def cpu(pid):
    return sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def timed(way, rows, kind):
    def clocks():
        return time.time(), cpu(builder), cpu(client.pid) + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    table, path = f"n{time.time_ns()}", made(rows, kind)
    before = clocks()
    assert send(way, table, path) == rows
    used = tuple(end - start for start, end in zip(before, clocks()))
    subprocess.check_output(["curl", "-sSf", "--noproxy", "*", "-XDELETE", f"-HAuthorization: Bearer {token}", f"{url}/v1/tenants/t/tables/{table}"])
    return used


cluster = tempfile.mkdtemp(dir=folder)
try:
    almanac("up", "--dir", cluster, "--port", os.environ.get("PORT", "3400"), *[f"--{role}=1" for role in ("builders", "committers", "serving", "stores")])
    almanac("tenant", "create", "t", "--dir", cluster)
    token = open(cluster + "/admin.token").read().strip()
    url = next(node for node in json.load(open(cluster + "/cluster.json"))["nodes"] if "build" in node["roles"])["url"]
    builder = int(subprocess.check_output(["pgrep", "-f", f"NodeMain {cluster}/cluster.json build"]))
    jars = max(glob.glob(checkout + "/.build/*/"), key=os.path.getmtime) + "*"
    with subprocess.Popen([os.environ["JAVA_HOME"] + "/bin/java", "-Xmx1g", "--enable-native-access=ALL-UNNAMED", "-cp", jars,
                           os.path.dirname(__file__) + "/Send.java", url, token], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as client:
        for rows in sizes:
            for kind in KINDS:
                runs = [sorted(timed(way, rows, kind) for _ in range(int(os.environ.get("RUNS", 3)))) for way in WAYS]
                print(rows, kind, *[way + " %.2f (%.1f, %.1f)" % some[len(some) // 2] for way, some in zip(WAYS, runs)], sep=" | ", flush=True)
finally:
    almanac("down", "--dir", cluster)
    shutil.rmtree(cluster)
