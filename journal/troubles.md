# Failures that nobody sees

## The problem

Loops caught expected failures and logged them at debug level, because during an election everything fails for a second. So a
failure that lasted was as quiet. One unreadable snapshot stopped cleaning for all tenants, and a full serving disk logged nothing.

## Options

These were reasoned about; the last was built.

| Option | Why not |
|---|---|
| Warn of every failure | A copy tries five times a second, and one stopped store fails every table |
| Warn after so many failures | The loops' pauses run from 50 ms to an hour |
| A metric for each loop | New work would be silent until somebody added one |
| **One record of streaks, by work and subject** | Chosen. It hangs on the scheduler, so every loop has it |

A streak counts once its failures span 10 s. Warnings are limited by the work, not the subject. Subjects lapse after 2 minutes,
because a table may be dropped or move away without a last success. That also serves S3: a bucket that throttles lets most calls through, so
there a success ends nothing.

## The cleaner beside an unreadable snapshot

It can't know what that snapshot names, and the snapshot may come back with a disk. Treating it as empty would turn an outage into a
loss. The first guess was to spare owners older than the pointer's generation, but only claims are numbered by revisions; uploads have
random ids. So the cleaner spares the owners in its first two listings, less newer claims and the uploads of readable tables. Segments older
than the damaged table's last commit stay until it is replaced or dropped.

## The NullPointerException

Vert.x 5.2.3's `sendFile` writes the head with a null promise, and `Http1ServerConnection` fails that promise when a closed connection
cancels the write. A store node opens the file on another thread, so a reader that gave up meanwhile set it off. `FileAnswer` looks at the
channel first.

## Not covered

Work that hangs without failing is not seen. All calls have time limits, so none is known.
