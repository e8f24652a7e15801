# Some Parquet values are spelled otherwise than by DuckDB

Names: files-9, parquet-spellings
State: not a bug, but [a documented limit](../../docs/use/files.md#parquet)

## Who found it

An independent tester, which is a model.

## How it showed

DECIMAL(3,3) gives `0.075` for `.075`, a large float `764394430.0` for `764394432.0`, and the least double `4.9e-324` for `5e-324`.

## Cause

Java and DuckDB choose other digits for the same value.

## Fix

None. The argument holds: each text reads back as the same value or a more exact one, and respelling would change stored keys and clash with saved edits at the next upload. The docs name the differences.

## Cost

None.

## Test

`ParquetTest.oddNumbersAreSpelledAsDuckDbSpellsThem` is expected to fail. `oddNumbersHaveDuckDbsValues` checks that each is DuckDB's value in the column's type.
