#!/usr/bin/env python3
"""Patches the checkout so that a builder logs when each step after a large upload's last chunk ends. With a builder's log, prints those steps."""
import glob, re, sys

if sys.argv[1:]:
    first = None
    for line in open(sys.argv[1]):
        if line.startswith("LAP "):
            _, millis, step = line.strip().split(" ", 2)
            first = int(millis) if step == "parsed" else first
            print("\n" if step == "parsed" else f"{step} {int(millis) - first} " if first else "", end="")
        elif met := re.search(r"met (\d+) keys in (\d+) ms, (\d+)", line):
            print(f"({int(met[1]) // 1000}k/{int(met[3]) // 1000}k {met[2]}) ", end="")
    print()
    sys.exit()


def lap(step, condition="true"):
    return f'if ({condition}) System.err.println("LAP " + System.currentTimeMillis() + " {step}");'


def patch(name, *changes):
    [path] = glob.glob(f"engine/src/main/**/{name}.java", recursive=True)
    source = open(path).read()
    for old, before, after in changes:
        source = source.replace(old, before + old + after, 1)
    open(path, "w").write(source)


large = "upload.plan() instanceof UploadPlan.Replace && work.replacement().file().rows() > 2e6"
patch("Receiver", ("compared.finish();", lap("parsed", "rows > 2e6"), lap("compared", "rows > 2e6")))
patch("Difference", ("Run inserts;", lap("begun"), ""), ("inserts = runOf(", lap("sorted"), ""), ("long shared = shared();", lap("changed"), ""))
patch("UploadWorkflow", ("Prepared work = staged(built.replacement(), built.builtOn());", lap("built", large.replace("work.replacement()", "built.replacement()")), lap("staged", large)),
      ("Prepared work = withMerges(built, sent, atBase);", "", lap("merges", large)),
      ("return new Prepared(table, file, arrivals.headStart.before(", lap("checked", large), ""),
      ("Prepared work = soFar;", "", lap("rebased", large)),
      ("long startMillis = node.nowMillis();", lap("fetched", large), ""),
      ("Outcome outcome = send(work, pins, known);", lap("caught", large), lap("done", large)))
