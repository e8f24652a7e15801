# Files in doubt: judge the top, rewrite the rest

## The problem

Fifteen kinds of ordinary file (`cli/src/test/resources/inputs`) were misread or refused with the wrong cure. Two demands pull
against mending them. A well-formed RFC 4180 file must come back byte for byte, and most of the fifteen *are* well-formed.
And the checks may cost a large upload nothing.

## Skip, refuse or keep

A line is skipped unasked only if it can hardly be a row: the header's exact bytes again among several columns, dashes exactly as wide
as the names, a count of rows that has too few cells. Whatever else is suspect is refused, and never changed. Each suspicion rests on a pattern over
several cells, so one padded key or one `#` row is still stored as written.

| Considered | Why not |
|---|---|
| Trim when the header is padded too | 0.1.0 stored such values with their spaces. A nightly job would change its table without a word |
| Skip `#` lines above a header | Threat feeds put the header in the last comment, and the first row would be lost. Later `#` lines may be rows |
| Let `skip_lines=0` also mean "dashes are a row" | Someone who skips a title would then store the underline. Hence the extra option `report_lines` |
| Judge padding in every row | It costs every row, and refuses well-formed files for one odd key |

Exports must upload back, so they quote whatever could trip a check. A fuzz test of exports made from suspicious cells found four holes in that,
one at a time, such as a row that equals a quoted header. The first version quoted every name that starts with `<`, which changed
the bytes of harmless exports. A browser test caught it.

## One syntax for the fast path

`comment`, `escape`, `quote=none` and `trim` each change where a record ends. `RecordCutter` finds that by reading quotes backward, which
fails if a comment may hold a quote. Teaching it and the scanner four more modes was the alternative, and wasn't built. Instead `Rewriter` turns such text
into RFC 4180, line for line, before the cutter. Plain files bypass it, and the CLI's parts come out as plain CSV.

A wrong guess: the rewriter first put quotes around any cell that held one. That hid `a, "b"` from the check for padding whenever another option was
given, and the value was stored with its quotes.

## Cost

Thread CPU time for each row, to cut, check and encode 2M rows; the best of 25 rounds in each JVM, old and new alternately. The machine was shared
and loaded, so differences of a nanosecond mean little. The whole sort takes about 190 ns a row (csv-parser.md).

| ns a row, five JVMs each | 0.1.0 | Checks inside the row loop | Checks behind one test (kept) |
|---|---|---|---|
| Three columns, best and median | 31.3, 31.9 | 32.0, 33.3 | |
| The same, a noisier series | 32.0, 32.9 | | 33.2, 35.0 |
| One column | 10.4, 10.5 | 12.9, 13.5 | |
| The same, a noisier series | 10.8, 11.3 | | 11.3, 12.4 |
| Three columns with `trim=true`, one JVM | | 112 | 114 |

Each row pays one masked comparison with the header's first eight bytes. The rewriter is a simple byte loop on one core for each part. It
was left so, since parts run in parallel and such files are the exception.

## What it gives up

- The header is known only after 32 rows or the file's end, so a sender that stalls before that gets no early refusal.
- A list of plain words without a header still loses its first row. Nothing in the file shows it; the reply's `columns` do.
- Padding that begins after row 32 is stored.
