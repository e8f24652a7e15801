# A double click on a question's answer saved half a value

Names: a lead of try11
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A question opened while `12` of `12.50` was typed in the next cell. After a double click on "Save mine", the table had `12`.

## Cause

The first click closed the dialog. The second landed on the page behind it, and took the focus from the editor, which saves.

## Fix

The second press of a double click that began in a dialog does nothing outside it.

## Cost

None.

## Test

The browser tests "goes on with a value at its caret after 2 clicks".
