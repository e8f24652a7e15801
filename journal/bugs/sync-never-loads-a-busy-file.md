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

No rule on the readings can do better. Take any series of readings of a file that is being overwritten in place, each a mixture of two exports. A job that renames those very bytes into place, one after another, gives the same bodies, lengths and times, and nginx makes its tag of the last two. A rule that loads the second series loads the first. So only the source's owner can say which it is, and the default is the one that loses nothing.

## Cost

A page without validators whose bytes differ at each request used to be loaded, and now needs that setting.

## Test

`SyncTest.fileThatIsReplacedWholeBetweenAnyTwoLooksIsLoaded` is expected to fail. `fileThatNeverRestsIsLoadedIfItsEntryVouchesForEachReading` holds the setting.
