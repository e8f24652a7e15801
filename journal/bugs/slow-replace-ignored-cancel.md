# A slow Replace committed after its options were changed or Cancel was clicked

Names: try20-2
State: fixed

## Who found it

An independent tester, which is a model, using the page. Models fixed it. The tester's scripts were lost, so the tests below stand in for a rerun of its case.

## How it showed

Replace was clicked while reads of the table were slow. The user changed the options, or began another preview and cancelled it. The file was committed all the same, with the earlier options.

## Cause

Replace first reads the table, to see whether the preview is current. The upload counted as busy, and its form was inert, only after that read.

## Fix

The upload is busy and its form inert from the click on. The read takes the preview's place, with a Cancel that ends the upload.

## Cost

None.

## Test

In `slips.js`, "takes only Cancel while it checks that a preview is current".
