#!/usr/bin/env python3
"""Lists each kind of thread's dearest functions, for a run that record.py made with PERF.

usage: functions.py FOLDER before|sending|tail|all [PATTERN OF THE KINDS] [HOW MANY]
"""
import collections, os, pickle, re, subprocess, sys

HERTZ = 299
folder, phase, pattern, most = sys.argv[1], sys.argv[2], "".join(sys.argv[3:4]), int("".join(sys.argv[4:5]) or 25)
nodes, _, lines, *_ = pickle.load(open(folder + "/samples", "rb"))
begin, end = 0, float("inf")
for moment, line in lines:
    if found := re.search(r"sent in ([\d.]+) s, acknowledged at [\d.]+ s, live at ([\d.]+) s", line):
        start = moment - float(found[2])
        last_byte = start + float(found[1])
        begin, end = {"before": (0, start), "sending": (start, last_byte), "tail": (last_byte, moment), "all": (begin, end)}[phase]
kinds, moments = collections.defaultdict(collections.Counter), []
script = ["perf", "script", "-i", folder + "/perf.data", "-F", "comm,pid,time,ip,sym,dso"]
for line in subprocess.Popen(script, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True).stdout:
    found = re.match(r"\s*(.*?)\s+(\d+)\s+([\d.]+):\s+\w+ (.*) \((.*)\)$", line)
    if found and found[2] in nodes and begin <= float(found[3]) <= end:
        moments.append(float(found[3]))
        thread = "jit" if "Compiler" in found[1] else "gc" if re.match("Z|G1|GC", found[1]) else re.sub(r"[-#\d]+$", "", found[1])
        symbol = os.path.basename(found[5]) if found[4] == "[unknown]" else ".".join(found[4].split("(")[0].strip().split(" ")[-1].split(".")[-2:])
        kinds[re.sub(r"-\d+$", "", nodes[found[2]]) + "/" + thread][("kernel:" if "kernel" in found[5] else "") + symbol[:44]] += 1
for kind, symbols in sorted(kinds.items()):
    cores = symbols.total() / HERTZ / (max(moments) - min(moments))
    if re.search(pattern, kind) and cores > 0.1:
        print(f"{kind}, {cores:.2f} cores:", ", ".join(f"{symbol} {count / symbols.total():.1%}" for symbol, count in symbols.most_common(most)))
