#!/usr/bin/env python3
"""Says where the time of each replace went: table.py [--all] FOLDER... Each folder has one machine's logs of machine.sh."""
import bisect, collections, csv, glob, json, os, re, statistics, sys

is_full = "--all" in sys.argv


def lines(pattern):
    return [line for name in glob.glob(pattern) for line in open(name, errors="replace") if line.endswith("\n")]


def at(values, share):
    return sorted(values)[min(len(values) - 1, max(0, int(len(values) * share + 0.999) - 1))] if values else float("nan")


def spread(values, digits=1):
    return " ".join(f"{at(values, share):.{digits}f}" for share in (0.5, 0.9, 0.99, 1))


class Machine:
    def __init__(self, folder):
        self.folder = folder
        self.role, self.rank, *numbers = open(f"{folder}/about").read().split()
        self.host = numbers[4]
        self.cores, self.first, self.period, self.replaces = map(int, numbers[:4])
        self.name = f"{self.role}{self.rank}"

    def load(self, lead):
        self.samples = [json.loads(line) for line in lines(f"{self.folder}/machine")]
        self.times = [sample["at"] - lead for sample in self.samples]
        self.marks, self.waits, self.stalls = collections.defaultdict(list), [], []
        for name in glob.glob(f"{self.folder}/trace-*"):
            stacks = {}
            for kind, *words in map(str.split, lines(name)):
                if kind == "M":
                    self.marks[words[1]].append((int(words[0]) / 1e6 - lead, int(words[2])))
                elif kind == "S":
                    stacks[words[0]] = words[1:]
                elif kind == "W":
                    self.waits.append((int(words[0]) / 1e6 - lead, int(words[1]), int(words[2]), stacks[words[3]]))
                elif kind == "H":
                    self.stalls.append((int(words[0]) / 1e6 - lead, int(words[1]), words[2], stacks[words[3]]))
        for time, name, nanos in re.findall(r'\[(\d+)ms\] Safepoint "(\w+)".*Total: (\d{8,})', "".join(lines(f"{self.folder}/pauses-*"))):
            self.stalls.append((int(time) / 1e3 - lead, int(nanos) // 10**6, "safepoint", [name]))
        self.notes = [(float(words[0]) - lead, *words[1:]) for words in map(str.split, lines(f"{self.folder}/notes"))]

    def between(self, event, start, end):
        return [mark for mark in self.marks[event] if start <= mark[0] <= end]

    def use(self, start, end):
        """Cores by what they did, the link's and the disk's rates, and the process's threads."""
        a, b = (self.samples[min(len(self.samples) - 1, bisect.bisect(self.times, time))] for time in (start, end))
        seconds = max(0.01, b["at"] - a["at"])
        cpu = [(y - x) / 100 / seconds for x, y in zip(a["cpu"], b["cpu"])]
        threads = {name: [(y - x) / 1e3 / seconds for x, y in zip(a["threads"].get(name, [0, 0]), both)] for name, both in b["threads"].items()}
        own = sum(run for run, _ in threads.values())
        return {"own": own, "other": sum(cpu[:3] + cpu[5:7]) - own, "stolen": cpu[7], "iowait": cpu[4], "idle": cpu[3],
                "queued": sum(wait for _, wait in threads.values()), "disk%": (b["disk_ms"] - a["disk_ms"]) / 10 / seconds,
                **{name: (b[name] - a[name]) / 977 / seconds for name in ("in", "out", "written", "charged")},
                **{name: b[name] - a[name] for name in ("resent", "timeouts")}}, threads

    def reached(self, counter, start, end, share=0.98):
        """When that share of the counter's rise had come, less its rise at rest."""
        rest = self.use(start - 5, start)[0][counter] * 977
        rise = [(time, sample[counter] - rest * (time - start)) for time, sample in zip(self.times, self.samples) if start <= time <= end]
        return next(time for time, count in rise if count - rise[0][1] >= share * (max(c for _, c in rise) - rise[0][1]))

    def first_with(self, event, version):
        marks = self.marks[event]
        index = bisect.bisect_left(marks, version, key=lambda mark: mark[1])
        return marks[index][0] if index < len(marks) else None


machines = [Machine(folder) for folder in sys.argv[1:] if os.path.exists(f"{folder}/about")]
roles = collections.defaultdict(list)
echoes = collections.defaultdict(list)
for machine in machines:
    for role in machine.role.split(","):
        roles[role].append(machine)
    for time, host, millis, lead in map(str.split, lines(f"{machine.folder}/echo")):
        echoes[host].append((float(time), float(millis), float(lead)))
for machine in machines:
    quickest = sorted(echoes[machine.host], key=lambda echo: echo[1])[:50]
    machine.load(statistics.median(echo[2] for echo in quickest) / 1e3 if quickest else 0)
observer, sender = roles["observe"][0], max(roles["send"], key=lambda machine: machine.notes[-1:])


def echo_times(some, start, end):
    return [millis for machine in some for time, millis, _ in echoes[machine.host] if start <= time <= end]


def phases(start, end, version):
    until = min([end + 3] + [note[0] for note in uploads if note[0] > start])

    def last(role, event):
        return {m.name: m.between(event, start, until)[-1][0] for m in roles[role] if m.between(event, start, until)}
    found = {
        "first part begun": {m.name: m.between("part-begun", start, end)[0][0] for m in roles["build"] if m.between("part-begun", start, end)},
        "sent": {sender.name: sender.reached("out", start, end, 0.995)},
        "parts saved": last("build", "part-saved"),
        "stores written": {m.name: m.reached("in", start, end) for m in roles["store"]},
        **{event: last("build", event) for event in ("commit-asked", "build")},
        **{event: last("serve", event) for event in ("fetched", "index-asked", "indexed")},
        **{event: last("build", event) for event in ("built", "rebased", "swapped")},
        "shown": {m.name: m.first_with("shown", version) for m in roles["serve"] if m.first_with("shown", version)}}
    for name, ends in found.items():
        if ends:
            times = [time - start for time in ends.values()]
            print(f"  {name:17} n={len(ends):2} half {at(times, .5):5.2f}  90% {at(times, .9):5.2f}  last {max(times):5.2f} {max(ends, key=ends.get)}")
    return at(list(found["fetched"].values()) or [end], 0.9)


def uses(label, start, end, some_roles):
    print(f"  cores and MB/s, {label}: mean (most)")
    for role in filter(roles.get, some_roles):
        all_uses = [m.use(start, end) for m in roles[role] if m.samples and (role != "send" or m is sender)]
        print(f"    {role:8}", *(f"{name} {statistics.mean(use[name] for use, _ in all_uses):.2f} ({max(use[name] for use, _ in all_uses):.1f})" for name in all_uses[0][0]))
        threads = collections.Counter()
        for _, each in all_uses:
            threads.update({name: both[0] / len(all_uses) for name, both in each.items()})
        print(" " * 14, *(f"{name} {cores:.2f}," for name, cores in threads.most_common(7)))


def waits(role, start, end):
    sums = collections.defaultdict(list)
    for machine in roles[role]:
        for time, millis, _, stack in machine.waits:
            if start <= time <= end:
                sums[" ".join(stack[:4])].append(millis)
    for stack, each in sorted(sums.items(), key=lambda item: -sum(item[1]))[:7]:
        print(f"    {role} waited {sum(each) / 1e3:.1f} s in {len(each)}, at most {max(each)} ms: {stack}")


def stalls(start, end):
    found = [(millis, m.name, time - start, thread, stack) for m in machines for time, millis, thread, stack in m.stalls if start <= time <= end]
    counts = collections.Counter(f"{re.sub(r'[0-9]+$', '', name)} {thread}" for _, name, _, thread, _ in found)
    print("    stood for over 5 ms, of 50 looks a second:", *(f"{who} {count}," for who, count in counts.most_common(12)))
    for millis, name, time, thread, stack in sorted(found, reverse=True)[:8]:
        print(f"    {name} at {time:.2f} stood for {millis} ms, {thread}:", *stack[:7])


def durations(start, end):
    for role in "commit", "build", "store":
        for event in sorted({event for m in roles[role] for event in m.marks if event.startswith("took-")}):
            millis = [mark[1] for m in roles[role] for mark in m.between(event, start, end)]
            if millis:
                print(f"    {role} {event} n={len(millis)}: {spread(millis, 0)}")


def edits(start, end):
    durations(start, end)
    stages, latest = collections.defaultdict(list), collections.Counter()
    for time, version in observer.between("acknowledged", start, end):
        steps = {m.name: (m.first_with("heard", version), m.first_with("shown", version)) for m in roles["serve"]}
        steps = {name: both for name, both in steps.items() if all(both)}
        if steps:
            last = max(steps, key=lambda name: steps[name][1])
            stages["acknowledged to heard"] += [1e3 * (heard - time) for heard, _ in steps.values()]
            stages["heard to shown"] += [1e3 * (shown - heard) for heard, shown in steps.values()]
            stages["acknowledged to the last shown"].append(1e3 * (steps[last][1] - time))
            stages["  that one's heard to shown"].append(1e3 * (steps[last][1] - steps[last][0]))
            latest[last] += steps[last][1] - time > 0.06
    for name, values in stages.items():
        print(f"    {name}: {spread(values, 0)}")
    print("    last by over 60 ms:", *(f"{name} {count}" for name, count in latest.most_common(4) if count))


def requests(start, end):
    """The worst window of any generator, as p50/p99/max."""
    for role, kind in ("observe", "replaced"), ("load", "others"):
        rows = [row for m in roles[role] for row in csv.DictReader(lines(f"{m.folder}/timeline.csv")) if start + 2 < int(row["ended_epoch_seconds"]) <= end + 10]
        for row in rows and [rows]:
            print(f"  {kind:8}", *(name + " " + "/".join(f"{max(float(r[f'{name}_{kind}_{p}_ms']) for r in row):g}" for p in ("p50", "p99", "max")) for name in ("lookup", "acknowledged", "visible")),
                  f"late {max(float(r['lateness_p99_ms']) for r in row):g}", *{r["errors"] for r in row})


uploads = [note for note in sender.notes if note[1] == "upload"]
for (start, _, number), (end, version) in zip(uploads, observer.marks["live"] if len(observer.marks["live"]) == len(uploads) else [(0, 0)] + observer.marks["live"]):
    if number == "0":
        print("first load", *(f"{note[0] - start:.1f} s" for note in sender.notes if note[1:3] == ("uploaded", "0")))
        if is_full:
            print(f"  at rest, echo {spread(echo_times(roles['serve'], sender.first - 10, sender.first))}")
            requests(sender.first - 10, sender.first - 9)
            edits(sender.first - 10, sender.first)
            uses("at rest", sender.first - 10, sender.first, ("serve", "commit", "pointer", "store", "load"))
        continue
    use = sender.use(start, end)[0]
    sent, cores = use["out"] * (end - start), (use["own"] + use["other"]) * (end - start)
    received = sum(m.use(start, end)[0]["in"] for m in roles["build"]) * (end - start)
    print(f"replace {number}: live after {end - start:.2f} s, {sent:.0f} MB sent, {received:.0f} received, {cores:.0f} core-seconds; echo {spread(echo_times(roles['serve'], start, end))}",
          *(f"without {note[2]}" for note in roles["build"][0].notes if note[1] == "off" and start - 3 <= note[0] <= start + 3),
          *(f"{note[2]} on {m.name}" for m in machines for note in m.notes if note[1] == "fault" and start <= note[0] <= start + 8))
    requests(start, max(end, start + 8))
    if is_full:
        most = phases(start, end, version)
        uses(f"until 90% had fetched, at {most - start:.1f} s", start, most, ("send", "build", "store", "serve", "commit", "pointer", "observe"))
        uses("after that", min(most, end - 0.5), end, ("serve",))
        print("    stolen:", *(f"{m.name} {m.use(start, end)[0]['stolen']:.1f} (echo {at(echo_times([m], start, end), .99):.0f})" for m in machines if m.samples and m.use(start, end)[0]["stolen"] > 0.4))
        print("    stores:", *("{} in {in:.0f} out {out:.0f} stolen {stolen:.1f};".format(m.name, **m.use(start, most)[0]) for m in roles["store"]))
        waits("build", start, end)
        waits("serve", start, end)
        stalls(start, end + 2)
        edits(start, end)
for machine in machines:
    for note in machine.notes:
        if (note[1] == "exit" and note[2] != "0") or (note[1] == "uploaded" and note[3] != "0"):
            print("FAILED", machine.name, *note[1:])
