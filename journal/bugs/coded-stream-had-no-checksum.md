# A stream that was damaged on its way was committed

Names: read-b-1
State: fixed. No release had it

## Who found it

A model that read the speed-ups for races.

## How it showed

With one bit flipped on the way, 6 of 10 uploads of a stream by the Java client were confirmed with a wrong cell.

## Cause

[A quicker way to pack](../quick-packing.md) wrote frames without zstd's checksum, and relied on the file's digest. A stream has none.

## Fix

Streams first got the library's frames again (04e2975d), and 0 of 10 were then wrong. The whole speed-up has since been taken back, and its test with it.
