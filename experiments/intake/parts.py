#!/usr/bin/env python3
"""Patches the checkout so that the client notes each part's steps in the file that PARTS_LOG names. With that file, prints each upload's steps.

Times are milliseconds: since the sender began, and then a part's means.
"""
import collections, glob, statistics, sys

if sys.argv[1:]:
    for upload in open(sys.argv[1]).read().split("began ")[1:]:
        [began], *lines = [line.split() for line in upload.splitlines()]
        parts = [[int(millis) - int(began) for millis in line[1:]] for line in lines if line[0] == "part"]
        steps = [f"{line[0]} {int(line[1]) - int(began)}" for line in lines if line[0] != "part"]
        if parts:
            means = [f"{step} {statistics.mean(part[at + 1] - part[at] for part in parts):.0f}" for at, step in enumerate(["turn", "sum", "send", "save"])]
            seconds = collections.Counter(part[4] // 1000 for part in parts)
            print(f"first byte {min(part[2] for part in parts)}, saved {max(part[4] for part in parts)},", *steps, "|", *means,
                  "| parts a second", *[seconds[second] for second in range(max(seconds) + 1)])
    sys.exit()


def patch(name, *triples):
    [path] = glob.glob(f"cli*/src/main/**/{name}.java", recursive=True)
    source = open(path).read()
    for old, before, after in triples:
        assert old in source, old
        source = source.replace(old, before + old + after, 1)
    open(path, "w").write(source)


def note(step, millis="System.currentTimeMillis()"):
    return f'almanac.client.Upload.note("{step} " + {millis});'


now, BEANS = "System.currentTimeMillis()", "java.lang.management.ManagementFactory"
CPU = BEANS + ".getThreadMXBean().getCurrentThreadCpuTime() / 1000000"
patch("Upload",
      ("public String id()", """public static synchronized void note(String line) {
           try (var log = new java.io.FileWriter(System.getenv("PARTS_LOG"), true)) { log.append(line).append('\\n'); } catch (java.io.IOException e) {} }""", ""),
      ("long length = part.length();", "", f"long[] at = {{{now}, 0, 0, 0}};"),
      ("Runnable endTurn", f"at[1] = {now};", ""),
      ("if (position == length) {", f"at[3] = {now}; if (at[2] == 0) at[2] = at[3];", ""),
      ("} finally {", "", f'note(new StringBuilder("part ").append(java.util.Arrays.toString(at).replaceAll("[^0-9 ]", "")).append(" ").append({now}).toString());'),
      ("return status.result().get();", note("ended"), ""))
patch("PartSender", ("int parts = 0;", "", f"long cpu = -{CPU}, waited = 0;"), ("slots.acquire();", f"waited -= {now};", f"waited += {now};"),
      ("if (!failures.isEmpty())", " ".join(note(step, f"({BEANS}.getRuntimeMXBean().getStartTime() + {millis})") for step, millis in [
          ("cutting", f"cpu + {CPU}"), ("held", "waited"), ("collecting", BEANS + ".getGarbageCollectorMXBeans().stream().mapToLong(bean -> bean.getCollectionTime()).sum()")]), ""))
patch("Packing", ("packs = !packs;", "", note("trial")))
patch("Table", ("UploadOptions begun = file.isSlowToRead() ? beginReplace", note("began"), ""))
patch("UploadCommand", ("long roomMegabytes =", note("began", BEANS + ".getRuntimeMXBean().getStartTime()") + note("connected"), ""))
