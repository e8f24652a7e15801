# A new row's fields stood under other columns' headings

Names: a lead of conn4
State: fixed

## Who found it

An independent tester, which is a model, by reading. A model showed it and fixed it.

## How it showed

The table was dropped and made again, with its columns in another order, while a new row was being typed. The headings moved and the fields didn't, so a value typed under one heading was saved in another column.

## Cause

The row's fields are made once, from the columns of that moment.

## Fix

Each field shows its column's name once the headings differ. Moving the fields was rejected: it would send keys that are already being typed to other columns.

## Cost

None. A row with a field for a column that is gone is refused, as before.

## Test

"labels a new row's fields" in `typing.js`, which failed before the fix.
