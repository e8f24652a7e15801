# An edit with a very long field name got 503 for ever

Names: long-field-name-gets-503
State: fixed

## Who found it

LargestInputsTest, at its first runs. A model wrote it and the fix.

## How it showed

A row with a field name of over 50,000 bytes got "Node commit-1 doesn't answer" at each retry.

## Cause

The JSON parser limits a name to 50,000 characters, and the parser of messages between nodes to as many bytes.

## Fix

A JSON field name of over 8,192 characters gets 400. No column's has over 1,024.

## Test

LargestInputsTest: "a field name of many bytes", in every object of every body.
