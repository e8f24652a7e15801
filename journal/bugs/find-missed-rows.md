# Find said that no row holds a text that one does

Names: browser-2, browser-5, r1-client-3
State: fixed

## Who found it

Models that used the page in Chromium, as a person would. Another model fixed it.

## How it showed

In a large table, a word that a colleague saved after the search stayed unfound. A value with a space after it found nothing. In a small table, `ΚΩΣ` missed `ΚΩΣΤΑΣ`, and `STRASSE` missed `Straße`.

## Cause

A search was kept until the next upload. Only keys were tried without their spaces. And `toLowerCase` is no case folding.

## Fix

A search follows the table's changes, and starts over after an upload or over 1,000 of them. It looks for the text without the spaces around it. Small tables fold case by way of capitals.

## Cost

One read of the changes, and one lookup, for each refresh in which the table has moved.

## Test

In `finding.js`: "finds a word that a colleague saves", "finds a value that was pasted with a space" and "finds a text in a small table in any case". All fail without the fix.
