#!/usr/bin/env python3
"""A link's rate. Usage: link.py PORT START_EPOCH_SECONDS SECONDS [HOST...]

Counts what arrives on the port for so long, and meanwhile sends to each host on three connections. Run in a ring,
it gives the rate with both directions busy.
"""
import socket, sys, threading, time

port, start, seconds = map(int, sys.argv[1:4])
server, counts = socket.create_server(("", port)), []


def receive():
    connection, buffer = server.accept()[0], bytearray(1 << 20)
    while size := connection.recv_into(buffer):
        counts.append(size)


def send(host):
    connection, piece = socket.create_connection((host, port)), bytes(1 << 20)
    try:
        while True:
            connection.sendall(piece)
    except OSError:
        pass


time.sleep(max(0, start - time.time()))
for work, *arguments in [[receive]] * 3 + [[send, host] for host in sys.argv[4:]] * 3:
    threading.Thread(target=work, args=arguments, daemon=True).start()
time.sleep(1)
counts.clear()
time.sleep(seconds)
print(f"{sum(counts) / seconds / 1e6:.0f} MB/s")
time.sleep(0.5)
