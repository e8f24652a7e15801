#!/usr/bin/env python3
"""Edits through the Java client at a steady rate, while one fault follows another. Prints each fault's waits, and who used the processor.

Usage: outages.py ALMANAC FOLDER PORT RATE FAULT... A fault is HOW:WHOM[:SECONDS].
HOW is kill, freeze, or slowR/P to run for R ms in each P. WHOM is leader, follower, pointers or a node's id.
WARM and CALM are the seconds before the first fault and after each. DETAIL=1 prints each half second.
"""
import collections
import glob
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

almanac, home, port, rate, *faults = sys.argv[1:]
home, warm, calm = Path(home), int(os.environ.get("WARM", 35)), int(os.environ.get("CALM", 15))
faults = [(fault + ":5").split(":")[:3] for fault in faults]


def ask(method, path, body=None):
    request = urllib.request.Request(nodes["commit-2"]["url"] + path, body and json.dumps(body).encode(), {"Authorization": "Bearer " + token}, method=method)
    return json.load(urllib.request.urlopen(request, timeout=30))


def pid(node):
    return int((home / node / "pid").read_text())


def pointers():
    return {node["id"]: node["pointer"] for node in ask("GET", "/v1/status")["nodes"] if "pointer" in node}


def cpu():
    used = collections.Counter()
    for name, process in [("client", client.pid), *((node.split("-")[0], pid(node)) for node in nodes)]:
        for stat in glob.glob(f"/proc/{process}/task/*/stat"):
            try:
                head, tail = Path(stat).read_text().rsplit(")", 1)
            except (OSError, ValueError):
                continue
            used[name, bool(re.search(r"\(C[12] ", head))] += sum(map(int, tail.split()[11:13])) / 100
    return used


def cores(before, after, seconds):
    return " ".join(f"{name} {(after[name, False] - before[name, False]) / seconds:.2f}+{(after[name, True] - before[name, True]) / seconds:.2f}"
                    for name in ("client", "commit", "pointer", "store", "serve"))


def strike(how, node, seconds):
    process, end = pid(node), time.monotonic() + seconds
    if how == "kill":
        os.kill(process, signal.SIGKILL)
        time.sleep(seconds)
        subprocess.run([almanac, "up", "--dir", home], capture_output=True)
        return
    runs, period = map(int, how[4:].split("/")) if how.startswith("slow") else (0, 2000 * seconds)
    while time.monotonic() < end:
        os.kill(process, signal.SIGSTOP)
        time.sleep(max(0, min((period - runs) / 1000 * random.uniform(.8, 1.2), end - time.monotonic())))
        os.kill(process, signal.SIGCONT)
        time.sleep(runs / 1000)


def sleep_until(second):
    time.sleep(max(0, start + second - time.monotonic()))


client = None
try:
    subprocess.run([almanac, "up", "--dir", home, "--port", port, "--serving", "1", "--builders", "1", "--stores", os.environ.get("STORES", "1")], check=True, capture_output=True)
    nodes = {node["id"]: node for node in json.loads((home / "cluster.json").read_text())["nodes"]}
    token = (home / "admin.token").read_text().strip()
    ask("PUT", "/v1/tenants/shop")
    for table in range(20):
        ask("PUT", f"/v1/tenants/shop/tables/t{table}", {"key": "k", "columns": ["k", "v"]})
    command = Path(f"/proc/{pid('commit-1')}/cmdline").read_text().split("\0")
    jars = os.path.dirname(command[command.index("-cp") + 1].split(":")[0]) + "/*"
    client = subprocess.Popen(
        [command[0], "-Xmx1g", "-XX:-UseDynamicNumberOfCompilerThreads", "-cp", jars, Path(__file__).with_name("Backlog.java"),
         nodes["commit-1"]["url"] + "," + nodes["commit-2"]["url"], rate, str(warm + sum(int(fault[2]) + calm for fault in faults))],
        stdout=subprocess.PIPE, text=True, env=os.environ | {"TOKEN": token}, start_new_session=True)
    client.stdout.readline()
    start, at, spans = time.monotonic(), warm, []
    sleep_until(warm - 5)
    before = cpu()
    sleep_until(warm - 2)
    print("cores before, work+compilers:", cores(before, cpu(), 3))
    for how, whom, seconds in faults:
        sleep_until(at - 2)
        known = pointers()
        victims = list(known) if whom == "pointers" else [node for node in known if known[node]["role"] == whom][:1] or [whom]
        sleep_until(at)
        begun, clock = time.monotonic() - start, time.time()
        threads = [threading.Thread(target=strike, args=(how, victim, int(seconds))) for victim in victims]
        [thread.start() for thread in threads]
        sleep_until(begun + int(seconds))
        before = cpu()
        time.sleep(3)
        used = cores(before, cpu(), 3)
        [thread.join() for thread in threads]
        terms = max(each["term"] for each in pointers().values()) - max(each["term"] for each in known.values())
        spans.append((f"{how} {whom} at {time.strftime('%M:%S', time.gmtime(clock))}.{int(clock % 1 * 1000):03}", begun, begun + int(seconds), f"{terms} terms; then {used}"))
        at += int(seconds) + calm
    edits = [(float(due), float(wait), result) for due, wait, result in map(str.split, client.stdout)]
    print(f"longest before: {max(wait for due, wait, _ in edits if warm - 10 <= due < warm - 3):.2f}")
    for name, begun, ended, note in spans:
        met = [edit for edit in edits if begun - 1 <= edit[0] < ended + calm - 1]
        waits = sorted(wait for due, wait, _ in met if begun + 2 <= due < ended) or [0]
        print(f"{name}: longest {max(wait for _, wait, _ in met):.2f}, beyond its end {max(due + wait - max(due, ended) for due, wait, _ in met):.2f},",
              f"median and p90 from 2 s on {waits[len(waits) // 2]:.3f} {waits[len(waits) * 9 // 10]:.3f}, failed {sum(result != 'saved' for *_, result in met)}, {note}")
        if os.environ.get("DETAIL"):
            done = collections.Counter(int(2 * (due + wait - begun)) for due, wait, _ in met if due + wait > begun)
            print("  answered:", *(done[half] for half in range(int(2 * (ended - begun + 8)))))
            print("  longest: ", *(f"{max((wait for due, wait, _ in met if half <= 2 * (due - begun) < half + 1), default=0):.2f}" for half in range(int(2 * (ended - begun + 8)))))
finally:
    if client:
        client.kill()
    for file in home.glob("*/pid"):
        try:
            os.kill(int(file.read_text()), signal.SIGKILL)
        except (OSError, ValueError):
            pass
    home.with_suffix(".log").write_text("".join(sorted(f"{line.rstrip()} [{log.parent.name}]\n" for log in home.glob("*/node.log") for line in log.open() if " audit " not in line)))
    time.sleep(.5)
    shutil.rmtree(home, ignore_errors=True)
