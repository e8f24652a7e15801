#!/usr/bin/env python3
"""Prints every node's memory, files and processor time as CSV, each 10 s, until the cluster's folder is gone.

usage: sample.py CLUSTER_FOLDER
"""
import json
import pathlib
import sys
import time
import urllib.request

NAMES = """jvm_gc_live_data_size_bytes almanac_anonymous_bytes almanac_resident_bytes almanac_serve_held_bytes almanac_mapped_bytes
almanac_folder_bytes almanac_folder_files almanac_cpu_seconds_total almanac_resp_keys_total almanac_resp_read_seconds_count
almanac_serve_dormant_copies almanac_serve_row_cache_bytes almanac_store_objects jvm_threads_live_threads""".split()

folder = pathlib.Path(sys.argv[1])
nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
headers = {"Authorization": "Bearer " + (folder / "admin.token").read_text().strip()}
print("second", "node", *NAMES, sep=",")
while folder.exists():
    for node in nodes:
        try:
            text = urllib.request.urlopen(urllib.request.Request(node["url"] + "/metrics", headers=headers), timeout=3).read().decode()
        except OSError:
            continue
        sums = dict.fromkeys(NAMES, 0.0)
        for line in text.splitlines():
            name = line.split("{")[0].split(" ")[0]
            if name in sums:
                sums[name] += float(line.rsplit(" ", 1)[1])
        print(round(time.time(), 1), node["id"], *sums.values(), sep=",", flush=True)
    time.sleep(10 - time.time() % 10)
