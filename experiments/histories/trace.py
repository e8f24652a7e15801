#!/usr/bin/env python3
"""Runs `bench replace` on 1,000 tables, and prints for each replace where its time went. Patch the checkout with laps.py first.

usage: [LOAD=OPTIONS] [PROFILE=1] [WINDOW=SECONDS] [WITHOUT=SWITCH,...] trace.py OPTION...
With WINDOW=1 it lays each second's latencies beside a serving node's heap, and says where its event loops stood still.
WITHOUT names one of switches.py for each replace after the first.
With PROFILE=1 it adds the hottest methods of that node and of the builder.
"""
import collections, csv, datetime, glob, os, re, shutil, subprocess, sys, tempfile, threading, time

here, began, zero = os.path.dirname(__file__), time.time(), time.time() - time.monotonic()
now = lambda: zero + time.monotonic()
folder = tempfile.mkdtemp()
copies = "/dev/shm/" + os.path.basename(folder)
os.mkdir(copies)
window, profiles = os.environ.get("WINDOW", "10"), os.environ.get("PROFILE")
options = f" -Dswitches={folder} -Xlog:gc,gc+heap,safepoint:file={folder}/gc-%p.log:timemillis:filecount=0"
if profiles:
    options += " -XX:+UnlockDiagnosticVMOptions -XX:+DebugNonSafepoints -XX:StartFlightRecording:settings=none,+jdk.ExecutionSample#enabled=true,+jdk.ExecutionSample#period=10ms"
names = ("ALMANAC_SERVE_JAVA_OPTIONS", "ALMANAC_BUILD_JAVA_OPTIONS")
bench = subprocess.Popen(
    [here + "/../intake/phases.py", "bin/almanac", "bench", "replace", "--dir", folder, "--copies-dir", copies, "--keep", "--pause", "2", "--sample", "5k",
     "--window", window, "--timeline", folder + "/timeline.csv", *os.environ.get("LOAD", "--tables 1000 --tenants 300 --warm-up 12").split(), *sys.argv[1:]],
    env=os.environ | {name: os.environ.get(name, "") + options for name in names}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
wanted = int(sys.argv[sys.argv.index("--replaces") + 1]) if "--replaces" in sys.argv else 1
nodes, stalls, replaces, lines = {}, [], [], []


def find_nodes():
    for process in glob.glob("/proc/[0-9]*"):
        try:
            words = open(process + "/cmdline").read().split("\0")
        except OSError:
            continue
        if len(words) > 4 and words[-4].endswith("NodeMain") and words[-3].startswith(folder + "/"):
            nodes[words[-2]] = (process[6:], os.path.dirname(words[0]))


def watch_loops():
    try:
        loops = [task for task in glob.glob(f"/proc/{nodes['serve-1'][0]}/task/*") if re.search("eventloo|ForkJoin", open(task + "/comm").read())]
        while True:
            stalls.extend((now(), open(task + "/wchan").read()) for task in loops if open(task + "/stat").read().rsplit(")", 1)[1][1] == "D")
            time.sleep(0.01)
    except OSError:
        pass


for line in bench.stdout:
    lines.append(line.rstrip())
    if "tables in" in line:
        find_nodes()
        if window == "1":
            threading.Thread(target=watch_loops, daemon=True).start()
    if found := re.search(r"sent in ([\d.]+) s.*live at ([\d.]+) s; edits rebased (\d+)", line):
        start = now() - float(found[2])
        replaces.append((start, start + float(found[1]), now(), found[3]))
        for switch in glob.glob(folder + "/without-*"):
            os.remove(switch)
        for switch in os.environ.get("WITHOUT", "").split(",")[len(replaces) - 1:len(replaces)]:
            open(f"{folder}/without-{switch}", "w").close()
    if profiles and found and len(replaces) == wanted:
        for dump in [subprocess.Popen([nodes[node][1] + "/jcmd", nodes[node][0], "JFR.dump", f"filename={folder}/{node}.jfr"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for node in ("serve-1", "build-1")]:
            dump.wait()


def samples_of(node):
    text = subprocess.run([nodes[node][1] + "/jfr", "print", "--stack-depth", "30", f"{folder}/{node}.jfr"], capture_output=True, text=True).stdout
    for event in text.split("jdk.ExecutionSample")[1:]:
        at = re.search(r"startTime = (\S+) \((\S+)\)", event)
        yield datetime.datetime.fromisoformat(f"{at[2]}T{at[1]}").timestamp(), re.findall(r"^ +(almanac)?\S*?([\w$]+\.[\w$<>]+)\(", event, re.M)


def hottest(samples, start, end):
    stacks = [[name.replace("lambda$", "") for own, name in frames if own] or [frames[0][1]] for at, frames in samples if start <= at < end and frames]
    top = collections.Counter(stack[0] for stack in stacks)
    within = collections.Counter(name for stack in stacks for name in {name.split(".")[0] for name in stack})
    return f"{len(stacks)}: " + " | ".join(" ".join(f"{name} {100 * count // len(stacks)}" for name, count in counts.most_common(int(profiles) * 10)) for counts in (top, within))


print("==", *sys.argv[1:])
print("; ".join(f"sent {sent - start:.2f} live {live - start:.2f} racing {racing}" for start, sent, live, racing in replaces))
for log in glob.glob(folder + "/*/build-1/node.log"):
    print(*subprocess.run([here + "/laps.py", log], capture_output=True, text=True).stdout.strip().split("\n")[1:], sep="\n")
    print(*(line[line.index("stored whole"):] for line in open(log) if "stored whole" in line and "differs" not in line), end="")
print(*(re.sub(r" +", " ", line[11:]) for line in lines if window != "1" and re.match(r"p99s +(lookup|edit vis|gen)", line) or "standing" in line or line.startswith("errors")), sep="; ")
print("wrote", *re.findall(r"([\d.]+%) of the file", "\n".join(lines)), "steal", *re.findall(r"steal ([\d.]+)", "\n".join(lines)))
print(*[re.sub(r" w0\.\d| CPU s| (client|commit|pointer|store|build/(cut|join|store|engine))[^;]*;?", "", line) for line in lines if re.match("(sent|tail) ", line)][-int(os.environ.get("PHASES_SHOWN", 2)):], sep="\n")
if window == "1" and replaces:
    log = open(f"{folder}/gc-{nodes['serve-1'][0]}.log").read()
    heaps = [(int(at) / 1000, size) for at, size in re.findall(r"\[(\d+)ms\].* Capacity: +\d+M \(\d+%\) +\d+M \(\d+%\) +\d+M \(\d+%\) +(\d+)M", log)]
    pauses = [(int(at) / 1000, int(nanos) // 10**6) for at, nanos in re.findall(r"\[(\d+)ms\] Safepoint.*Total: (\d+) ns", log)]
    for start, _, live, _ in replaces:
        print("lookup/other/late/visible p99, heap, pause:", end=" ")
        for row in csv.DictReader(open(folder + "/timeline.csv")):
            if start - 1 <= (second := int(row["ended_epoch_seconds"])) <= live + 1:
                print("/".join(f"{float(row[series + '_p99_ms']):.0f}" for series in ("lookup_replaced", "lookup_others", "lateness", "visible_replaced")),
                      *[size + "M" for at, size in heaps if second - 0.5 <= at < second + 0.5][-1:],
                      *(f"P{millis}" for at, millis in pauses if second - 0.5 <= at < second + 0.5 and millis > 4), end=", ")
        print("stood:", *collections.Counter(where for at, where in stalls if start <= at <= live + 1).most_common(3))
    print("allocation stalls", log.count("Allocation Stall ("))
for node in ("serve-1", "build-1") if profiles and replaces else ():
    samples, (start, sent, live, _) = list(samples_of(node)), replaces[-1]
    print(node, "sent", hottest(samples, start, sent))
    print(node, "tail", hottest(samples, sent, live))
print(*(line for line in lines if re.match("WRONG|FAILED|almanac:", line)), *([] if replaces else lines[-10:]), f"took {now() - began:.0f} s", sep="\n")
if kept := os.environ.get("LOGS"):
    open(kept + "/bench.log", "w").write("\n".join(lines))
    for log in glob.glob(folder + "/*/*/node.log") + glob.glob(copies + "/*/*/node.log"):
        shutil.copy(log, f"{kept}/{log.split('/')[-2]}.log")
    for recording in glob.glob(folder + "/*.jfr"):
        shutil.copy(recording, kept)
bench.wait()
shutil.rmtree(folder)
shutil.rmtree(copies)
