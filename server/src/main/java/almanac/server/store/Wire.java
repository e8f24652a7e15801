package almanac.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.bytes.CorruptFileException;
import almanac.server.disk.ObjectRules;
import almanac.server.disk.Seal;
import io.netty.buffer.Unpooled;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.internal.buffer.BufferInternal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The messages between the store's clients and its nodes. Each ends with a checksum. */
final class Wire {
    static final String STATE = "/store/1/state";
    static final String READ = "/store/1/read";
    static final String LIST = "/store/1/list";
    static final String DELETE = "/store/1/delete";
    /** Deletes exactly the puts with these seals. */
    static final String DROP = "/store/1/drop";

    static final String OWED = "/store/1/owed";
    static final String ARRIVALS = "/store/1/arrivals";
    static final String VERIFY = "/store/1/verify";
    /** From {@link #CHECK_LEVEL} on. It succeeds if the node has just read that range, which is a whole object, and found it sound. */
    static final String CHECK = "/store/1/check";

    static final int CHECK_LEVEL = 7;

    static final String PULL = "/store/1/pull";
    static final String LAG = "/store/1/lag";
    /** The header with the caller's epoch of the stores. */
    static final String EPOCH = "almanac-stores";
    /** Followed by a name. The body of a PUT, and of the answer to a GET, is the sealed object. */
    static final String OBJECT = "/store/1/object/";
    /** The parameter of a put that names its {@link almanac.engine.port.ObjectStore.Relief}. */
    static final String RELIEF = "relief";

    static final int MAX_PAGE = 4096;
    static final int MAX_READ_BYTES = 4 << 20;
    static final int MAX_REQUEST_BYTES = 1 << 20;
    /** The status with which a node says that it lacks an object but isn't ready, so that this proves nothing. */
    static final int UNSURE_STATUS = 409;

    static final int CORRUPT_STATUS = 422;

    /** A node says {@code NO} only if no peer had the object when it compared itself with them, and otherwise {@code UNSURE}. */
    enum Found {
        YES,
        NO,
        UNSURE,
        CORRUPT,
        OUTSIDE,
        /** The node has it, and its disk gives errors that may yet pass. */
        UNREADABLE
    }

    record Range(String name, int offset, int length) {
        /** The offset that asks for the whole of a small object, with its seal. */
        static final int SEALED = -1;

        /** Offsets below {@link #SEALED} count down through the plain bytes of a data file that may be compressed. */
        static Range unpacked(String name, int plainOffset, int length) {
            return new Range(name, SEALED - 1 - plainOffset, length);
        }

        /** Negative unless this is an {@link #unpacked} range. */
        int plainOffset() {
            return SEALED - 1 - offset;
        }
    }

    record Answer(Found found, ByteBuffer bytes) {}

    record Query(String prefix, String after, int limit) {}

    record Listing(boolean ready, List<Seal> seals) {}

    /** Stands in for the put of a large object that the store node {@code source} has saved. */
    record Pull(String source, String name) {}

    /** In the epoch of this fence, the node has its share of all that its peers held so long ago. */
    record RepairLag(long fence, long millis) {}

    /** Asks for a page of a node's {@link OwedDeletions}. */
    record OwedTo(String node, long position) {}

    /** Puts that were deleted on that branch of history. */
    record Deleted(long branch, List<Seal> seals) {}

    /** @param next the position of the next page, or {@link OwedDeletions#END} */
    record Owed(Deleted deleted, long next) {}

    record Cursor(long run, long arrival) {
        static final Cursor START = new Cursor(0, 0);
    }

    record Since(Cursor cursor, long minAgeMillis) {}

    /** @param partial whether the node may hold more than it can name: see {@link HiddenRecords} */
    record Arrivals(List<Seal> seals, Cursor reached, long lastArrival, boolean partial) {}

    record Codec<T>(BiConsumer<Buffer, T> writer, Function<ByteBuffer, T> reader) {
        Buffer encode(T value) {
            return encode(value, 256);
        }

        Buffer encode(T value, int expectedBytes) {
            Buffer out = Buffer.buffer(expectedBytes);
            writer.accept(out, value);
            return out.appendInt(Seal.checksum(view(out)));
        }

        T decode(Buffer message) {
            ByteBuffer in = view(message);
            int length = in.limit() - 4;
            if (length < 0 || in.getInt(length) != Seal.checksum(in.slice(0, length))) {
                throw new CorruptFileException("a message fails its checksum");
            }
            T value = reader.apply(in.limit(length));
            if (in.hasRemaining()) {
                throw new CorruptFileException("a message has fields that its version lacks");
            }
            return value;
        }

        Codec<List<T>> list() {
            return new Codec<>(
                    (out, values) -> {
                        out.appendInt(values.size());
                        values.forEach(value -> writer.accept(out, value));
                    },
                    in -> {
                        List<T> values = new ArrayList<>();
                        for (int left = in.getInt(); left > 0; left--) {
                            values.add(reader.apply(in));
                        }
                        return values;
                    });
        }
    }

    private static final Found[] FOUND = Found.values();
    private static final Codec<List<Seal>> SEALS = new Codec<Seal>(
                    (out, seal) -> text(out, seal.name())
                            .appendInt(seal.length())
                            .appendLong(seal.putAtMillis())
                            .appendInt(seal.digest()),
                    in -> new Seal(name(in), in.getInt(), in.getLong(), in.getInt()))
            .list();

    static final Codec<RepairLag> REPAIR_LAG = new Codec<>(
            (out, lag) -> out.appendLong(lag.fence).appendLong(lag.millis),
            in -> new RepairLag(in.getLong(), in.getLong()));
    /** What a probe learns. */
    record State(boolean hasRoomForUploads, boolean isSlow, boolean hasLostDisk) {}

    static final Codec<State> NODE_STATE = new Codec<>(
            (out, state) -> {
                flag(out, state.hasRoomForUploads());
                flag(out, state.isSlow());
                flag(out, state.hasLostDisk());
            },
            in -> new State(in.get() != 0, in.get() != 0, in.get() != 0));
    static final Codec<List<String>> NAMES = new Codec<String>(Wire::text, Wire::name).list();
    static final Codec<List<Range>> RANGES = new Codec<Range>(
                    (out, range) ->
                            text(out, range.name).appendInt(range.offset).appendInt(range.length),
                    in -> new Range(name(in), in.getInt(), in.getInt()))
            .list();
    static final Codec<List<Answer>> ANSWERS = new Codec<Answer>(
                    (out, answer) -> out.appendByte((byte) answer.found.ordinal())
                            .appendInt(answer.bytes.remaining())
                            .appendBuffer(wrap(answer.bytes)),
                    in -> new Answer(FOUND[in.get()], take(in, in.getInt())))
            .list();
    static final Codec<Query> QUERY = new Codec<>(
            (out, query) -> text(text(out, query.prefix), query.after).appendInt(query.limit),
            in -> new Query(text(in), text(in), in.getInt()));
    static final Codec<Pull> PULLED =
            new Codec<>((out, pull) -> text(text(out, pull.source), pull.name), in -> new Pull(text(in), name(in)));
    static final Codec<Listing> LISTING = new Codec<>(
            (out, listing) -> SEALS.writer.accept(flag(out, listing.ready), listing.seals),
            in -> new Listing(in.get() != 0, SEALS.reader.apply(in)));
    static final Codec<OwedTo> OWED_TO = new Codec<>(
            (out, asked) -> text(out, asked.node).appendLong(asked.position), in -> new OwedTo(text(in), in.getLong()));
    static final Codec<Deleted> DELETED = new Codec<>(
            (out, deleted) -> SEALS.writer.accept(out.appendLong(deleted.branch), deleted.seals),
            in -> new Deleted(in.getLong(), SEALS.reader.apply(in)));
    static final Codec<Owed> OWED_PAGE = new Codec<>(
            (out, owed) -> {
                DELETED.writer.accept(out, owed.deleted);
                out.appendLong(owed.next);
            },
            in -> new Owed(DELETED.reader.apply(in), in.getLong()));
    static final Codec<Since> SINCE = new Codec<>(
            (out, since) -> cursor(out, since.cursor).appendLong(since.minAgeMillis),
            in -> new Since(cursor(in), in.getLong()));
    static final Codec<Arrivals> PAGE = new Codec<>(
            (out, page) -> {
                SEALS.writer.accept(out, page.seals);
                flag(cursor(out, page.reached).appendLong(page.lastArrival), page.partial);
            },
            in -> new Arrivals(SEALS.reader.apply(in), cursor(in), in.getLong(), in.get() != 0));

    private Wire() {}

    static Buffer encode(List<Answer> answers) {
        return ANSWERS.encode(
                answers,
                8
                        + answers.stream()
                                .mapToInt(answer -> 5 + answer.bytes.remaining())
                                .sum());
    }

    /** The buffer's bytes, not copied. */
    static ByteBuffer view(Buffer buffer) {
        return ((BufferInternal) buffer).getByteBuf().nioBuffer().slice();
    }

    static Buffer wrap(ByteBuffer... parts) {
        return BufferInternal.buffer(Unpooled.wrappedBuffer(parts));
    }

    private static ByteBuffer take(ByteBuffer in, int length) {
        ByteBuffer part = in.slice(in.position(), length);
        in.position(in.position() + length);
        return part;
    }

    private static Buffer flag(Buffer out, boolean flag) {
        return out.appendByte((byte) (flag ? 1 : 0));
    }

    private static Buffer cursor(Buffer out, Cursor cursor) {
        return out.appendLong(cursor.run).appendLong(cursor.arrival);
    }

    private static Cursor cursor(ByteBuffer in) {
        return new Cursor(in.getLong(), in.getLong());
    }

    private static Buffer text(Buffer out, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return out.appendUnsignedShort(bytes.length).appendBytes(bytes);
    }

    private static String text(ByteBuffer in) {
        byte[] bytes = new byte[in.getChar()];
        in.get(bytes);
        return new String(bytes, UTF_8);
    }

    private static String name(ByteBuffer in) {
        return ObjectRules.checkName(text(in));
    }
}
