# The page's store and its renderer

Written by a model.

## The problem

34 of the page's bugs were of two kinds. A reply came late and wrote into elements that by then stood for something else. Or a list was built anew, and took the focus and half-typed text with it.
Each view made and changed its own elements, so each needed its own guards.

## The design

- What is on screen is a function of one tree of state, in `store.js`. Setting fields draws the page again, once the code that set them has run.
- A reply sets only the state that asked for it. A view that the user has left is no longer in the tree, so its replies show nowhere. `Latest` lets in only the answer to its last question.
- The renderer matches elements by key, so the element that has the focus stays. A view is its own key, so no element passes from one view to the next.

## The renderer

Only Preact was built. The others were judged from what the model knows of them, and not measured.

| Option | For | Against |
|---|---|---|
| Preact, without hooks or JSX | One ES module with no imports. Its `h(tag, properties, ...children)` has the shape of the page's own `element`, and the type check covers the properties | Its WebJars trail its releases |
| lit-html | Keyed lists, and no tree to compare | Templates are strings, which the type check doesn't read |
| React, Vue, Svelte, Solid | Widely known | Much larger, or made for a build step |
| An own one | No dependency | Keyed matching and controlled inputs are plumbing that others keep better |

The server reads Preact from its WebJar, so building Almanac needs no Node, and the repository holds no copy. `server/pom.xml` says why the version is not the latest.

## What it cost

The whole page is described anew for each change. A page of rows has at most 5,000 cells, which bounds that. With 900 rows of 500 columns, in one run on a busy machine,
the table opened in 0.49 s and a save took 0.32 s. An arrow key took 28 ms and a letter 12 ms, with the test driver's round trip.
