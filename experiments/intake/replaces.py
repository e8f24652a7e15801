#!/usr/bin/env python3
"""Replaces one table again and again on a running local cluster, and prints each kind of thread's CPU time for a row.

usage: replaces.py CHECKOUT CLUSTER_DIR ROWS A.csv B.csv WAY...   (a way is sendfile, curl, cli, or whole for the Java client's one request)
"""
import collections, glob, json, os, re, resource, socket, subprocess, sys, time

checkout, folder, rows, files, ways = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4:6], sys.argv[6:]
nodes = json.load(open(folder + "/cluster.json"))["nodes"]
token = open(folder + "/admin.token").read().strip()
url = next(node for node in nodes if "build" in node["roles"])["url"]
target = "/v1/tenants/t/tables/hot/replace"
LABELS = {".csv": ["Content-Type: text/csv"], ".gz": ["Content-Type: text/csv", "Content-Encoding: gzip"],
          ".jsonl": ["Content-Type: application/x-ndjson"], ".parquet": ["Content-Type: application/vnd.apache.parquet"]}


def threads():
    found = {}
    for line in subprocess.check_output(["pgrep", "-af", f"NodeMain {folder}/cluster.json"], text=True).splitlines():
        pid, *_, node = line.split()
        for task in glob.glob(f"/proc/{pid}/task/*"):
            try:
                name, times = open(task + "/comm").read().strip(), open(task + "/schedstat").read().split()
            except OSError:
                continue
            found[task] = (re.sub(r"[-\d]+$", "", node), re.sub(r"[-#\d]+$", "", name), int(times[0]))
    return found


def send(way, path):
    """Returns when the last byte left, if that is known."""
    headers = [f"Authorization: Bearer {token}", f"Idempotency-Key: {time.time_ns()}", *LABELS[os.path.splitext(path)[1]]]
    if way in ("cli", "whole"):
        key = ["--idempotency-key", str(time.time_ns())] if way == "whole" else []
        subprocess.run([checkout + "/bin/almanac", "upload", "t/hot", path, "-q", "--dir", folder, *key], check=True, stdout=subprocess.DEVNULL)
    elif way == "curl":
        subprocess.run(["curl", "-sf", "--noproxy", "*", "-XPOST", "-T", path, *["-H" + h for h in headers], url + target], check=True, stdout=subprocess.DEVNULL)
    else:
        with socket.create_connection(("127.0.0.1", int(url.rsplit(":", 1)[1]))) as link, open(path, "rb") as file:
            link.sendall("\r\n".join([f"POST {target} HTTP/1.1", "Host: 127.0.0.1", *headers, f"Content-Length: {os.path.getsize(path)}", "", ""]).encode())
            link.sendfile(file)
            sent = time.time()
            reply = link.recv(65536)
            assert b" 200 " in reply[:20], reply
            return sent
    return float("nan")


def own_seconds():
    return sum(use.ru_utime + use.ru_stime for use in map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN)))


for way in ways:
    with open(folder + "/turns", "a") as turns:
        path = files[turns.tell() % 2]
        turns.write(".")
    before, own, start = threads(), own_seconds(), time.time()
    sent = send(way, path) - start
    done, own = time.time() - start, own_seconds() - own
    kinds, busiest, roles = (collections.Counter() for _ in range(3))
    for task, (role, name, nanos) in threads().items():
        used = (nanos - before.get(task, (0, 0, 0))[2]) / rows
        kinds[role, name] += used
        roles[role] += used
        busiest[role, name] = max(busiest[role, name], used)
    print(f"{way}: sent {sent:.2f} s, acknowledged {done:.2f} s, load {os.getloadavg()[0]:.0f}. ns a row: sender {own * 1e9 / rows:.0f}, "
          + ", ".join(f"{role} {used:.0f}" for role, used in sorted(roles.items())))
    print("    " + "; ".join(f"{r}/{n} {used:.0f} (one {busiest[r, n]:.0f})" for (r, n), used in sorted(kinds.items()) if used > 2 and r in ("build", "store", "serve") and "Compiler" not in n), flush=True)
    time.sleep(1)
