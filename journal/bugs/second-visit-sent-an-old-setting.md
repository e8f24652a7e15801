# A second visit's Save sent the old value of a setting that was still being saved

Names: try26-2
State: fixed

## Who found it

An independent tester, which is a model, using the page in Chromium. A model fixed it.

## How it showed

The user left the form during a slow Save, came back and saved another field. The page named their own change as someone else's, and "Save mine" undid it.

## Cause

A new form showed the stored value, but counted the field as touched since it was being saved.

## Fix

It shows the value that is being saved.

## Cost

None.

## Test

In `slips.js`, "shows a later visit the setting that is still being saved". "Lets no retry of a setting overwrite" used to answer that false question, and now passes only if none comes.
