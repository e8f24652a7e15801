#!/usr/bin/env python3
"""Adds up each kind of thread's seconds on a core and in the run queue, over a replace that record.py has sampled.

usage: kinds.py FOLDER

Unlike table.py, it counts the threads that end meanwhile, as most of the compilers' do.
"""
import collections, contextlib, io, os, runpy, sys

sys.argv.append("--threads")
with contextlib.redirect_stdout(io.StringIO()):
    table = runpy.run_path(os.path.join(os.path.dirname(__file__), "table.py"))
for moment, line in table["lines"]:
    if found := table["REPLACE"].search(line):
        first, *later = (table["threads_of"](sample) for sample in table["samples"] if -0.1 < sample[0] - moment + float(found[3]) < float(found[3]) + 0.1)
        ran, waited = collections.Counter(), collections.Counter()
        for task, (kind, running, _, waiting) in {task: now for sample in later for task, now in sample.items()}.items():
            _, was_running, _, was_waiting = first.get(task, (kind, 0, 0, 0))
            ran[kind] += running - was_running
            waited[kind] += waiting - was_waiting
        print("; ".join(f"{kind} {ran[kind]:.1f}/{waited[kind]:.1f}" for kind in sorted(ran) if ran[kind] > 0.3))
