#!/usr/bin/env python3
"""Runs `almanac bench replace` on one machine, samples its processes five times a second, and ends with table.py's summary.

usage: record.py FOLDER COMMAND...

FOLDER gets the command's output and the samples, from which table.py and functions.py report. With PERF=DELAY,SECONDS it also runs
perf, from so long after the set-up. It takes about a quarter of a core. Linux only.
"""
import glob, os, pickle, re, resource, subprocess, sys, threading, time

folder = sys.argv[1]
os.makedirs(folder, exist_ok=True)
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
mark = f"RECORDED_BY={os.getpid()}".encode()
command = subprocess.Popen(sys.argv[2:], env=os.environ | {"RECORDED_BY": str(os.getpid())}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
nodes, logs, samples, lines, descriptors = {}, {}, [], [], {}


def find_processes():
    for process in glob.glob("/proc/[0-9]*"):
        try:
            words = open(process + "/cmdline").read().split("\0")
            if words[0].endswith("/java") and mark in open(process + "/environ", "rb").read().split(b"\0"):
                if words[-4].endswith("NodeMain"):
                    nodes[process[6:]] = words[-2]
                    logs[words[-2]] = open(process + "/fd/2", errors="replace")
                elif "almanac.bench.BenchCommand" in words:
                    nodes[process[6:]] = "generator"
        except (OSError, IndexError):
            pass


def read(path):
    if path not in descriptors:
        descriptors[path] = os.open(path, os.O_RDONLY)
    return os.pread(descriptors[path], 8192, 0)


def sample_until_the_end():
    while command.poll() is None:
        began, threads, io = time.time(), {}, {}
        for process in nodes:
            try:
                io[process] = read(f"/proc/{process}/io")
                tasks = os.listdir(f"/proc/{process}/task")
            except OSError:
                continue
            for task in tasks:
                try:
                    threads[process, task] = read(f"/proc/{process}/task/{task}/stat"), read(f"/proc/{process}/task/{task}/schedstat")
                except OSError:
                    pass
        samples.append((began, threads, io, {name: read("/proc/" + name) for name in ("stat", "diskstats", "net/dev")}))
        time.sleep(max(0.02, began + 0.2 - time.time()))


def profile(delay, seconds):
    time.sleep(delay)
    subprocess.run(["perf", "record", "-q", "-k", "realtime", "-e", "cpu-clock", "-F", "299", "-a", "-o", folder + "/perf.data", "sleep", str(seconds)])
    for process in nodes:
        subprocess.Popen([os.path.dirname(os.readlink(f"/proc/{process}/exe")) + "/jcmd", process, "Compiler.perfmap"], stdout=subprocess.DEVNULL)


with open(folder + "/out", "w") as out:
    for line in command.stdout:
        lines.append((time.time(), line))
        print(line, end="", file=out, flush=True)
        if "tables in" in line:
            find_processes()
            threading.Thread(target=sample_until_the_end, daemon=True).start()
            if "PERF" in os.environ:
                threading.Thread(target=profile, args=tuple(map(int, os.environ["PERF"].split(","))), daemon=True).start()
logged = {node: [line for line in log if " audit - " not in line] for node, log in logs.items()}
with open(folder + "/samples", "wb") as file:
    pickle.dump((nodes, samples, lines, logged), file)
subprocess.run([sys.executable, os.path.join(os.path.dirname(__file__), "table.py"), folder, *os.environ.get("TABLE", "").split()])
sys.exit(command.wait())
