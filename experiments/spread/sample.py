#!/usr/bin/env python3
"""Logs what this machine does, five times a second, and answers echoes: sample.py FOLDER SELF PORT [HOST_TO_ECHO...]

`machine` has a JSON line for each sample, with counters since the start. `threads` are the running and the queued
nanoseconds of the process in FOLDER/pid, by the threads' names. `echo` has the time, the host, the round trip
and the other clock's lead, for 20 echoes a second to each host.
"""
import collections, json, os, re, selectors, socket, struct, sys, time

folder, me, port, hosts = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4:]


def echoes():
    link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    link.bind((me, port))
    ready, due, turn = selectors.DefaultSelector(), time.time(), 0
    ready.register(link, selectors.EVENT_READ)
    addresses = [(socket.gethostbyname(host), port) for host in hosts]
    with open(f"{folder}/echo", "a", buffering=4096) as log:
        while os.getppid() == parent:
            if ready.select(max(0, due - time.time()) if hosts else 1):
                data, sender = link.recvfrom(64)
                now = time.time()
                if len(data) == 12:
                    link.sendto(data + struct.pack("<d", now), sender)
                else:
                    sent, host, theirs = struct.unpack("<did", data)
                    log.write(f"{sent:.2f} {hosts[host]} {(now - sent) * 1e3:.1f} {(theirs - (now + sent) / 2) * 1e3:.1f}\n")
            elif hosts:
                turn = (turn + 1) % len(hosts)
                link.sendto(struct.pack("<di", time.time(), turn), addresses[turn])
                due = max(due, time.time() - 0.05) + 0.05 / len(hosts)


def read(path):
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ""


names, last, totals = {}, {}, collections.defaultdict(lambda: [0, 0])


def pid():
    return read(f"{folder}/pid").strip() or 0


def threads():
    tasks = f"/proc/{pid()}/task"
    for task in os.listdir(tasks) if os.path.isdir(tasks) else []:
        now = [int(n) for n in read(f"{tasks}/{task}/schedstat").split()[:2]]
        if now and now != last.get(task):
            if names.get(task, "java") == "java":
                names[task] = re.sub(r"[-# ]*\d+", "", read(f"{tasks}/{task}/comm").strip())
            for index in (0, 1):
                totals[names[task]][index] += now[index] - last.get(task, [0, 0])[index]
            last[task] = now
    return {name: [nanos // 10**6 for nanos in both] for name, both in totals.items() if both[0] > 2e7}


parent = os.getpid()
if os.fork() == 0:
    echoes()
    sys.exit()
with open(f"{folder}/machine", "a", buffering=1) as log:
    while True:
        links = [line.replace(":", " ").split() for line in read("/proc/net/dev").splitlines()[2:] if not re.match(r"\s*(lo|ifb)", line)]
        disks = [line.split() for line in read("/proc/diskstats").splitlines()]
        rows = [line.split()[1:] for line in (read("/proc/net/snmp") + read("/proc/net/netstat")).splitlines() if line.startswith("Tcp")]
        tcp = {key: int(count) for keys, counts in zip(rows[::2], rows[1::2]) for key, count in zip(keys, counts)}
        print(json.dumps({
            "at": round(time.time(), 2),
            "cpu": [int(n) for n in read("/proc/stat").split("\n")[0].split()[1:9]],
            "in": max(int(link[1]) for link in links) >> 10, "out": max(int(link[9]) for link in links) >> 10,
            "written": max(int(disk[9]) for disk in disks) >> 1, "disk_ms": max(int(disk[12]) for disk in disks),
            "charged": int((re.findall(r"\nwrite_bytes: (\d+)", read(f"/proc/{pid()}/io")) or [0])[0]) >> 10,
            **{name: tcp[key] for name, key in (("resent", "RetransSegs"), ("timeouts", "TCPTimeouts"), ("probes", "TCPLossProbes"))},
            "threads": threads()}, separators=(",", ":")), file=log)
        time.sleep(0.2)
