#!/usr/bin/env python3
"""Sends edits at fixed rates to a local cluster's node, on as many connections as that takes, and never gives one up or sends it again.

Usage: flood.py FOLDER NODE RATE:SECONDS... It prints each second's answers by status, with their median and longest wait.
"""
import collections
import json
import os
import resource
import select
import socket
import sys
import time
import urllib.request
from pathlib import Path

MOST_CONNECTIONS = 15_000
TENANTS = int(os.environ.get("TENANTS", 20))
home = Path(sys.argv[1])
url = next(node["url"] for node in json.loads((home / "cluster.json").read_text())["nodes"] if node["id"] == sys.argv[2])
token = (home / "admin.token").read_text().strip()
for tenant in range(TENANTS):
    for path, body in (("", None), ("/tables/t", b'{"key": "k", "columns": ["k", "v"]}')):
        urllib.request.urlopen(urllib.request.Request(f"{url}/v1/tenants/s{tenant}{path}", body, {"Authorization": "Bearer " + token}, method="PUT"))
resource.setrlimit(resource.RLIMIT_NOFILE, (MOST_CONNECTIONS + 100, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
due, at = collections.deque(), 0
for rate, seconds in (map(int, step.split(":")) for step in sys.argv[3:]):
    due.extend(at + edit / rate for edit in range(rate * seconds))
    at += seconds
poll, links, idle, sent, waits = select.epoll(), {}, [], {}, collections.defaultdict(lambda: collections.defaultdict(list))
start = time.monotonic()
while (now := time.monotonic() - start) < at:
    for _ in range(200):
        if not due or due[0] > now or not (idle or len(links) < MOST_CONNECTIONS):
            break
        if idle:
            link = idle.pop()
        else:
            link = socket.socket()
            link.setblocking(False)
            link.connect_ex(("127.0.0.1", int(url.rsplit(":", 1)[1])))
            links[link.fileno()] = link
        poll.register(link, select.EPOLLOUT)
        sent[link] = due.popleft()
    for number, event in poll.poll(0.001):
        link = links[number]
        try:
            if event == select.EPOLLOUT:
                edit = hash(sent[link]) % 99991
                link.send(f'PUT /v1/tenants/s{edit % TENANTS}/tables/t/rows/{edit} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nContent-Length: 9\r\n\r\n{{"v":"1"}}'.encode())
                poll.modify(link, select.EPOLLIN)
                continue
            reply = link.recv(4096)
        except OSError:
            reply = b""
        poll.unregister(link)
        waits[int(now)][reply[9:12].decode() or "closed"].append(time.monotonic() - start - sent.pop(link))
        if reply and b"connection: close" not in reply.lower():
            idle.append(link)
        else:
            links.pop(number).close()
for second, statuses in sorted(waits.items()):
    print(second, *(f"| {status}: {len(each)} in {sorted(each)[len(each) // 2]:.2f}, {max(each):.2f}" for status, each in sorted(statuses.items())))
