# `almanac sync` doesn't load a URL that changes more often than every 2 s

Names: sync-never-loads-a-busy-file
State: open

## Who found it

A model, by reading. Another model worked on it.

## How it showed

Each pass says that the source is changing, though each reading of it is whole.

## Cause

A file that is renamed into place every second, with a few rows changed, gives the same readings as one that is being overwritten in place. Loading the second kind commits a mixture.

## Fix

None by default. `"quiet_seconds": 0` now says that each reading is whole, and the message names it. A pass tries five times, so a file that changes every few seconds is loaded.
Taking a file for whole unless a later reading extends it was considered, and dropped: it lets through the mixture of connect-4.

## Cost

A page without validators whose bytes differ at each request used to be loaded, and now needs that setting.

## Test

`SyncTest.fileThatIsReplacedWholeBetweenAnyTwoLooksIsLoaded` is expected to fail. `fileThatNeverRestsIsLoadedIfItsEntryVouchesForEachReading` holds the setting.
