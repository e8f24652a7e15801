# "Save mine" during a retry sent the settings under a new idempotency key

Names: try26-1
State: fixed

## Who found it

An independent tester, which is a model, using the page in Chromium. A model fixed it.

## How it showed

A Save got a proxy's 504, a colleague changed the setting, and the user answered "Save mine". If the first request was only delayed, it later overwrote a confirmed setting. If it had committed, its other fields were applied twice.

## Cause

The question ended the write, and the answer began another while the first one's outcome was open.

## Fix

The question comes between two attempts of one write, which keeps its key. Afterwards only the settings that were asked about, and still differ, get a write of their own. Cancel says that the outcome isn't known.

## Cost

One more read after such an answer.

## Test

In `slips.js`, "lets no late first attempt overwrite", "saves only the setting that it asked about again" and "asks before a retry overwrites".
