# `almanac sync` erased a merge that was saved during its download

Names: sync-read-before-base
State: fixed

## Who found it

An independent tester, which is a model, by reading. A model showed and fixed it.

## How it showed

A merge, or with `on_clash=file` an edit, was saved while a URL or an object was fetched. The upload then replaced it.

## Cause

The upload's first request fixed the base, and came after the download.

## Fix

The base is bound to the upload's key before the first byte is read. An upload in parts now takes the base that its key has, as one request does.

## Cost

One more request to the cluster whenever a source's bytes are read.

## Test

`SyncTest.mergeAndEditThatAreSavedDuringTheDownloadStay` and `SyncWritersTest.mergeThatIsSavedWhileAPrefixIsWatchedStays`. Each failed with its part of the fix taken out.
