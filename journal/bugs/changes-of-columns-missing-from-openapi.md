# openapi.json didn't list the change `columns`

State: fixed

A model found and fixed this before release 0.4.0.

**What happened.** `GET T/changes` shows a change of columns as `"op": "columns"`, but openapi.json and the reference didn't list that value. A generated client that checks
enumerations would refuse the page, and so never get past that version. Release 0.3.0 has the same list and the same code.

**Cause.** The `op` is the commit's kind, and the new kind was added only to the lists of `GET T/history`.

**Fix.** The list has it.

**Test.** `OpenApiTest.changesListEveryKindOfCommitThatShowsAsOneChange`, which failed before the fix.
