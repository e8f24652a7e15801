#!/usr/bin/env python3
"""Shows a replace that record.py has sampled in steps of about 0.4 s, in the form of table.py.

usage: steps.py FOLDER [--threads]
"""
import contextlib, io, os, runpy

with contextlib.redirect_stdout(io.StringIO()):
    table = runpy.run_path(os.path.join(os.path.dirname(__file__), "table.py"))
for moment, line in table["lines"]:
    if found := table["REPLACE"].search(line):
        start = moment - float(found[3])
        moments = [sample[0] for sample in table["samples"] if start - 0.2 < sample[0] < moment + 1][::2]
        for begin, end in zip(moments, moments[1:]):
            table["show"](f"from {begin - start:.1f} s, for", begin, end)
