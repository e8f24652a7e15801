# Connections with no token ended any node

Names: guards-3, guards-known21
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

9,000 unread `GET /openapi.json` on one HTTP/2 connection filled a heap of 512 MB. So did 60 HTTP/1.1 connections that pipelined requests and read no reply, with 256 MB.

## Cause

Each request for a static file read its own copy. Only admitted requests were charged: not those that wait in a pipeline, of which one read brings thousands, nor open HTTP/2 streams, their paused bodies, or refusals that wait to be read.

## Fix

There is one copy of each static file. `Backlog` charges all the rest to the connection, and closes one that finds no room, since a refusal would only add to it. Connections without a token have one share between them, and count as idle, so the oldest go first. Each tenant's have another, beside the tenant's own.
Charging every request without a token was dropped: a flood would then fail the health checks.

The first version passed both scripts, and still let a node of 256 MB be ended while the pointer service was paused, so that tokens took seconds to check:

| Load | Why | Now |
|---|---|---|
| A body in frames or chunks of one byte | Each holds over a hundred bytes | They are counted |
| 150 pipelines that came at once | A loop decodes all its ready connections before it frees those that it has closed | A stranger's bytes are decoded 2 KiB at a time, and the charge lasts until the connection is freed |

A token's check also lets go of a request whose client has left. The like gap with a valid token was [shown and fixed later](pipeline-behind-a-long-poll.md).

## Cost

During such a flood, a client without a token that pipelines, or reads the web page slowly, may lose its connection.

## Tests

`BacklogTest`. The test with unread replies ended the node before the fix. The other three were run only after it: streams that never end, the charge for a pipeline, and a deep pipeline that is read.
The loads in the table were shown, before and after, only by a throwaway script.
