#!/usr/bin/env python3
"""Says where the time of a run that record.py has sampled went.

usage: table.py FOLDER [--threads] [--load]

A phase's line has the machine's cores by what they did, the megabytes a second to the disk and through sockets, and the share of
the time for which the disk had work. Then come the roles, or with --threads the kinds of thread, each as
NAME RUNNING/IN THE KERNEL/WAITING FOR A CORE, in cores, and with its busiest thread's share if that is over half.
A * marks bulk threads. With --load, the only phase is the last ten seconds of the traffic.
"""
import collections, datetime, pickle, re, sys

nodes, samples, lines, *rest = pickle.load(open(sys.argv[1] + "/samples", "rb"))
logs = rest[0] if rest else {}
REPLACE = re.compile(r"sent in ([\d.]+) s, acknowledged at ([\d.]+) s, live at ([\d.]+) s")
SHORT = {"vert.x-eventloo": "loop", "copy-download": "index", "store-stream": "fetch", "store-bulk-writ": "write", "parse-bulk": "parse",
         "upload-worker": "join", "bench-lookups": "lookups", "bench-edits": "edits", "bench-upload": "upload"}


def kind_of(node, name, niceness):
    role = re.sub(r"-\d+$", "", node)
    name = "jit" if "Compiler" in name else "gc" if re.match("Z|G1|GC", name) else re.sub(r"[-#\d]+$|-\d@.*", "", name)
    return f"{role[:3]}.{SHORT.get(name, name)}" if "--threads" in sys.argv else role + ("*" if niceness > 0 else "")


def threads_of(sample):
    found = {}
    for (process, task), (stat, schedstat) in sample[1].items():
        name, rest = stat.split(b"(", 1)[1].rsplit(b")", 1)
        fields, (ran, waited, _) = rest.split(), map(int, schedstat.split())
        found[task] = kind_of(nodes[process], name.decode(), int(fields[16])), ran / 1e9, int(fields[12]) / 100, waited / 1e9
    return found


def machine_of(sample):
    user, nice, system, idle, iowait, irq, softirq, steal = (int(n) / 100 for n in sample[3]["stat"].split()[1:9])
    disk = max((line.split() for line in sample[3]["diskstats"].splitlines()), key=lambda fields: int(fields[9]))
    loopback = int(re.search(rb"lo: *(\d+)", sample[3]["net/dev"])[1])
    return {"user": user + nice, "kernel": system + irq + softirq, "idle": idle + iowait, "stolen": steal,
            "disk MB": int(disk[9]) * 512 / 1e6, "disk busy": int(disk[12]) / 1e3, "sockets MB": loopback / 1e6}


def nearest(moment):
    return min(samples, key=lambda sample: abs(sample[0] - moment))


def show(label, start, end):
    first, last = nearest(start), nearest(end)
    seconds = last[0] - first[0]
    if seconds <= 0:
        return
    before, kinds = threads_of(first), collections.defaultdict(lambda: [0, 0, 0, 0])
    for task, (kind, *now) in threads_of(last).items():
        spent = [(new - old) / seconds for new, old in zip(now, before.get(task, (kind, 0, 0, 0))[1:])]
        kinds[kind] = [total + more for total, more in zip(kinds[kind], spent)] + [max(kinds[kind][3], spent[0])]
    was = machine_of(first)
    print(f"{label} {end - start:.2f} s:", ", ".join(f"{name} {(now - was[name]) / seconds:.{0 if 'MB' in name else 1}f}" for name, now in machine_of(last).items()))
    print("  ", "; ".join(f"{kind} {ran:.1f}/{kernel:.1f}/{waited:.1f}" + (f" {top:.0%}" if top > 0.5 else "")
                         for kind, (ran, kernel, waited, top) in sorted(kinds.items()) if ran > 0.15))


def show_nodes(start, live):
    begun, ended = [], []
    for node, log in logs.items():
        for line in log if node.startswith("serve") else []:
            if found := re.match(r"(\S+) .*The index of \d+ rows took (\d+) ms", line):
                moment = datetime.datetime.fromisoformat(found[1]).timestamp() - start
                if 0 < moment < live + 0.1:
                    begun.append(moment - int(found[2]) / 1e3)
                    ended.append(moment)
    print("copies began the index at", *(f"{moment:.2f}" for moment in sorted(begun)), "and had it at", *(f"{moment:.2f}" for moment in sorted(ended)))


if "--load" in sys.argv:
    end = next((moment for moment, line in lines if line.startswith("ms ")), samples[-1][0])
    measured = next((moment for moment, line in lines if line.startswith("errors") and "warm-up" in line), None)
    show("load", (end if measured is None else measured + 10) - 10, end if measured is None else measured + 10)
for moment, line in lines:
    if "--load" not in sys.argv and (found := REPLACE.search(line)):
        sent, acknowledged, live = map(float, found.groups())
        start = moment - live
        show("load alone", start - 6, start - 0.3)
        show("sending", start, start + sent)
        show("after the last byte", start + sent, moment)
        show_nodes(start, live)
print("ms: count, p50, p99, p99.9, max, worst window's p99")
for _, line in lines:
    if re.match("lookup, |edit (ack.*others|visible)|generator's|traffic|errors|WRONG|FAILED|checked", line) or REPLACE.search(line):
        print(re.sub(r" +", " ", re.sub(r"\(\d+ of \d+\)|; edits rebased.*", "", line)).strip()[:200])
print(*(line.strip() for _, line in lines if re.match("replace_live|guards_missed", line)))
