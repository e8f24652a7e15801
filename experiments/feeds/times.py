#!/usr/bin/env python3
"""Times replaces, undos and a purge with and without merges beside them, and checks the merged rows.

experiments/feeds/times.py FOLDER PORT ROWS [RUNS]; see journal/feeds.md. It leaves nothing in FOLDER.
"""
import json, random, shutil, subprocess, sys, threading, time, urllib.error, urllib.request
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

folder, port, rows = Path(sys.argv[1], "feeds"), sys.argv[2], sys.argv[3]
runs = int(sys.argv[4]) if len(sys.argv) > 4 else 5


def almanac(*arguments):
    subprocess.run([Path(__file__).parents[2] / "bin/almanac", *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def call(path, body=b"", method="POST"):
    headers = {"Authorization": "Bearer " + token, "Idempotency-Key": str(random.random())}
    while True:
        try:
            return json.load(urllib.request.urlopen(urllib.request.Request(url + path, body, headers, method=method)))
        except urllib.error.HTTPError as error:
            if error.code not in (429, 503):
                return json.load(error)
            print("  again after", error.code, error.read()[:200])
            time.sleep(0.2)


def send(file, query=""):
    command = ["curl", "-s", "-X", "POST", "-T", folder / file, "-H", "Authorization: Bearer " + token, f"{url}/tables/large/replace{query}"]
    return json.loads(subprocess.run(command, check=True, capture_output=True).stdout)


def merge(keys):
    """Gives the keys another row's cells, and returns those unless it is refused."""
    cells = random.choice(sample).split(",", 1)[1]
    reply = call("/tables/large/merge", "\n".join([header, *(f"{key},{cells}" for key in keys), ""]).encode())
    return None if "error" in reply else cells


def timed(name, work, merges):
    done, merged, waits, refused = threading.Event(), {}, [], []

    def feed():
        while merges and not done.wait(max(0, 1 - waits[-1]) if waits else 0.1):
            keys, start = random.sample(fed, 1000), time.monotonic()
            cells = merge(keys)
            waits.append(time.monotonic() - start)
            merged.update(dict.fromkeys(keys, cells)) if cells else refused.append(keys)

    def edit():
        while not done.wait(0.02):
            call("/tables/large/edits", json.dumps({"edits": [{"op": "put", "key": key, "row": {}} for key in random.sample(edited, 10)]}).encode())

    with ThreadPoolExecutor() as threads:
        beside = [threads.submit(feed), threads.submit(edit)]
        start = time.monotonic()
        try:
            reply = work()
        finally:
            seconds = time.monotonic() - start
            done.set()
        [each.result() for each in beside]
    assert "error" not in reply, reply
    keys, version = list(merged)[:10_000], call("/tables/large/edits", b'{"edits":[{"op":"delete","key":"x"}]}')["version"]
    found = call("/tables/large/lookup", json.dumps({"keys": keys, "min_version": version}).encode())["rows"] if keys else []
    assert all(",".join(list(row.values())[1:]) == merged[key] for key, row in zip(keys, found))
    print(f"{name:34} {seconds:6.2f} s  merges {len(waits)}, put in {reply.get('rebased_merges')}, refused {len(refused)},"
          f" slowest {max(waits, default=0):.2f} s  repeat {reply.get('repeat')}", flush=True)
    time.sleep(1)
    return reply


def small_feeds(count):
    def feed(number):
        waits = []
        for value in range(40):
            start = time.monotonic()
            assert "error" not in call("/tables/small/merge", f"k,v\nfeed{number},{value}\n".encode())
            waits.append(time.monotonic() - start)
        return waits

    start = time.monotonic()
    with ThreadPoolExecutor(count) as threads:
        waits = sorted(sum(threads.map(feed, range(count)), []))
    print(f"{count} feeds on 10,000 rows: {len(waits) / (time.monotonic() - start):.0f} merges/s,"
          f" median {waits[len(waits) // 2] * 1000:.0f} ms, slowest {waits[-1] * 1000:.0f} ms", flush=True)


folder.mkdir(parents=True)
try:
    almanac("bench", "csv", "--rows", rows, "--seed", 1, folder / "a.csv")
    almanac("bench", "csv", "--rows", rows, "--seed", 2, folder / "b.csv")
    almanac("bench", "csv", "--rows", rows, "--seed", 2, "--changed", 0.01, "--night", 1, folder / "night.csv")
    almanac("up", "--dir", folder / "data", "--port", port, "--serving", 1, "--stores", 1)
    token = (folder / "data/admin.token").read_text().strip()
    nodes = json.loads((folder / "data/cluster.json").read_text())["nodes"]
    url = next(node["url"] for node in nodes if "build" in node["roles"]) + "/v1/tenants/feeds"
    header, *sample = (line.rstrip("\n") for line in islice(open(folder / "b.csv"), 200_000) if '"' not in line)
    fed, edited = ([line.split(",")[0] for line in sample[first::2]] for first in (0, 1))
    call("", method="PUT")
    send("a.csv"), timed("warm-up", lambda: send("b.csv"), True)
    for run in range(runs):
        for file, merges in zip(("a.csv", "b.csv"), (run % 2 == 0, run % 2 == 1)):
            timed("replace" + ", with merges" * merges, lambda: send(file), merges)
    for run in range(3):
        for file, merges in zip(("night.csv", "b.csv"), (run % 2 == 1, run % 2 == 0)):
            timed("night" + ", with merges" * merges, lambda: send(file), merges)
    for _ in range(2):
        timed("duplicates=last", lambda: send("b.csv", "?duplicates=last"), False)
    for merges in (0, 100):
        upload = send("a.csv")["upload"]
        [merge(random.sample(fed, 1000)) for _ in range(merges)]
        timed(f"undo after {merges} merges", lambda: call(f"/tables/large/uploads/{upload}/undo"), merges > 0)
    timed("purge, with merges", lambda: call("/tables/large/purge"), True)
    call("/tables/small/replace", "".join(["k,v\n", *(f"k{row},{row}\n" for row in range(10_000))]).encode())
    for count in (1, 2, 16):
        small_feeds(count)
finally:
    almanac("down", "--dir", folder / "data")
    shutil.rmtree(folder)
