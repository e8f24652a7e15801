#!/usr/bin/env python3
"""Gives a local cluster many tables, ten to a tenant. Each has one row, unless counts are given for a tenant's first tables.

usage: tables.py CLUSTER_FOLDER TABLES [ROWS…]
"""
import asyncio
import json
import pathlib
import sys
import time

CONNECTIONS = 100

folder, tables = pathlib.Path(sys.argv[1]), int(sys.argv[2])
node = next(node for node in json.loads((folder / "cluster.json").read_text())["nodes"] if "build" in node["roles"])
host, port = node["url"].removeprefix("http://").split(":")
token = (folder / "admin.token").read_text().strip()
more_rows = ["".join(f"{row * 7654321 % 10**12:012},value of {row}\n" for row in range(int(rows))) for rows in sys.argv[3:]] + [""] * 10
start = time.time()


async def make(tenants):
    link = None

    async def call(method, path, body):
        nonlocal link
        while True:
            link = link or await asyncio.open_connection(host, port)
            reader, writer = link
            writer.write(f"{method} {path} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
            reply = await reader.readexactly(int(head.split("content-length:")[1].split()[0]))
            if head.split()[1] == "200":
                return
            assert head.split()[1] in ("429", "503"), reply
            writer.close()
            link = None
            await asyncio.sleep(1)

    for tenant in tenants:
        await call("PUT", f"/v1/tenants/t{tenant:05}", "")
        for table in range(10):
            await call("POST", f"/v1/tenants/t{tenant:05}/tables/x{table}/replace", f"k,v\na,{tenant}-{table}\n" + more_rows[table])
        if tenant % 1000 == 0:
            print(10 * tenant, "tables in", round(time.time() - start), "s", flush=True)


async def main():
    tenants = iter(range(tables // 10))
    await asyncio.gather(*(make(tenants) for _ in range(CONNECTIONS)))


asyncio.run(main())
