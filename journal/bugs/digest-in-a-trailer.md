# A digest in a trailer that was not announced was ignored

Names: core1-5
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A chunked or HTTP/2 upload ended with a `Content-Digest` trailer that did not match, and had no `Trailer` header. It committed.

## Cause

Only the `Trailer` header was looked at. Vert.x drops the trailers themselves.

## Fix

A digest among the trailers is now noted, and a write is refused at its body's end with `digest_mismatch`, which leaves its key free. A node that forwards the request refuses it itself, and cuts the builder's copy short.
It can't be checked in place of that: the algorithm is not known until the bytes have passed.

## Cost

An HTTP/2 write is now forwarded in chunks, since trailers may follow a body of declared length. A small file then takes the longer way at the builder.

## Test

`UploadsTest.digestInATrailerThatWasNotAnnouncedIsRefused`, which failed before the fix.
