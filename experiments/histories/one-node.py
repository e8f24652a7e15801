#!/usr/bin/env python3
"""Times replaces of a plain, an aged and a merged table on one node, by the processor time of its threads.

usage: one-node.py FOLDER PORT make CHECKOUT
       one-node.py FOLDER PORT CHECKOUT plain|aged|merged...

`make` leaves a stopped node in FOLDER. Every other run starts from a copy of it, so two builds meet the same seeded edits and merges.
Their replies must then be the same, and so must the digests of their exports, which DIGESTS=1 adds.
PROFILE=FOLDER needs ASYNC_PROFILER=its library.
"""
import collections, contextlib, glob, hashlib, json, os, random, re, shutil, subprocess, sys, time, urllib.request

ROWS, EDITS, MERGES, MERGED_ROWS = 12_000_000, 1_000_000, 50, 20_000
folder, port, *words = sys.argv[1:]
making = words[0] == "make"
almanac = words[making] + "/bin/almanac"
cluster = folder + ("/made" if making else "/running")
os.environ["ALMANAC_JAVA_OPTIONS"] = "-Xmx8g -XX:+UseZGC"


def call(path, body=None, kind="application/json", method=None):
    headers = {"Authorization": "Bearer " + open(cluster + "/admin.token").read().strip(), "Content-Type": kind}
    return urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{port}/v1/tenants/{path}", body, headers, method=method)).read()


def replace(table, night):
    return json.loads(call(f"t/tables/{table}/replace", open(f"{folder}/{night}.csv", "rb").read(), "text/csv"))


def make():
    draw = random.Random(1)
    cells = lambda: {"price": f"{draw.randrange(100, 999)}.{draw.randrange(10, 99)}", "team": f"team{draw.randrange(10, 99)}"}
    call("t", b"{}", method="PUT")
    for table in "plain", "aged", "merged":
        replace(table, 0)
    keys = [line[:12] for number, line in enumerate(open(folder + "/0.csv")) if number % (ROWS // EDITS) == 1]
    for first in range(0, len(keys), 10_000):
        kinds = [{"op": "delete"}, {"op": "patch", "row": {"price": cells()["price"]}}]
        edits = [{"key": key} | (draw.choice(kinds) if draw.random() < 0.2 else {"op": "put", "row": cells()}) for key in keys[first : first + 10_000]]
        call("t/tables/aged/edits", json.dumps({"edits": edits}).encode())
    for merge in range(MERGES):
        new = [f"0{draw.randrange(10**11):011}" for _ in range(MERGED_ROWS * 9 // 10)] + draw.sample(keys, MERGED_ROWS // 10)
        call("t/tables/merged/merge", "".join(["sku,price,team\n"] + [",".join([key, *cells().values()]) + "\n" for key in set(new)]).encode(), "text/csv")
    time.sleep(5)


def spent(node):
    kinds = collections.Counter()
    for task in glob.glob(f"/proc/{node.pid}/task/*"):
        with contextlib.suppress(OSError):
            name, nanos = open(task + "/comm").read().strip(), int(open(task + "/schedstat").read().split()[0])
            kinds["jit" if "Compiler" in name else "gc" if name[0] == "Z" else re.sub(r"[-#\d]+$", "", name)] += nanos / 1e9
    return kinds


def profile(node, command):
    if "PROFILE" in os.environ:
        subprocess.run(["jcmd", str(node.pid), "JVMTI.agent_load", os.environ["ASYNC_PROFILER"], f'"{command}"'], capture_output=True)


def measure(node, table, night):
    before, start = spent(node), time.time()
    profile(node, "start,event=ctimer,interval=2ms,cstack=no")
    reply = replace(table, night)
    seconds, kinds = time.time() - start, spent(node) - before
    profile(node, f"stop,collapsed,file={os.environ.get('PROFILE')}/{table}-{start:.0f}.col")
    print(f"{table}: {seconds:.2f} s;", ", ".join(f"{kind} {cpu:.2f}" for kind, cpu in kinds.most_common() if cpu >= 0.1))
    print("   ", *(f"{name}={value}" for name, value in reply.items() if isinstance(value, int) and value), flush=True)


if making:
    subprocess.run([almanac, "cluster", "init", "--dir", cluster, "--port", port, "--set", "cache_megabytes=1024", "127.0.0.1=pointer,store,commit,build,serve"], capture_output=True)
    subprocess.run([almanac, "cluster", "format", "--cluster", cluster + "/cluster.json", "--id", "node-1"])
    for night in "01":
        subprocess.run([almanac, "bench", "csv", "--rows", str(ROWS), "--seed", "1", "--night", night, f"{folder}/{night}.csv"])
else:
    shutil.rmtree(cluster, ignore_errors=True)
    shutil.copytree(folder + "/made", cluster)
node = subprocess.Popen([almanac, "node", "--cluster", cluster + "/cluster.json", "--id", "node-1"], stderr=open(folder + "/log", "w"))
try:
    while node.poll() is None and subprocess.run(["curl", "-sf", f"http://127.0.0.1:{port}/health"], capture_output=True).returncode:
        time.sleep(0.3)
    if making:
        make()
    nights = collections.Counter()
    for table in [] if making else words[1:]:
        nights[table] += 1
        measure(node, table, nights[table] % 2)
    for table in set(nights) - {"plain"} if "DIGESTS" in os.environ else []:
        print(table, "exports", hashlib.sha256(b"".join(sorted(call(f"t/tables/{table}/export").splitlines()))).hexdigest()[:16])
finally:
    node.terminate()
    node.wait()
print(*(line.split(" - ")[1] for line in open(folder + "/log") if re.search("Round .* rebase|merged keys", line)), sep="", end="")
