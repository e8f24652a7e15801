# The compressors of exports were charged to nobody

Names: export-compressors-uncharged
State: fixed

## Who found it

An independent tester, which is a model, by reading. Another model showed and fixed it.

## How it showed

One tenant opened thousands of gzip exports of a tiny table over HTTP/2, and read none. The builder, whose budget was 128 MiB, took 330 MiB more outside its heap. With zstd it took 361 MiB. It lived, but a limit on its memory would have ended it.

## Cause

An export was charged for its rows alone.

## Fix

A compressed export is also charged 1.4 MB. The same gzip exports now take 37 MiB.

## Cost

A small compressed export now counts as heavy work, so it can get 429 while its tenant has its whole share of the builder.

## Test

`BacklogTest.compressedExportThatIsNotReadIsChargedForItsCompressor`, which fails without the fix.
