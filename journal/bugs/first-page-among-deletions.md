# The first page of an emptied table took a minute

Names: limits/age.py
State: fixed

## Who found it

A model that tested 0.2.0. Another model fixed it.

## How it showed

With 6M deletions and no row, `GET T/rows` took 53 s.

## Cause

A page read on, in slices sized for its limit, until it had its rows.

## Fix

Slices widen up to 1 MiB, and a page ends after 48 of them, or after 10,000 keys that it looked up and left out. It then has a cursor, and perhaps no item.

## Cost

A whole listing still passes over every deletion.

## Test

`AgedListingsTest`.
