package almanac.engine.lookup;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.copy.FloorNotes;
import almanac.engine.copy.FloorNotes.Source;
import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.port.Proof;
import almanac.engine.tenant.Tenant;
import almanac.engine.tenant.Token;
import almanac.format.bytes.Address;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * A node's {@link Proof}: how far its mirror has come, and the last changes on the way. Those let the next process
 * use the map of a node that was a moment behind. It also has the {@link FloorNotes}, and the revocations that the node knows of. The process may die between any two stores. Tasks only.
 */
final class Watermark {

    private static final long FORMAT = 4;

    /** There are two logs, which are filled in turn. One holds about a second of 4,000 commits. */
    static final int LOG_BYTES = 384 << 10;

    private static final int FORMAT_AT = 0;
    private static final int RUN_AT = 8;
    private static final int ERA_AT = 16;
    private static final int REVISION_AT = 24;
    private static final int CURRENT_LOG_AT = 32;
    private static final int LENGTHS_AT = 40;
    private static final int ALIVE_AT = 56;
    private static final int CURRENT_AS_OF_AT = 64;
    private static final int SAVED_MAP_AT = 72;
    private static final int REVOKED_THROUGH_AT = 80;
    private static final int HEARD_LENGTH_AT = 88;
    private static final int HEARD_AT = 96;

    /** For about 3,800 tokens. */
    private static final int HEARD_BYTES = 64 << 10;

    private static final long NOT_WHOLE = -1;
    private static final int STANDSTILLS_AT = HEARD_AT + HEARD_BYTES;

    /** As many tables as commit in a second of the full load. */
    private static final int MOST_STANDSTILLS = 4096;

    private static final int FLOORS_AT = STANDSTILLS_AT + MOST_STANDSTILLS * Long.BYTES;

    /** For each source. Tables that share a place get the highest of their floors. */
    private static final int FLOOR_PLACES = 16_384;

    private static final int LOGS_AT = FLOORS_AT + 2 * FLOOR_PLACES * Long.BYTES;

    /** All that a lookup rests on. Some other records hold rows, which no purge would reach here. */
    private static final List<String> LOGGED =
            List.of(Pointer.FAMILY.prefix(), Placement.FAMILY.prefix(), Token.FAMILY.prefix(), Tenant.FAMILY.prefix());

    private final MemorySegment memory;

    private Watermark(MemorySegment memory) {
        this.memory = memory;
    }

    /** One on the heap, which proves nothing. */
    static Watermark blank() {
        return new Watermark(MemorySegment.ofArray(new byte[LOGS_AT + 2 * LOG_BYTES]));
    }

    /**
     * Begins the next, after a barrier up to that revision.
     *
     * @param newestFloor the highest that this process has noted. Any above both is of a history that has ended
     */
    Watermark next(Proof proof, long run, long era, long revision, long newestFloor, List<String> heard) {
        Watermark draft = blank();
        draft.raiseRevokedThrough(Math.min(revokedThrough(), revision));
        draft.noteHeard(heard);
        draft.raiseOwnFloors(revision);
        for (int place = 0; place < FLOOR_PLACES; place++) {
            draft.raiseFloor(
                    Source.OTHER, place, Math.min(floor(Source.OTHER, place), Math.max(revision, newestFloor)));
        }
        draft.set(FORMAT_AT, FORMAT);
        draft.set(RUN_AT, run);
        draft.set(ERA_AT, era);
        draft.set(REVISION_AT, revision);
        return draft.continuedIn(proof);
    }

    /** A copy of what the last process left. */
    static Optional<Watermark> leftIn(Proof proof) {
        return proof.left()
                .filter(bytes -> bytes.length == LOGS_AT + 2 * LOG_BYTES)
                .map(bytes -> new Watermark(MemorySegment.ofArray(bytes)))
                .filter(watermark -> watermark.get(FORMAT_AT) == FORMAT);
    }

    Watermark continuedIn(Proof proof) {
        return new Watermark(proof.begin(memory.toArray(JAVA_BYTE)));
    }

    Watermark copy() {
        return new Watermark(MemorySegment.ofArray(memory.toArray(JAVA_BYTE)));
    }

    long floor(Source source, long tableHash) {
        return get(floorAt(source, tableHash));
    }

    void raiseFloor(Source source, long tableHash, long revision) {
        if (revision > floor(source, tableHash)) {
            set(floorAt(source, tableHash), revision);
        }
    }

    void raiseOwnFloors(long revision) {
        for (int place = 0; place < FLOOR_PLACES; place++) {
            raiseFloor(Source.OWN, place, revision);
        }
    }

    private static long floorAt(Source source, long tableHash) {
        long place = (source == Source.OWN ? 0L : FLOOR_PLACES) + Math.floorMod(tableHash, FLOOR_PLACES);
        return FLOORS_AT + place * Long.BYTES;
    }

    /** On a node without copies, the revision of the last revocation in its mirror. */
    long revokedThrough() {
        return get(REVOKED_THROUGH_AT);
    }

    void raiseRevokedThrough(long revision) {
        set(REVOKED_THROUGH_AT, Math.max(revokedThrough(), revision));
    }

    /** The tokens of whose end only other nodes have told. Empty if they were too many, or the process died while it noted them. */
    Optional<List<String>> heard() {
        long length = get(HEARD_LENGTH_AT);
        if (length == NOT_WHOLE) {
            return Optional.empty();
        }
        List<String> tokens = new ArrayList<>();
        for (Decoder in = new Decoder(memory.asSlice(HEARD_AT, length).toArray(JAVA_BYTE)); in.hasMore(); ) {
            tokens.add(in.text());
        }
        return Optional.of(tokens);
    }

    void noteHeard(List<String> tokens) {
        Encoder out = new Encoder();
        tokens.forEach(out::text);
        set(HEARD_LENGTH_AT, NOT_WHOLE);
        if (out.size() <= HEARD_BYTES) {
            MemorySegment.copy(out.array(), 0, memory, JAVA_BYTE, HEARD_AT, out.size());
            set(HEARD_LENGTH_AT, out.size());
        }
    }

    long run() {
        return get(RUN_AT);
    }

    long era() {
        return get(ERA_AT);
    }

    long revision() {
        return get(REVISION_AT);
    }

    void enterEra(long era) {
        set(ERA_AT, era);
    }

    /** In a remote zone, when its process was last seen to run, by {@link Proof#uptimeMillis}. Otherwise 0. */
    long aliveAtMillis() {
        return get(ALIVE_AT);
    }

    /** By the same clock, when its mirror was last known to be current. */
    long currentAsOfMillis() {
        return get(CURRENT_AS_OF_AT);
    }

    void noteAlive(long uptimeMillis, long currentAsOfMillis) {
        set(CURRENT_AS_OF_AT, currentAsOfMillis);
        set(ALIVE_AT, uptimeMillis);
    }

    /** The number of the {@link SavedMap}, or 0 if there is none that is up to date. */
    long savedMap() {
        return get(SAVED_MAP_AT);
    }

    void noteSavedMap(long number) {
        set(SAVED_MAP_AT, number);
    }

    /** Keeps a number other than 0, if there is room, until the result is run. */
    Runnable noteStandstill(long fingerprint) {
        OptionalLong free =
                standstillOffsets().filter(offset -> get(offset) == 0).findFirst();
        free.ifPresent(offset -> set(offset, fingerprint));
        return () -> free.ifPresent(offset -> set(offset, 0));
    }

    Set<Long> takeStandstills() {
        Set<Long> noted = standstillOffsets().mapToObj(this::get).collect(Collectors.toSet());
        standstillOffsets().forEach(offset -> set(offset, 0));
        return noted;
    }

    private static LongStream standstillOffsets() {
        return LongStream.iterate(STANDSTILLS_AT, offset -> offset < FLOORS_AT, offset -> offset + Long.BYTES);
    }

    /** Before the mirror shows them. What can't be logged leaves a gap, which only a later map bridges. */
    void note(Changes changes) {
        long after = revision();
        if (changes.revision() <= after) {
            return;
        }
        if (!changes.complete() && changes.changes().stream().noneMatch(Watermark::mayHoldRows)) {
            append(encode(after, changes));
        }
        set(REVISION_AT, changes.revision());
    }

    /** What takes a map at that revision to {@link #revision} or further. Empty if the logs don't reach back so far. */
    Optional<List<Changes>> stepsAfter(long revision) {
        List<Changes> steps = new ArrayList<>();
        long reached = revision;
        for (long log : new long[] {1 - get(CURRENT_LOG_AT), get(CURRENT_LOG_AT)}) {
            byte[] bytes = memory.asSlice(startOf(log), get(lengthAt(log))).toArray(JAVA_BYTE);
            for (Decoder in = new Decoder(bytes); in.position() < bytes.length; ) {
                long after = in.number();
                long through = in.number();
                List<Change> changes = read(in);
                // A map from within a step has some of its changes. All of them in order lead to the same end.
                if (after <= reached && reached < through) {
                    steps.add(new Changes(through, false, changes));
                    reached = through;
                }
            }
        }
        return reached >= revision() ? Optional.of(steps) : Optional.empty();
    }

    private static boolean mayHoldRows(Change change) {
        if (change.value() == null || !change.key().startsWith(Pointer.FAMILY.prefix())) {
            return false;
        }
        Pointer pointer = Pointer.FAMILY.decoder().apply(change.value());
        return pointer.version() > 0 && pointer.snapshot().address() instanceof Address.Inline;
    }

    private static byte[] encode(long after, Changes changes) {
        List<Change> logged = new ArrayList<>(changes.changes());
        logged.removeIf(change -> !isLogged(change.key()));
        Encoder out = new Encoder().number(after).number(changes.revision());
        return write(logged, out).toBytes();
    }

    static Encoder write(List<Change> changes, Encoder out) {
        return out.list(changes, (change, _) -> {
            out.text(change.key()).number(change.generation()).flag(change.value() != null);
            if (change.value() != null) {
                out.bytes(change.value());
            }
        });
    }

    static List<Change> read(Decoder in) {
        return in.list(_ -> new Change(in.text(), in.number(), in.flag() ? in.bytes() : null));
    }

    private static boolean isLogged(String key) {
        for (String prefix : LOGGED) {
            if (key.startsWith(prefix)) {
                return true;
            }
        }
        return false;
    }

    private void append(byte[] step) {
        if (step.length > LOG_BYTES) {
            return;
        }
        long log = get(CURRENT_LOG_AT);
        if (get(lengthAt(log)) + step.length > LOG_BYTES) {
            log = 1 - log;
            set(lengthAt(log), 0);
            set(CURRENT_LOG_AT, log);
        }
        long length = get(lengthAt(log));
        MemorySegment.copy(step, 0, memory, JAVA_BYTE, startOf(log) + length, step.length);
        set(lengthAt(log), length + step.length);
    }

    private static long startOf(long log) {
        return LOGS_AT + log * LOG_BYTES;
    }

    private static long lengthAt(long log) {
        return LENGTHS_AT + log * Long.BYTES;
    }

    private long get(long offset) {
        return memory.get(JAVA_LONG_UNALIGNED, offset);
    }

    private void set(long offset, long value) {
        VarHandle.releaseFence();
        memory.set(JAVA_LONG_UNALIGNED, offset, value);
        VarHandle.releaseFence();
    }
}
