#!/usr/bin/env python3
"""Runs `almanac bench replace --replaces N --pause 1`, and schedules its nodes' bulk threads in another way for each replace. It needs root.

usage: turns.py WAY,WAY... COMMAND...   A way joins any of long, batch, idle, light, apart, whole and brief with +.
With no arguments, it patches the benchmark to note slow requests.
For each replace it prints the seconds until live, and what share of 10 s of lookups took over 5 ms, before + after the last byte. The guard allows 1%.
After that come the share that the generator sent over 2.5 ms late, and the CPU seconds that the host took.
"""
import collections, ctypes, glob, os, re, struct, subprocess, sys, tempfile, threading, time

if not sys.argv[1:]:
    path, start = "bench/src/main/java/almanac/bench/Timings.java", "void record(Series series, long nanos) {"
    source = open(path).read().replace(start, """static final java.util.Queue<String> SLOW = new java.util.concurrent.ConcurrentLinkedQueue<>();
        static { Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            try { java.nio.file.Files.write(java.nio.file.Path.of(System.getenv("SLOW")), SLOW); } catch (Exception e) {} })); }""" + start
        + """if (nanos > (series == Series.LATENESS ? 2.5e6 : 5e6) && series.name().startsWith("L")) SLOW.add(series.name() + " " + System.currentTimeMillis());""")
    open(path, "w").write(source)
    sys.exit()

ways, slow = sys.argv[1].split(","), tempfile.NamedTemporaryFile("r")
command = subprocess.Popen(sys.argv[2:], env=os.environ | {"SLOW": slow.name}, stdout=subprocess.PIPE, text=True)
BULK = re.compile("parse-(bulk|inflate)|compute|store-stream|copy-download")
CORES, libc = sorted(os.sched_getaffinity(0)), ctypes.CDLL(None)
replaces, steal = [], []


def nodes():
    for process in glob.glob("/proc/[0-9]*"):
        try:
            words = open(process + "/cmdline").read().split("\0")
            if words[-4].endswith("NodeMain") and int(open(process + "/stat").read().rsplit(")", 1)[1].split()[1]) == command.pid:
                yield process, words[-2]
        except (OSError, IndexError):
            pass


def steer():
    own, given = [node for node in nodes() if re.match("build|serve", node[1])], {}
    while command.poll() is None:
        way = ways[len(replaces) % len(ways)]
        steal.append((time.time(), int(open("/proc/stat").readline().split()[8]) / 100))
        for process, node in own:
            try:
                if node.startswith("build") and given.get(process) != way:
                    with open(process + "/autogroup", "w") as group:
                        group.write("15" if "light" in way else "0")
                    given[process] = way
                for task in os.listdir(process + "/task"):
                    name = open(f"{process}/task/{task}/comm").read() if given.get(task) != way else ""
                    if BULK.match(name):
                        policy = 5 if "idle" in way else 3 if "batch" in way else 0
                        libc.syscall(314, int(task), struct.pack("IIQiIQQQ", 48, policy, 0, 10, 0, 10_000_000 if "long" in way else 200_000, 0, 0), 0)
                        os.sched_setaffinity(int(task), CORES[len(CORES) * 3 // 8:] if "apart" in way else CORES)
                    elif name:
                        nanos = 10_000_000 if "whole" in way and node.startswith("build") else 100_000 if "brief" in way and node.startswith("serve") else 200_000
                        libc.syscall(314, int(task), struct.pack("IIQiIQQQ", 48, 0, 0, 0, 0, 0 if re.match("C[12] |Z|VM", name) else nanos, 0, 0), 0)
                    given[task] = way
            except OSError:
                pass
        time.sleep(0.1)


for line in command.stdout:
    print(line, end="", file=sys.stderr)
    if "tables in" in line:
        threading.Thread(target=steer, daemon=True).start()
    if found := re.search(r"sent in ([\d.]+) s, acknowledged at [\d.]+ s, live at ([\d.]+) s", line):
        replaces.append((time.time(), *map(float, found.groups())))
late = [(name[:2], int(millis) / 1000) for name, millis in map(str.split, slow)]
cells = collections.defaultdict(list)
for number, (end, sent, live) in enumerate(replaces):
    start = end - live
    shares = [sum(kind == wanted and since <= at < until for kind, at in late) / 2143
              for wanted, since, until in [("LO", start, start + sent), ("LO", start + sent, end + 0.5), ("LA", start, end + 0.5)]]
    before, after = (min(steal, key=lambda sample: abs(sample[0] - at))[1] for at in (start, end))
    cells[ways[number % len(ways)]].append("%.1f s %.2f+%.2f%% (%.2f%%, %.0f)" % (live, *shares, after - before))
for way, row in cells.items():
    print(way, *row, sep=" | ")
sys.exit(command.wait())
