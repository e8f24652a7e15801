#!/usr/bin/env python3
"""How long a machine stalls while 4.5 GB of files are written, overwritten and deleted.

Usage: freeing.py echo PORT                                   on an idle machine
       freeing.py EMPTY_FOLDER MB_PER_SECOND HOST PORT        on the machine to measure
A second process sends a datagram to the echo every 4 ms. Each line gives the round trips, timed from when they were due.
"""
import mmap, os, socket, struct, sys, time

udp = socket.socket(type=socket.SOCK_DGRAM)
if sys.argv[1] == "echo":
    udp.bind(("", int(sys.argv[2])))
    while True:
        udp.sendto(*udp.recvfrom(8))
udp.connect((sys.argv[3], int(sys.argv[4])))
udp.settimeout(1)
folder, pace = sys.argv[1], float(sys.argv[2])
FILES, SIZE = 256, 17 << 20
late = mmap.mmap(-1, 8 << 20)
ticker = os.fork()
if ticker == 0:
    due, count = time.monotonic(), 0
    while count < (1 << 20) - 1:
        due += 0.004
        time.sleep(max(0, due - time.monotonic()))
        udp.send(b"?")
        try:
            udp.recv(8)
        except TimeoutError:
            pass
        count += 1
        struct.pack_into("d", late, 8 * count, time.monotonic() - due)
        struct.pack_into("q", late, 0, count)


def phase(name, work, rest=0):
    first, start, cpu = struct.unpack_from("q", late)[0], time.monotonic(), time.process_time()
    work()
    took, cpu = time.monotonic() - start, time.process_time() - cpu
    time.sleep(rest)
    ms = [1000 * struct.unpack_from("d", late, 8 * i)[0] for i in range(first + 1, struct.unpack_from("q", late)[0])]
    windows = [sorted(ms[i : i + 2500]) for i in range(0, len(ms) - 500, 2500)]
    p99 = " ".join(f"{w[len(w) * 99 // 100]:.1f}" for w in windows)
    print(f"{name}: {took:.0f} s, {cpu:.1f} s of CPU; longest {max(ms):.0f} ms; p99 of each 10 s: {p99}", flush=True)


def each(step, files, mb_per_second):
    start = time.monotonic()
    for done, number in enumerate(files, 1):
        step(f"{folder}/{number}")
        time.sleep(max(0, start + done * SIZE / 1e6 / mb_per_second - time.monotonic()))


def write(path, piece=os.urandom(1 << 18)):
    file = os.open(path, os.O_WRONLY | os.O_CREAT)
    for _ in range(SIZE // len(piece)):
        os.write(file, piece)
    os.close(file)


try:
    phase("idle", lambda: None, 10)
    phase("new files", lambda: each(write, range(FILES), 250), 10)
    phase("overwriting", lambda: each(write, range(FILES), 250), 10)
    os.sync()
    paced = min(FILES, int(pace * 40e6 / SIZE))
    phase(f"deleting {paced} at {pace:.0f} MB/s", lambda: each(os.unlink, range(paced), pace), 10 if paced < FILES else 30)
    phase("deleting the rest at once", lambda: each(os.unlink, range(paced, FILES), 1e9), 30)
finally:
    os.kill(ticker, 9)
