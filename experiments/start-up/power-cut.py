#!/usr/bin/env python3
"""Does to a killed cluster's folder what a power cut would: the notes in /dev/shm and the page cache are gone.

Usage: power-cut.py CLUSTER_FOLDER cold|lost
With `lost`, the serving nodes' copies had not reached the disk either, as in the half minute after a replace.
"""
import os
import shutil
import sys
from pathlib import Path

home, what = Path(sys.argv[1]).resolve(), sys.argv[2]
for link in Path(f"/dev/shm/almanac-{os.getuid()}").glob("*/folder"):
    if Path(os.readlink(link)).is_relative_to(home):
        shutil.rmtree(link.parent)
for path in filter(Path.is_file, home.rglob("*")):
    if what == "lost" and path.parent.name == "copies":
        os.truncate(path, 0)
    with path.open("rb") as file:
        os.fdatasync(file)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
