# In joined files a header became a row, or a byte-order mark part of a key

Names: files-8, leads-6
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

Shards with the header `0,1` were committed with the second header as a row, even with `report_lines=skip`. Joined files without headers kept the second file's mark in its first key. A second `#TYPE` line became a row.

## Cause

The search for a repeated header was off whenever an export would quote all the names, since such an export can't set a row apart by quotes. A mark was looked for only before a header.

## Fix

Such a repeat is now refused as in doubt, and `report_lines` settles it. Skipping it unasked would lose the real row `0,1`. An export ends that one row with CRLF, which sets it apart. A mark at the start of a row is refused too: dropping it would change a key, and would hide a quote or a comment behind it from the code that cuts chunks. `#TYPE` lines count among a report's lines.

## Cost

Files with a mark at the start of a later row need `report_lines=keep`.

## Test

`CsvLayoutsTest`: four cases of `whatIsInDoubtIsRefusedWithTheOptionThatSettlesIt`, `markAtTheStartOfALaterRowIsNeverStoredUnasked` and `joinedPowerShellFilesLoseTheirTypeLines`, which failed before the fix. The oracle of `CsvFuzzTest` now expects the refusal of a mark.
