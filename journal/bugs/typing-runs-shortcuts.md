# Typing over a cell also ran the page's shortcuts

Names: web-1, web-3
State: fixed

## Who found it

An independent tester, which is a model, using the page in Chromium. A model fixed it.

## How it showed

`12.50` typed over a selected cell was stored as `2.50`. `[a,b]` turned the page, and a row of the other page got `a,b]`.

## Cause

The key press that opened the editor went on to the handler of shortcuts, which swallowed it. `/`, `?`, `[`, `]` and the space never opened the editor.

## Fix

In a writer's grid, every key that types opens the editor and reaches no shortcut, dead keys and input methods too. Turning a page no longer puts the focus into the grid, where a second `]` would be typing.

## Cost

A writer presses Esc before `/`, `?`, `[` or `]` work as shortcuts.

## Test

In `typing.js`, "takes every printable character as the start of a value", which fails on the earlier build. It tries ASCII, and "takes an accent" tries a dead key. No real input method was run.
