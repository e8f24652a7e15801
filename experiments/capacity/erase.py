#!/usr/bin/env python3
"""Checks on a serving node's files that purges and deletions of tenants erase dormant copies, small and large.

usage: erase.py ALMANAC NEW_FOLDER PORT
"""
import concurrent.futures
import http.client
import json
import os
import pathlib
import secrets
import shutil
import signal
import subprocess
import sys
import time

almanac, folder, port = sys.argv[1], pathlib.Path(sys.argv[2]), int(sys.argv[3])
environment = dict(os.environ, ALMANAC_JAVA_OPTIONS="-Xmx256m", ALMANAC_BUILD_JAVA_OPTIONS="-Xmx600m", ALMANAC_DIR=str(folder))
cli = lambda *words: subprocess.run([almanac, *words], env=environment, check=True, capture_output=True)


def call(method, path, body=None):
    node = next(node for node in json.loads((folder / "cluster.json").read_text())["nodes"] if "build" in node["roles"])
    link = http.client.HTTPConnection(node["url"].removeprefix("http://"))
    link.request(method, "/v1/tenants/" + path, body, {"Authorization": "Bearer " + (folder / "admin.token").read_text().strip()})
    reply = link.getresponse()
    assert reply.status == 200, reply.read()


def serving():
    return int(subprocess.check_output(["pgrep", "-f", f"{folder}/cluster.json serve-1"]))


def present(files):
    content = b"".join(file.read_bytes() for file in files if file.is_file())
    return {tenant for tenant, secret in cases.items() if secret.encode() in content}


def until(what, test):
    start = time.time()
    while not test():
        assert time.time() - start < 600, what
        time.sleep(1)
    print(what, "after", round(time.time() - start), "s", flush=True)


def erase(when):
    for tenant in cases:
        if tenant.startswith(when + "-purge"):
            call("DELETE", tenant + "/tables/t/rows/alice")
            call("POST", tenant + "/tables/t/purge")
        elif tenant.startswith(when):
            call("DELETE", tenant)


def await_erased(when):
    left.difference_update(tenant for tenant in cases if tenant.startswith(when))
    until(f"{when}: only the others' rows are in the node's folder", lambda: present((folder / "serve-1").rglob("*")) == left)


cases = {f"{when}-{how}-{rows}": secrets.token_hex(16) for when in ("running", "down", "inherited") for how in ("purge", "delete") for rows in (1, 3000)}
left = set(cases)
folder.mkdir()
cli("up", "--port", str(port), *(f"--{role}=1" for role in ("pointers", "stores", "committers", "builders", "serving")))
try:
    for tenant, secret in cases.items():
        call("PUT", tenant)
        call("POST", tenant + "/tables/t/replace", f"k,v\nalice,{secret}\n" + "".join(f"key{row},{row}\n" for row in range(int(tenant.split("-")[2]))))
    # The thousand that were used last stay awake.
    time.sleep(3)
    call("PUT", "others")
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda table: call("POST", f"others/tables/t{table}/replace", "k,v\na,1\n"), range(1100)))
    until("all are dormant", lambda: present(folder.glob("serve-1/copies/shelf*")) == left)
    erase("running")
    await_erased("running")
    os.kill(serving(), signal.SIGKILL)
    erase("down")
    cli("up")
    await_erased("down")
    erase("inherited")
    await_erased("inherited")
finally:
    cli("down")
    shutil.rmtree(folder)
