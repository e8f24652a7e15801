package almanac.server.pointer;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.server.config.NodeConfig;
import almanac.server.disk.ProofFolder;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What a run of Ratis has promised, noted in the {@link ProofFolder} before any other node can learn of it: the highest
 * term in which it voted or led, and the furthest entry that it acknowledged or took for committed. Any thread.
 */
final class Pledge {
    static final String FILE = "pointer";
    private static final long FORMAT_VERSION = 6;
    private static final ValueLayout.OfLong NUMBER = ValueLayout.JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN);
    private static final VarHandle ORDERED = NUMBER.varHandle();
    private static final int FORMAT_AT = 0;
    private static final int TERM_AT = 8;
    private static final int ENTRY_TERM_AT = 16;
    private static final int ENTRY_INDEX_AT = 24;
    private static final int HEAD_BYTES = 32;

    /**
     * What the last process left.
     *
     * @param run see {@link Runs}
     * @param addresses the pointer nodes as that process knew them, each as {@link #addressOf} gives it
     */
    record Left(long run, long term, Position furthest, List<String> addresses) {
        /** A log names its voters' addresses, and only a cold start takes new ones. */
        boolean fits(List<NodeConfig> known) {
            return known.stream()
                    .allMatch(node -> addresses.contains(addressOf(node))
                            || addresses.stream().noneMatch(address -> address.startsWith(node.id() + "@")));
        }

        boolean isKeptBy(Position logEnd) {
            return logEnd.groupId() == furthest.groupId() && !furthest.isAfter(logEnd);
        }

        private byte[] toBytes() {
            Encoder rest = new Encoder().number(run).number(furthest.era()).number(furthest.groupId());
            byte[] tail =
                    rest.list(addresses, (address, _) -> rest.text(address)).toBytes();
            return ByteBuffer.allocate(HEAD_BYTES + tail.length)
                    .putLong(FORMAT_AT, FORMAT_VERSION)
                    .putLong(TERM_AT, term)
                    .putLong(ENTRY_TERM_AT, furthest.term())
                    .putLong(ENTRY_INDEX_AT, furthest.index())
                    .put(HEAD_BYTES, tail)
                    .array();
        }
    }

    private final ProofFolder proofs;
    private MemorySegment memory;

    Pledge(ProofFolder proofs, long run, long term, Position logEnd, List<NodeConfig> known) throws IOException {
        this.proofs = proofs;
        memory = proofs.begin(
                FILE,
                new Left(
                                run,
                                term,
                                logEnd,
                                known.stream().map(Pledge::addressOf).toList())
                        .toBytes());
    }

    /** For a run that nobody will resume. */
    static Pledge unkept() throws IOException {
        return new Pledge(ProofFolder.NONE, 0, 0, Position.NONE, List.of());
    }

    static Optional<Left> leftIn(ProofFolder proofs) throws IOException {
        return proofs.read(FILE)
                .filter(bytes -> bytes.limit() > HEAD_BYTES && bytes.getLong(FORMAT_AT) == FORMAT_VERSION)
                .map(bytes -> {
                    byte[] tail = new byte[bytes.limit() - HEAD_BYTES];
                    bytes.get(HEAD_BYTES, tail);
                    Decoder in = new Decoder(tail);
                    return new Left(
                            in.number(),
                            bytes.getLong(TERM_AT),
                            new Position(
                                    in.number(),
                                    in.number(),
                                    bytes.getLong(ENTRY_TERM_AT),
                                    bytes.getLong(ENTRY_INDEX_AT)),
                            in.list(Decoder::text));
                });
    }

    /**
     * Makes a pledge in that group name the next {@linkplain Runs run}, before the member asks for it, and returns that run. No run of
     * Ratis may be using the pledge.
     */
    static OptionalLong claimNextRun(ProofFolder proofs, long groupId) throws IOException {
        Left left = leftIn(proofs)
                .filter(held -> held.furthest.groupId() == groupId)
                .orElse(null);
        if (left == null) {
            return OptionalLong.empty();
        }
        proofs.begin(FILE, new Left(left.run + 1, left.term, left.furthest, left.addresses).toBytes());
        return OptionalLong.of(left.run + 1);
    }

    static void withdraw(ProofFolder proofs) throws IOException {
        proofs.drop(FILE);
    }

    synchronized void renewIfDeleted() throws IOException {
        if (proofs.wasDeleted(FILE)) {
            memory = proofs.begin(FILE, memory.toArray(ValueLayout.JAVA_BYTE));
        }
    }

    synchronized void enter(long term) {
        if (term > memory.get(NUMBER, TERM_AT)) {
            set(TERM_AT, term);
        }
    }

    synchronized void hold(long term, long index) {
        long heldTerm = memory.get(NUMBER, ENTRY_TERM_AT);
        if (term > heldTerm || (term == heldTerm && index > memory.get(NUMBER, ENTRY_INDEX_AT))) {
            // In this order, a crash between the two leaves no less than was promised before.
            set(ENTRY_TERM_AT, term);
            set(ENTRY_INDEX_AT, index);
        }
    }

    private void set(long offset, long value) {
        ORDERED.setVolatile(memory, offset, value);
    }

    private static String addressOf(NodeConfig node) {
        return node.id() + "@" + node.host() + ":" + node.raftPort();
    }
}
