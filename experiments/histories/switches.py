#!/usr/bin/env python3
"""Patches a checkout of 6a41e30b so that trace.py's WITHOUT can turn these off for single replaces: bulk, yielding, ahead."""
import glob


def patch(name, old, new):
    [path] = glob.glob(f"engine/src/main/**/{name}.java", recursive=True)
    source = open(path).read()
    open(path, "w").write(source.replace(old, new, 1))


def off(switch):
    return f'new java.io.File(System.getProperty("switches"), "without-{switch}").exists()'


patch("RowSetHost", "keys.count() < MANY_KEYS", f"keys.count() < MANY_KEYS || {off('bulk')}")
patch("RebaseHost", "return node.scheduler().yielding(", f"return {off('yielding')} ? work.on(round, batches, partition) : node.scheduler().yielding(")
patch("HeadStart", "if (areMany) {", f"if (areMany && !{off('ahead')}) {{")
