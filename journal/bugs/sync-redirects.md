# A redirect took a source's secret headers to another host, and its ending away

Names: contracts-3, contracts-6
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

Another host got `X-Api-Key` and `PRIVATE-TOKEN`. JSON Lines behind a redirect to a digest were read as CSV.

## Cause

Java's client followed the redirects, and drops only a few standard headers. The name came from the last address.

## Fix

`WebFile` follows redirects itself, and adds the headers and the password only for the source's own scheme, host and port. The last address names the file only if it has an ending. A header that can't be sent is no longer quoted in the message.

## Cost

A source whose other host needs the headers must name that host.

## Test

`SyncTest.secretsGoOnlyToTheOriginThatTheSourceNames` and `SyncWritersTest.linkIsFollowedToAFileWithTheSameTagAndKeepsItsOwnEnding`. Each failed with its part of the fix taken out.
