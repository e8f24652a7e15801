# Tokens with tables, an expiry and two more levels

A model built this and wrote this page.

## The problem

A nightly job's token could drop and purge any of its tenant's tables, and only the cluster's admin token made tokens.

## Where `edit` is enforced

Most of it is a route's guard. The rest depends on the table: whether it exists, its settings, and the columns that an undo would bring.

| Option | Why or why not |
|---|---|
| In the HTTP layer, from the builder's mirror | A retry of a saved upload would get 403 after a change of settings. It can't see an undo's columns |
| A flag in the stored request | A new field in every outcome, for something that the token's record already says |
| At the opening only | An `edit` token could commit the upload that a `write` token opened with `allow_schema_change` |
| **In the committer, at the opening and the commit, for both tokens** | Chosen (`EditRights`). A saved outcome is found first. A mirror that lacks a new token can't let it through, since the swap requires the token's record |

A 403 leaves the idempotency key free, as a 401 does. Otherwise a job that got a stronger token would meet its saved refusal.

## Expiry

Each node compares its own clock, in the same places that check for a revocation. Revoking through the log at the deadline would make it independent of clocks that step back,
but would leave a token working while the pointer service is down. A node's clock that was set back revived a token there for that long, so [both are done now](bugs/clock-revives-an-expired-token.md).

## A tenant's own tokens

Revoked tokens keep their records, and every node holds all records. With `manage`, one tenant could have filled every heap. A limit on working tokens doesn't bound the revoked ones, and a limit on
all records would stop an hourly rotation after six weeks. So at 1,000 records, making a token deletes the one that ended first, if that was over a day ago. A token without a record stops working on open connections too.

Making and listing go over all of the cluster's tokens, in the tenant's turn for heavy work. That was not timed with 100,000 tokens.

## The test

`RightsTest` sends every operation of openapi.json with ten kinds of token and an unknown option. The right is checked before the options, so each gets 400 or 403 and nothing is written.
