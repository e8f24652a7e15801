#!/usr/bin/env python3
"""threads.py WINDOWS OPTIONS OF `bench edits`: the cores and wakings of each kind of thread, over windows of 5 s.
THREADS says how many kinds to print. With PROFILER, the path of async-profiler's library, it writes NODE.collapsed into WORK."""
import collections, csv, glob, os, re, shutil, subprocess, sys, tempfile, time
windows, folder = int(sys.argv[1]), os.path.abspath(os.environ.get("WORK", "."))
work = tempfile.mkdtemp(dir=folder)
def read(path):
    try: return open(path).read()
    except OSError: return ""
def nodes():
    for path in glob.glob("/proc/[0-9]*/cmdline"):
        words = read(path).split("\0")
        if len(words) > 3 and words[-4].endswith("NodeMain") and words[-3].startswith(work): yield words[-2], path.split("/")[2]
def sample():
    found = {}
    for node, pid in nodes():
        for task in glob.glob(f"/proc/{pid}/task/*"):
            name, sched = re.sub(r"[-#]?\d+", "", read(task + "/comm").strip()), read(task + "/schedstat").split()
            if sched: found[task] = (node.split("-")[0], name.replace("vert.x-event", "")[:9], int(sched[0]), int(sched[2]))
    return found, time.time(), int(read("/proc/stat").split()[8])
def profile(command):
    for job in [subprocess.Popen(["jcmd", pid, "JVMTI.agent_load", os.environ["PROFILER"], f'"{command},file={folder}/{node}.collapsed"'], stdout=subprocess.DEVNULL)
                for node, pid in nodes() if "PROFILER" in os.environ and node.endswith("-1")]: job.wait()
bench = subprocess.Popen(["bin/almanac", "bench", "edits", "--dir", work, "--timeline", work + "/t.csv", "--window", "5", "--sample", "1k",
    "--duration", str(5 * windows + 8), *sys.argv[2:]], stdout=open(work + "/out", "w"), stderr=subprocess.STDOUT)
def rows(count):
    while read(work + "/t.csv").count("\n") <= count:
        if bench.poll() is not None: sys.exit(read(work + "/out"))
        time.sleep(0.02)
    return list(csv.DictReader(read(work + "/t.csv").splitlines()))[1:count]
rows(1); profile("start,event=" + os.environ.get("EVENT", "cpu,interval=1ms"))
before, start, stolen = sample(); lines = rows(windows + 1); after, end, stolen_after = sample()
profile("stop,collapsed")
roles, threads, wakings = collections.Counter(), collections.Counter(), collections.Counter()
for task, (role, name, nanos, slices) in after.items():
    old = before.get(task, (0, 0, 0, 0))
    cores = (nanos - old[2]) / 1e9 / (end - start)
    roles["jit" if "Compil" in name else role] += cores
    if "Compil" not in name: threads[role[:3] + "/" + name] += cores; wakings[role[:3] + "/" + name] += (slices - old[3]) / (end - start)
code = bench.wait()
each = lambda pattern, unit=1: ",".join(f"{sum(float(v or 0) for k, v in line.items() if re.fullmatch(pattern, k)) / unit:.1f}" for line in lines)
print(f"exit {code}, stolen {(stolen_after - stolen) / 100:.0f} s | cores {roles.total():.2f}:", *(f"{role} {cores:.2f}" for role, cores in sorted(roles.items())),
      "| k edits/s", each(".*ack.*count", 5000), "| p99: hot", each(".*ack.*replaced_p99_ms"),
      "| others", each(".*ack.*others_p99_ms"), "| visible", each(".*visible.*others_p99_ms"), "| lookups", each("lookup.*others_p99_ms"))
print("; ".join(f"{name} {cores:.2f} {wakings[name] / 1000:.1f}k" for name, cores in threads.most_common(int(os.environ.get("THREADS", 8)))))
print(read(work + "/out") if code else "".join(re.findall(r".*WRONG.*\n", read(work + "/out"))), end="")
shutil.rmtree(work)
