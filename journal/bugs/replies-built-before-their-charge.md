# Descriptions of a wide table ended a node

Names: suspected (`GET T`, the list of tables, placement)
State: fixed

## Who found it

A model, by reading and with a throwaway script. A model fixed it.

## How it showed

900 requests at once for `GET T`, of a table with 500 names of 1 KiB, ended a node of 256 MB. As many for its rows or its export ended a builder. As many unread lists or placements of 30,000 tables did not.

## Cause

Each request decoded the columns and built up to 3 MB of JSON on a charge of 8 KiB. A reply was counted only afterwards, room or not.

## Fix

`GET T`, pages and exports are charged for the table's base before they read that. Any read's reply is replaced by 429 if its tenant has no room to hold it.

## Cost

Such reads can get 429. 

## Test

`BoundedUploadsTest.readsAreChargedForTheColumnsBeforeThoseAreRead`, which fails without the charge. `LargeRepliesTest` fails without the charge for other replies.
