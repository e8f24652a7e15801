# A segment's old form came back damaged, and hid the sound one

Names: ops3-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A store node was down during a purge, and came back with one bad bit in the segment's old form. Other tables in that segment got `table_damaged`, and a backup left them out.

## Cause

Nobody else had the old name, so all its copies were corrupt. Readers looked for another form only after a miss. The eraser failed on reading the form, and so never deleted it.

## Fix

- Readers try the pack and every form after damage too. They report a loss only if each place has one.
- The eraser deletes a damaged form once it has read back a sound one that must hold as much: any form as long as a damaged first one, or one without a gap for a later one.
- If the latest form is the damaged one, the next is made from an earlier one, with every recorded erasure applied again.
- The folder joins the packs anew if their segment is damaged and they cover it. It now deletes a damaged pack only if the segment that it read back has a pack in that place. [The earlier fix](damaged-pack-comes-back.md) asked only that some segment was listed.
- A damaged label or left-out pack no longer stops the erasing of other objects.

## Cost

A damaged object that nothing is known to replace stays until history has passed it, and erasures stay pending meanwhile: a later form beside a segment with a gap, a pack that its segment lacks, the label of runs that are still there, or a segment that was swept while the node was away. Nothing tells those from a real loss.

## Test

In `ErasedBytesTest`, `whatComesBackDamagedHidesNoLaterForm`, `damagedLatestFormIsMadeAgainFromAnEarlierOneWithoutWhatWasErased`, `packsAreFoldedThoughTheirSegmentIsThereAndDamaged`, `labelThatComesBackDamagedHoldsUpNoErasure` and `damagedPackStaysIfItsSegmentLacksIt` failed before the fix. `damagedFormStaysIfItMayHaveMoreThanTheSoundOne` guards the deletion.
