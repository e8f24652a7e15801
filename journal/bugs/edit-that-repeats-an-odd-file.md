# An edit that only repeats an odd file ends if that file is sent again

Names: core1-1-first-save
State: open

## Who found it

A model, while it fixed [the like case of a second save](odd-file-and-a-second-save.md). It was shown in the simulation, and not on a cluster.

## How it showed

The usual file has 12.00, and an odd one 9.99. Nobody holds that cell until the row is put as it shows, with 9.99. The odd file is sent again, and then the usual one: the cell is 12.00, and nothing is counted.

## Cause

The table knows only its last file. To it, these steps are those of an edit that repeats a usual file, whose source then moves on.

## Fix

None. Never settling such a place on a new value was tried. It fails the worked history "a put ends a deletion that would never settle", which has the same last four steps and must end with the file's value.
Telling the two apart needs the values that earlier files had at places that nobody held, which no table keeps.

## Cost

None.

## Test

`EarlierEditsTest.oddFileCostsNoEditThatFirstRepeatsItBetweenItsSendings`, which is expected to fail.
