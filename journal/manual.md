# A short manual, and a generated reference

A model did this work.

**The problem.** The docs of 0.2.0 had 23 pages and 53,000 words, sorted by component, and the changelog 9,000 more. Many sentences recorded one bug's fix or one constant. "Base", "merge",
"fold", "copy" and "token" each had two meanings. Options, settings, metrics and errors were listed by hand beside the code's own lists.

**Chosen.** Pages are sorted by the reader's job, and written anew. Byte layouts and thresholds moved, nearly unchanged, to a README in each module, and past runs to this journal.
So about a third of the old text was moved and not removed, and those READMEs are as dense as before.

| Where the generator lives | Verdict |
|---|---|
| A hidden command of `almanac` | Rejected, since every release would carry it |
| A test that writes when a property is set | Rejected, since Maven would first compile every module's tests |
| Test sources that `bin/reference` launches against the current build | Chosen. It took 3 s with a build at hand and 22 s without, on four cores |
| picocli's man pages, and OpenAPI Generator's Markdown | Not tried. Both write a file for each command or model |

Each item is one unpadded line, so that two people's changes to the reference merge. A first try listed options in the order of reflection, which the JVM doesn't fix for methods. They are now sorted.

**Not solved.** A setting's default is described in `KnownSettings` and applied where it is read, so the two can drift. The code still says `Base` for a table's last file, and "merge" for compaction.
