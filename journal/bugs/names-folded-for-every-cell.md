# One small edit held up every tenant's writes

Names: rights-1
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

A table had 498 columns named with 500 Greek capital sigmas. A put that spelled another column in other case held the committer for 6 s, and ten held it for a minute.

## Cause

Each name that wasn't spelled exactly lowered all the table's names anew. And Java's `toLowerCase` searches the whole word for each capital sigma.

## Fix

A schema's `Names` fold once, and are then a map. The loops over headers, rules and cells seek in such a list too. A final sigma is found in one pass, so the same names are equal as before.

## Cost

A table's folded names stay in memory once one of them was sought in another spelling.

## Test

`NamesTest` holds the fold equal to Java's, and that a schema keeps its names. Only the script shows the time, since no test is timed.
