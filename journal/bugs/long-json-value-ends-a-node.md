# One long JSON value ended a node with a small heap

Names: long-json-value-ends-a-node
State: fixed

## Who found it

LargestInputsTest, at its first runs. A model wrote it and the fix.

## How it showed

A put with one cell of 16 MiB and a euro sign in it ran a heap of 256 MB out, in place of a refusal.

## Cause

A body was charged four times its size. It was decoded whole into a string, at two bytes a letter, and the parser held the value three times more.

## Fix

The parser reads the bytes through a decoder, and the longest value is charged four times more. A cap on a value's length would have failed a whole lookup for one long key, which is a miss.

## Test

LargestInputsTest: "a cell that fills the body", "the longest cell that is read", and every text field at that length.
