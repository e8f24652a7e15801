# Keys in paths, and cells in spreadsheets

Both are users' text that another program reads as something else.

## Paths

nginx with `proxy_pass http://node/;` decodes and normalises a path, so `DELETE …/rows/..%2F..%2Fjs` arrived as `DELETE …/tables/js`.
The node can't tell that from a real drop. Refusing such keys doesn't help, since it never sees them. A header that a drop must carry
would help, but breaks every program that drops a table, and `x/../a` would still reach another row.

So the key leaves the path. `T/row?key=` takes every request for one row, and no proxy normalises a query. The Java client uses the path only
for letters, digits, `_`, `-` and inner dots, which also keeps it working with older nodes during an upgrade. Names and ids that aren't
of that kind are refused before they are sent. `ProxyTest` runs real nginx both ways. A program that builds `rows/{key}` itself is safe only
behind a proxy that passes paths on, as the shipped configuration does.

## Spreadsheets

Only the first visible character of a cell was checked. LibreOffice drops a leading NUL, and with semicolons as the separator it ignores
quotes that don't start a cell, so `x;=1+1;y` became three cells. Quoting every cell can't help for that reason. An apostrophe now goes
before a formula's first character after any semicolon, bar, tab or line break, and past anything that may be skipped.

A comma needs none: where it separates, the quotes hold. A signed number stays a number, except as the first of several cells, where
`-1,5+…` is one formula to a program with decimal commas. A space as the separator is not covered, since it would mark every `a - b`.
