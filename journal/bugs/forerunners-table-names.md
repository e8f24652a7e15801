# A tenant that was made again gets 410 or 200 for its forerunner's tables

Names: forerunner-names
State: not real

## Who found it

An independent tester, which is a model, saw it once. A model looked into it.

## What was seen

On a cluster, 30 requests went to a name that the deleted tenant had used and to one that it hadn't. Old versions of the first get 410 where the second has 404 or 400, and its `changes` after the last version and its purge get 200.

## Why it is no bug

The replies tell that the name was used, and its last version. So does the next upload, whose version carries on as promised. No reply held a row, a column, a setting, an upload, a token or a time of the old tenant.
The 410 is also what tells a reader that follows the old table's changes to start over.
