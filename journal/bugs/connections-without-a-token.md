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

An HTTP/2 body is charged by its bytes. One that comes in frames of a few bytes holds more than that while it is paused, which was not tried.

## Cost

During such a flood, a client without a token that pipelines, or reads the web page slowly, may lose its connection.

## Tests

`BacklogTest`. The test with unread replies ended the node before the fix. The other three were run only after it: streams that never end, the charge for a pipeline, and a deep pipeline that is read.
