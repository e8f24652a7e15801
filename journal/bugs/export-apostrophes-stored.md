# The apostrophes of a spreadsheet's export were stored

Names: page-3
State: fixed

## Who found it

A model that used the page of 0.2.0 in Chromium, as a person would. Another model fixed it.

## How it showed

`+44 20 7946` came back as `'+44 20 7946`, in keys too, if the export was renamed, mostly changed or saved as Windows-1252.

## Cause

Only saving as edits ignores those apostrophes, and the page chose a replace for such files.

## Fix

A file with such cells gets the question whether it is an export, whatever its name or charset. A preview that would store one says so, and offers to take them out of the file.

## Cost

The page searches the first 32 MiB of a plain file, and rewrites none above 256 MiB. For others it warns only if a sample has one.

## Test

In `exports.js`, "stores no apostrophe of a mostly changed export" in five ways, and "offers to take the apostrophes out".
