#!/usr/bin/env python3
"""Times rules, the guard against removals, authors, expiries and a feed's figures, on a small and a large table.

experiments/feeds/features.py FOLDER PORT ROWS PART...; a PART is uploads, edits, expiries or filters. See journal/feed-guards.md and journal/entry-tags.md.
ALMANAC names another build's command. It leaves nothing in FOLDER.
"""
import http.client, json, multiprocessing, os, random, shutil, subprocess, sys, time, urllib.parse, uuid
from pathlib import Path
from statistics import median

folder, port, rows, parts = Path(sys.argv[1], "features"), sys.argv[2], sys.argv[3], sys.argv[4:]
command = os.environ.get("ALMANAC", Path(__file__).parents[2] / "bin/almanac")


def almanac(*arguments):
    subprocess.run([command, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def call(method, path, body=None):
    body = json.dumps(body) if isinstance(body, dict) else body
    while True:
        link.request(method, "/v1/tenants/feeds" + path, body, {"Authorization": "Bearer " + token})
        reply = link.getresponse()
        answer = json.load(reply)
        if reply.status not in (429, 503):
            assert reply.status == 200, answer
            return answer
        time.sleep(0.05)


def nodes():
    """The process of each node, by the folder in its command."""
    found = (path for path in Path("/proc").glob("[0-9]*") if path.joinpath("cmdline").exists())
    lines = {path: path.joinpath("cmdline").read_text().split("\0") for path in found}
    return {line[-2]: path for path, line in lines.items() if str(folder / "data/cluster.json") in line}


def measured(work):
    """Its seconds, and those of all nodes' processors."""
    cpu = lambda: sum(sum(map(int, path.joinpath("stat").read_text().split()[13:15])) for path in processes.values()) / 100
    start, used = time.monotonic(), cpu()
    work()
    return time.monotonic() - start, cpu() - used


def show(name, runs):
    print(f"{name:44} {median(run[0] for run in runs):8.3f} s, worst {max(run[0] for run in runs):8.3f}; processors {median(run[1] for run in runs):7.2f} s", flush=True)


def uploads():
    rules = {"sku": {"type": "integer"}, "price": {"type": "number", "required": True, "min": 0}}
    cases = {"nothing": {}, "two typed columns": {"rules": rules}, "max_removed_percent=99": {"max_removed_percent": 99}}
    for table, count in (("small", "1000"), ("medium", "100000"), ("large", rows)):
        for seed in (1, 2):
            almanac("bench", "csv", "--rows", count, "--seed", 1, "--changed", 0.9, "--night", seed, folder / f"{seed}.csv")
        files = [(folder / f"{seed}.csv").read_bytes() for seed in (1, 2)]
        send = lambda: (files.reverse(), call("POST", f"/tables/{table}/replace", files[0]))
        [send() for _ in range(2 if table == "large" else 10)]
        runs = {name: [] for name in cases}
        for _ in range(5):
            for name, settings in cases.items():
                call("PATCH", f"/tables/{table}", {"rules": {}, "max_removed_percent": None} | settings)
                runs[name].append(measured(send))
        [show(f"replace of {count} rows, {name}", times) for name, times in runs.items()]
        show("GET T/uploads", [measured(lambda: call("GET", f"/tables/{table}/uploads")) for _ in range(5)])


def put(table, first, count, more=lambda key: {}):
    for start in range(first, first + count, 10_000):
        keys = range(start, min(start + 10_000, first + count))
        call("POST", f"/tables/{table}/edits", {"edits": [{"op": "put", "key": f"key-{key}", "row": {"v": "12.50"}} | more(key) for key in keys]})


def edits():
    for run in range(-2, 5):
        call("PUT", f"/tables/t{run}", {"key": "k", "columns": ["k", "v"]})
    show("1,000 single puts", [measured(lambda: [call("PUT", f"/tables/t{run}/rows/{key}", {"v": "1"}) for key in range(1000)]) for run in range(-2, 3)][2:])
    show("300,000 puts in batches", [measured(lambda: put(f"t{run}", 0, 300_000)) for run in range(-2, 5)][2:])


def expiries():
    for table, count in (("few", 1000), ("many", 1_000_000)):
        call("PUT", f"/tables/{table}", {"key": "k", "columns": ["k", "v"]})
        put(table, 0, count, lambda key: {"expires_in": 86_400})
        time.sleep(5)

        def one():
            version = call("PUT", f"/tables/{table}/rows/soon?expires_in=1", {})["version"]
            while not call("GET", f"/tables/{table}/changes?after={version}&wait_ms=30000")["changes"]:
                pass

        show(f"an expiry of 1 s among {count} pending", [measured(one) for _ in range(3)])
        show("changes of one key", [measured(lambda: call("GET", f"/tables/{table}/changes?after=0&key=key-7")) for _ in range(5)])
        put(table, 0, count, lambda key: {"expires_in": 1})
        show(f"until {count} due ones are gone", [measured(lambda: next(0 for _ in iter(int, 1) if call("GET", f"/tables/{table}")["rows"] == 0 or time.sleep(0.5)))])
    for count in (10, 100_000):
        file = lambda value: "k,v\n" + "".join(f"key-{key},{value}\n" for key in range(2 * count))
        call("POST", f"/tables/c{count}/replace", file(1)), put(f"c{count}", 0, count), call("POST", f"/tables/c{count}/replace", file(2))
        show(f"GET T, {call('GET', f'/tables/c{count}')['clashes']} of {count} clashes", [measured(lambda: call("GET", f"/tables/c{count}")) for _ in range(5)])
    [call("POST", f"/tables/l{number}/replace", "k,v\na,1\n") for number in range(500)]
    show("a list of 500 tables", [measured(lambda: call("GET", "/tables?limit=1000")) for _ in range(5)])


def lookups(keys):
    """The 99th percentile of single lookups over ten seconds, in ms."""
    serving = http.client.HTTPConnection(urllib.parse.urlparse(next(node["url"] for node in config["nodes"] if "serve" in node["roles"])).netloc)
    times, end = [], time.monotonic() + 10
    while (start := time.monotonic()) < end:
        serving.request("GET", "/v1/tenants/feeds/tables/found/rows/" + random.choice(keys), headers={"Authorization": "Bearer " + token})
        assert json.load(serving.getresponse())["row"]
        times.append(time.monotonic() - start)
        time.sleep(0.001)
    return round(1000 * sorted(times)[len(times) * 99 // 100], 2)


def filters():
    words = "Zürich café Straße storefront payments łódź database Ärger quiet host".split()
    keys = [str(uuid.uuid4()) for _ in range(1_000_000)]
    lines = (f"{key},team-{random.randrange(500)},{' '.join(random.choices(words, k=12))}\n" for key in keys)
    call("POST", "/tables/found/replace", ("id,team,note\n" + "".join(lines)).encode())

    def search(query):
        page = call("GET", f"/tables/found/rows?{query}")
        while page["next_cursor"]:
            page = call("GET", f"/tables/found/rows?{query}&cursor={page['next_cursor']}")

    with multiprocessing.get_context("fork").Pool(1) as pool:
        for query in [None] + [None, "where=team:none", "contains=nowhere"] * 2:
            beside, runs = pool.apply_async(lookups, [keys[::100]]), []
            while query and not beside.ready():
                runs.append(measured(lambda: search(query)))
            print(f"lookups beside {query}: p99 {beside.get()} ms")
            runs and show(query, runs)


folder.mkdir(parents=True)
try:
    almanac("up", "--dir", folder / "data", "--port", port, "--serving", 1, "--stores", 1, "--pointers", 1, "--committers", 1, "--builders", 1)
    token = (folder / "data/admin.token").read_text().strip()
    config = json.loads((folder / "data/cluster.json").read_text())
    link = http.client.HTTPConnection(urllib.parse.urlparse(next(node["url"] for node in config["nodes"] if "build" in node["roles"])).netloc)
    processes = nodes()
    call("PUT", "")
    call("PATCH", "", {"edits_per_second": 10_000_000})
    token = call("POST", "/tokens", {"access": "write"})["token"]
    [globals()[part]() for part in parts]
finally:
    almanac("down", "--dir", folder / "data")
    shutil.rmtree(folder)
