# A damaged form of a segment kept purged rows in the sound forms after it

Names: erase-behind-damaged-form
State: fixed

## Who found it

A model, which read `Eraser.isSuperseded` for segments with several damaged forms.

## How it showed

In the simulation, a segment had a damaged form that might hold more, and a later, sound one. After a purge the sound one stayed, with the rows. The erasure stayed pending, but the docs say that sound objects are erased meanwhile.

## Cause

The earlier forms were deleted in order, and the failure at the damaged one ended that.

## Fix

The others are deleted first. Each damaged form is judged by itself against the saved one, so two of them need nothing more.

A damaged first form was also deleted if it was no longer than the saved one. If one cleaner had joined all packs while another, which could not read one, saved a form with a gap, that first form had a pack more, which was lost. Another model showed that in the simulation, and fixed it: a damaged form goes only if it is read to have nothing in the saved one's gaps.

## Cost

A form whose bad block lies in such a gap stays, as any other damaged object does.

## Test

`ErasedBytesTest.soundFormIsErasedBehindADamagedOneThatStays`, which failed before the fix, and `damagedFirstFormStaysIfItHasAPackThatTheSoundOneLacks`.
