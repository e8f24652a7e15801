# Checking every read

**Problem.** A copy verified a file when it mapped it, and then trusted the mapping. Overwriting values under a running copy
gave 23 and 26 wrong answers before a poll of file times noticed, and damage that left the time alone was served until a
scrubber came round. Ranged gets trusted the store.

**Chosen.** A 32-bit check beside each index offset and each filter word, as [the format](../docs/format.md#checks) describes.
