# An export named `.zstd` or `.gzip` was plain CSV

Names: suspected (export -o x.zstd)
State: fixed

A tester, which is a model, saw it. A model fixed it. The command knew only `.zst` and `.gz`, and now takes the long spellings too.
A program that wanted plain CSV under such a name must redirect the output. The test is `WarehouseFilesTest.longSpellingsOfASuffixCompressToo`.
