# `almanac enrich` misread a byte order mark and keys that aren't UTF-8

Names: none
State: fixed

## Who found it

A model that had not written the command, with `experiments/try-local/lines.py`. No release had it.

## How it showed

1. Bytes that aren't UTF-8 were read as U+FFFD. So the key `café` in Latin-1 found the row whose key ends in that character, as would any other damaged last letter. That is a wrong row.
2. A line that began with a byte order mark was no JSON, so the first event of such a file passed without its rows.
3. Nothing said so. A whole file in UTF-16, or of events with `NaN`, passed unchanged with the exit code 0 and no message.

## Fix

Such bytes are read as half of a surrogate pair, which is a miss. The mark is skipped, and stays in the output. Lines that are neither events nor blank are counted on standard error.

## Test

`almanac.cli.api.EnrichmentTest.commandReadsPastAByteOrderMarkMissesDamagedKeysAndCountsWhatIsNoEvent`, which was seen to fail.
