# A renamed export took back a colleague's upload

Names: page-2
State: fixed

## Who found it

A model that used the page of 0.2.0 in Chromium, as a person would. Another model fixed it.

## How it showed

Two people exported one version, changed a row each, renamed their files and uploaded them. The second upload took back the first, under "No edited row was affected".

## Cause

The page knew an export only by its name, and took any other file for the table's next whole file.

## Fix

It goes by three more signs. If this browser has exported an earlier version, or the file has an export's apostrophes, it asks what the file is. And a preview compares its samples with the last three uploads, and says so if the file takes one's changes back.

## Cost

One more question for whoever exports and also uploads other files. An export from another browser that has no apostrophes gets no warning if its preview is skipped, or if no sample is among the rows that it takes back.

## Test

In `exports.js`, "asks about a renamed export" and "says that a file from elsewhere takes back", each with a replace and a merge.
