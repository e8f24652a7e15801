# A killed export's draft was uploaded with its folder

Names: suspected (ExportCommand.save)
State: fixed

## Who found it

An independent tester, which is a model. A model worked on it.

## How it showed

It was suspected from reading. A folder with `b.csv.partial-123` was uploaded with that file's rows, the cut one too.

## Cause

The draft had a visible name, and only a clean exit removes it.

## Fix

The draft's name starts with a dot, so folders and shell patterns leave it out. A folder's upload also leaves out the drafts of earlier builds.

## Cost

None.

## Test

`UploadTest.aKilledExportsDraftIsNoPartOfItsFolder`.
