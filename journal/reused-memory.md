# Reused memory and its owners

[A buffer with two threads](bugs/shared-read-buffer.md) gave one tenant another's rows. So a model listed every buffer, array, page, mapping and object that is reused or changes threads, and another added the checks.
The first found them by searching the sources for thread-locals, pools, arenas, direct buffers, wrapped arrays and `release`, and then followed their users. It found [one stall](bugs/follower-that-is-behind.md), and no second case of one owner's bytes reaching another.

## The checks

| Check | When |
|---|---|
| Only its own thread gives a `Turn` a connection | Always |
| The loop's writer is empty whenever it changes hands | Always |
| A packer's scratch that still has rows is not used again | Always |
| No array is given to `Spares` twice | With assertions |
| `Reused.spoil` fills with garbage: the arrays of `Spares`, an `Encoder` that is cleared, the inbox, the writer, the outbox, found rows, the pieces of stored files, a download's step and an index's waiting rows. The client does so with a link's replies | With assertions, which all tests and their nodes have |

Checking the owner in `Inbox` was weighed, and a buffer for each thread chosen in its place: it can't be wrong, so it needs no check. The other rows below have no check of their own. Most are used by one thread within one call.

## What moves with a connection that follows

| Thing | File | What happens at the move | Can the old loop still touch it? |
|---|---|---|---|
| The receive handle | resp/Inbox | Netty keeps it. It takes the reading thread's buffer. | No. |
| The epoll flags | resp/EpollWatch | Netty resets them, and nothing sets them again. | No. A pending write [was forgotten](bugs/follower-that-is-behind.md), so none is left now. |
| Unsent bytes | Netty's outbound buffer | There are none, since the move waits for them. | No. |
| The parser | resp/RespParser | It goes along, standing at the first command that follows. | No. `awaitsTurn` stays true, so the old handler never has another turn. |
| The session | resp/Session | It points to the old loop's writer, so the new owner gets only its check of the token. | The idle sweep reads its payer, which may be late. |
| The writer and the outbox | resp/RespWriter, Outbox | They stay. The connection's staged bytes were sent or copied earlier in `endTurn`. | They belong to it. |
| Timers | resp/RespConnection, ReadAhead | The stall check and the read-ahead timer are cancelled. A `LATER` timer can only call `resumeSoon`, which then does nothing. | Not to any effect. |
| The idle handler | net/IdleConnections | It stays in the pipeline, and keeps the old handler reachable. | A close that was queued there goes through the pipeline, which passes it to the new loop. |
| Handlers' cached executors | Netty | `AbstractUnsafe.register` clears them. | No. |

## Lookups in the nodes

| Thing | File | Owner | How it is handed over and given back | Can anything read it afterwards? |
|---|---|---|---|---|
| The read buffer | resp/Inbox | The reading thread | A handler has it for one `channelRead`, and copies it into its parser. | No. TLS doesn't use it. |
| A connection's input | resp/RespParser | The connection | Arguments last until the next `feed` or `next`. Gathered keys are copied into `Queries`. | No. A command that waits is found again by its offset. |
| The writer | resp/RespWriter | The loop, which lends it to one connection | `Turn.lendWriterTo` has the last borrower take its bytes. `sendReady` writes while nobody has it. | No. Bytes that were left in it would go to the next connection, so that is checked. |
| The outbox | resp/Outbox | The loop | Each connection has one stretch, which is sent or copied before the turn ends. After a failure all of the turn's connections are closed. | No. |
| A socket's bare descriptor | resp/Replies | The connection's loop | It is written to only while it is open, and only that loop closes it. | No. |
| Gathered reads and their rows | resp/Reads, lookup/Queries, keyed/Found | The loop | They are cleared after each answer. A read that waits gets a copy from `copyOf`. | No. `Queries.answer` takes the chosen rows through `Rows.at`, which was not read. |
| A batch's queries and reply | resp/BatchCommand | The loop | They are copied to the writer, and cleared in a `finally`. | No. |
| The probe and its lists | lookup/Pass, DirectReads, view/MixedProbe, keyed/Prefetch | One thread at a time | They are cleared in a `finally`. The probe keeps the files reachable while their addresses are listed. | No. |
| A slice of an HTTP reply | http/SlicedReply, Exchange.wrap | A worker, then the socket | It is wrapped without a copy, and cleared only once the write has succeeded. After a timeout it is never used again. | No. |
| Frames between nodes | node/LinkFrames, CallingLink, LoopLinks | One loop | Messages are copied in and out. | No. |
| A comparison's messages | cluster/BulkMessage, node/AnsweringLink | The comparing task; at the holder, the handler | The builder gives one back only if each of its calls has had a reply, and the holder only after the handler's reply. | No. A hedged call after the release fails. |
| Followers' state and frames | follow/Followers, FrameCache | The followers' thread | Tasks post their results there. A connection copies each frame. | Frames are shared, and never change. |

## Files and mappings

| Thing | File | Owner | How it is handed over and given back | Can anything read it afterwards? |
|---|---|---|---|---|
| A mapped file | copy/Mappings | A shared arena | It is closed at least 2 s after its release, and only then discarded. | A slower reader gets `IllegalStateException`, so safety doesn't rest on the delay. |
| A held file's pages | copy/MappedFile | The mover's thread | Equal bytes take their place at the same address, under the lock that `close` takes. | Readers see equal bytes. `Advice` goes by the bare address and may reach an unmapped range, but changes no byte. |
| A slot for a small file | copy/SpillFile, keyed/KeyedFile, Addresses | The collector | It is zeroed and reused once its segment is unreachable. A bare address only ever names this slot, which the file's `Residence` keeps reachable. | No. Reads by address end in a reachability fence, but those of `Prefetch` rely on their caller. |
| A small file's copy in memory | copy/CopyMemory | The collector | It is read only through its segment, and freed when that is unreachable. | No. |
| A discarded file's blocks | store/Trash, copy/CopyDisk, BlankFiles | The trash | A file goes in after its last user has left, and is renamed and written over. | **Yes.** A `sendfile` to a neighbour may still have it open. |
| The step buffer | copy/Steps | The download's thread | A store's thread fills it while its owner waits in `join`. | Not today, since no stream's future ends before its work does. |
| The piece of a sealed object | store/SealedReader, Neighbours | The thread | A sink has it for one call. | No. |
| The unpacked piece | compress/Unpacker | The thread | A sink has it for one call. | No. |
| The scratch buffer of a range | store/LocalReads | The thread | The wanted bytes are copied out. | No. |
| The group buffer | store/SmallObjectLog | The log's thread | It is written and synced before the next group. | No. |
| An incoming object's chunks | store/IncomingBody | The loop, then a worker | They pass through a locked queue, and are released as they are read. | No. But `fill` reads outside the lock, so no other thread may call `close` meanwhile. |
| A download's connection and chunk | net/BlockingConnection, Download | One thread at a time | The connection is kept only if its whole answer has come. | No, unless `close` is called twice. |
| A TLS codec on a blocking socket | net/SocketStreams | Its lock | Bytes are copied in and out. | No. |
| A spare Raft link | pointer/RaftTransport | Whoever removes it from the map | It is put back only after its answer. | No. |
| Raft's entries and outcomes | pointer/RaftRun, MapStateMachine | Ratis | They are wrapped without a copy. | Ratis keeps them, so they must never come from a pool. Their makers were not read. |

## Uploads in the nodes

| Thing | File | Owner | How it is handed over and given back | Can anything read it afterwards? |
|---|---|---|---|---|
| The pool of arrays | bytes/Spares | Any thread, for all tenants | `take` and `give`. | See the next two rows. |
| A body's piece | http/StreamedBody, CheckedBody, parse/CsvSource | The reader | It is given back once its chunks are parsed and both digests have passed it. The cutter keeps only copies of its tails. Pieces that are zipped or transcoded, or that came during the search for the header, are never given back. | No. |
| A packed frame | rows/FrameWriter, RowFile, build/Likeness, history/ObjectWriter | The upload | It is given back after its comparison, or after a put that says that all its readers have finished. The sample takes a copy. | No. After a failed call, a call that trails, or a change of epoch, it is not given back. The bucket's store always says that it has finished, which holds since its client blocks. |
| Lent chunks | http/LentChunks, Piece | The loop, then one worker | A ticket stands for each. The worker joins and releases them. | No. |
| The parser's text and chunk | parse/ChunkParser | The thread | A handler has them for one call, or from `lookAhead` until `accept`. | No. |
| The packer's scratch | rows/RowPacker, codec/ChunkPacker | One packer, then any tenant's | `take` gives it back. After a failure it is dropped. | No. One that still has rows from a `lookAhead` is dropped too. |
| An index's waiting rows | rows/WaitingRows | One writer | They are given back on the last line of the partition's writing. | No, though the object keeps its reference. |
| Stretches of gzip | gzip/Inflaters, GzipStream | The guessing thread, the reader, then the resolving thread | Futures pass them on. They are given back once resolved, or once a dropped guess has ended. | No. The next legend is taken before the stretch is handed on. |
| The window and checksum of zstd | zstd/ZstdStream, csv/Unzstd | The source's lock | Each output is a new array. The checksum's steps follow each other, and the native context is closed under that lock. | No. |
| An earlier release's frame | legacy/FrameUnpacker, rows/RowFile.read | One thread | A consumer has the records for one call. | Not all consumers were read. |

## The Java client and the command

| Thing | File | Owner | How it is handed over and given back | Can anything read it afterwards? |
|---|---|---|---|---|
| A link's replies | RespReader, BatchResults | The lane's thread | Results last until the next `append`. Cells and names are copied before a caller sees them. | No. |
| A link's commands | Commands | The lane's thread | The payload is copied into a Netty buffer before it is cut. | No. |
| A call's batch | Batch, SubBatch, Arrivals | The caller, then one lane | It changes hands by a compare-and-set, and is never reused. | No. |
| A follower's frames | FollowLink, FollowFrame | The local tables' loop | Records last until the link reads on. `ImageBuilder` copies them. | No. |
| A local table's segments | LocalImage, Segment | Nobody changes them | Each version is published through a volatile field. Answers copy their cells. | They may be read for ever, safely. |
| The table of known tables | SeenVersions | Its lock for writers, and none for readers | A slot is filled once, by a plain write. | A reader may see a new entry before its `columns` field, which isn't final. |
| An upload's pieces | FileContent, StreamContent, PackedContent, ZstdFrames | The JDK's client | Each is a new buffer. | Yes, safely. |
| The buffer of a scan | FileContent.scan | The caller | It lasts until the next piece. Its one user sums it at once. | No. |
| Blocks that are read ahead | cli/upload/ReadAhead | A reading thread, then the stream | A block is asked for again only once it is used up, and the stream copies out of it. | No. |

## Read, and left

- A file in the trash can be written over while it is still sent to a neighbour. The receiver's checksum refuses it.
- `Steps` sums bytes before they enter its thread's buffer. A stream whose future failed while its thread went on could write into the next download. No stream does that today.
- `IncomingBody.fill` reads a pooled chunk outside its lock, so no other thread may close it meanwhile. Its callers were not read.
- `SeenVersions` publishes an entry through a plain array slot, and relies on the barrier after a constructor with final fields.

The connectors, the sync, backups, Parquet's pages, the row cache, and the sources of Ratis and Vert.x were not read. Netty's epoll classes were read as bytecode, and its `SslHandler` not at all.
