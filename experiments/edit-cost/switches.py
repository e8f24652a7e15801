#!/usr/bin/env python3
"""switches.py ROUNDS 'VARIANT,VARIANT' OPTIONS OF `bench edits`: switches one run between the variants of spacing.patch or hops.patch."""
import collections, csv, glob, os, random, re, statistics, subprocess, sys, tempfile, time
rounds, variants, window = int(sys.argv[1]), sys.argv[2].split(","), 4
work = tempfile.mkdtemp(dir=os.environ.get("WORK", "."))
work = os.path.abspath(work)
def switch(variant):
    with open(work + "/trial", "w") as out: out.write(variant)
def read(path):
    try: return open(path).read()
    except OSError: return ""
def sample():
    found = {}
    for path in glob.glob("/proc/[0-9]*/cmdline"):
        words = read(path).split("\0")
        if len(words) > 3 and words[-4].endswith("NodeMain") and words[-3].startswith(work):
            for task in glob.glob(path[:-7] + "task/*"):
                name, sched = re.sub(r"[-#]?\d+", "", read(task + "/comm").strip()), read(task + "/schedstat").split()
                if sched: found[task] = (words[-2].split("-")[0], name, int(sched[0]))
    return found, time.time()
def sums():
    return {name: (int(count), int(nanos)) for name, count, nanos in map(str.split, read(work + "/trial.sums").splitlines())}
order = [variant for _ in range(rounds) for variant in random.sample(variants, len(variants))]
switch(order[0])
env = os.environ | {"ALMANAC_JAVA_OPTIONS": os.environ.get("ALMANAC_JAVA_OPTIONS", "") + f" -Dtrial={work}/trial"}
bench = subprocess.Popen(["bin/almanac", "bench", "edits", "--dir", work, "--timeline", work + "/t.csv", "--window", str(window), "--sample", "1k",
    "--duration", str(window * (len(order) + 2)), *sys.argv[3:]], env=env, stdout=open(work + "/out", "w"), stderr=subprocess.STDOUT)
def row(number):
    while read(work + "/t.csv").count("\n") < number + 2:
        if bench.poll() is not None: sys.exit(read(work + "/out")[-1500:])
        time.sleep(0.02)
    return list(csv.DictReader(read(work + "/t.csv").splitlines()))[number]
row(0)
results, threads = collections.defaultdict(list), collections.Counter()
for number, variant in enumerate(order):
    switch(variant); time.sleep(0.3)
    hops = sums(); before, start = sample(); line = row(number + 1); after, end = sample()
    figures = collections.Counter({key: float(value or 0) for key, value in line.items() if key != "errors"})
    for task, (role, name, nanos) in after.items():
        cores = (nanos - before.get(task, (0, 0, 0))[2]) / 1e9 / (end - start)
        for key in ["jit"] if "Compiler" in name else ["all", role]: figures[key] += cores
        if role == "commit" and name.startswith("ForkJoin"): figures["engine"] += cores
        if variant == variants[-1]: threads[role + "/" + name[:12]] += cores / rounds
    for hop, (count, nanos) in sums().items():
        count, nanos = count - hops.get(hop, (0, 0))[0], nanos - hops.get(hop, (0, 0))[1]
        figures["hop " + hop], figures["rate " + hop] = nanos / max(1, count) / 1e6, count / (end - start)
    results[variant].append(figures)
HOPS = "parse inbox read queue draft flight put swap node merge runs".split()
print("exit", bench.wait(), "| cores: all pointer commit serve store build jit engine | edits/s | p50,p99: hot, others, visible, lookups | rounds/s, ms:", *HOPS)
for variant in variants:
    each = lambda pattern: [sum(v for k, v in f.items() if re.fullmatch(pattern, k)) for f in results[variant]]
    of = lambda pattern: statistics.median(each(pattern))
    print(variant, "|", *(f"{of(k):.2f}" for k in "all pointer commit serve store build jit engine".split()), "|", *(f"{n / window / 1000:.1f}k" for n in each(".*ack.*count")), "|",
          *(f"{of(s + '_p50_ms'):.1f},{of(s + '_p99_ms'):.1f}" for s in (".*ack.*replaced", ".*ack.*others", ".*visible.*others", "lookup.*others") if of(s + "_p50_ms")),
          f"| {of('rate put'):.0f}", *(f"{of('hop ' + hop):.1f}" for hop in HOPS))
print("; ".join(f"{name} {cores:.2f}" for name, cores in threads.most_common(12)))
print("".join(re.findall(r".*WRONG.*\n", read(work + "/out"))), end="")
subprocess.run(["rm", "-rf", work])
