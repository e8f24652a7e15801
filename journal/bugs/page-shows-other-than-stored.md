# The page found, showed or promised something other than what was stored

Names: web-6, web-8, web-10, web-12, web-13, web-14, page-shows-other-than-stored
State: fixed

## Who found it

An independent tester, which is a model, using the page in Chromium. A model fixed it.

## How it showed

- A small table was not searched by key, so an address found no range.
- An undone edit still held its cell against later files.
- The history cut a long cell off before its new value.
- "Clear" removed a row after promising the file's value, if an upload came between.
- Under 640 px, Edits hid a column's name and the file's value.
- An added row got no mark on a full page, a taken tenant's name gave no notice, and a renamed column was reported as emptied. Correcting one's own export blamed someone else, or left a typo unmentioned.

## Cause

In that order: Find only filtered text; Undo saved the old value as a new edit; cells were clipped; the check before a clear ignored uploads; Edits shared the history's style; 101 keys went into a request that takes 100, and the others lacked a check or the right words.

## Fix

Find also looks the key up. Undo clears the row and saves its earlier edits again in one conditional batch (`undo.js`). Changed cells wrap, and start near the change. Clear and Keep carry `unchanged_since`. Marks are asked for 100 keys at a time.

A cell that was put back to its exported value kept what an earlier round had saved, since `as_edits` is defined against the exported version. Comparing with the earlier save instead would undo it for anyone who starts
from a fresh copy of the export. So the preview finds the cells that the same token saved from that export, and that the file has as exported, and asks whether to change them back (`second-round.js`).

Undo could also end the clash of the row's other edits, or save the old value as a new edit, without a word. The API has no write that ends one cell's edit alone. So where Undo can't be exact, the page now refuses it, leaves the row's other edits alone, and offers a new edit whose effect it names. That refusal is open as [page-undo-not-exact](page-undo-not-exact.md).

## Cost

Each save asks a builder which cells are held, and waits up to 10 s for that. The preview of an export reads the history back to its version, which is slow on a very busy table.
Changing rows back is a write of its own. An upload without a preview, or a second round under another token, gets no such question, and keeps the earlier save as the manual says.

## Test

In `held.js`, the tests of undoing and "asks before an undo", of the replaced file, of the narrow screen and of the added row; in `kinds.js`, "finds an address's range"; in `history.js`, "shows a change at the end of a long cell"; in `exports.js`, "asks about what is changed back in an export's second round";
in `typing.js`, "says that a column is gone". All fail on the earlier build. "says that a new tenant's name is taken", in `everyday.js`, failed with its fix taken out.
