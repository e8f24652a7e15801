# Of several failed saves, the page showed only the last

Names: try20-5
State: fixed

## Who found it

An independent tester, which is a model, using the page. Models fixed it. The tester's scripts were lost, so the tests below stand in for a rerun of its case.

## How it showed

Several cells' saves failed one after another. Only the last one's message stayed, so the others could pass for saved, and their text was gone.

## Cause

`toastError` replaced all toasts, including those of earlier failures.

## Fix

Each failure stays until it is dismissed. The toasts scroll once they fill 40% of the window's height.

## Cost

Each failure needs its own Dismiss or Esc.

## Test

In `typing.js`, "keeps the message of each save that fails".
