# A large table's rows stayed under their old column names

Names: page-rows-before-description
State: fixed

## Who found it

The model that fixed its kin, by reading the code. A browser test on a real node then showed it.

## How it showed

An upload renamed the key, and the user looked for a row before the page's next refresh. The row had an empty key until the table changed again.

## Cause

A lookup names no columns, so the page takes them from the description. The rows had the newest version, so the refresh saw no reason to draw them again.

## Fix

A refresh also loads the rows again if the key or the columns on screen differ from the description's.

## Cost

None.

## Test

In `typing.js`, "shows a large table's rows under a renamed key", which failed before.
