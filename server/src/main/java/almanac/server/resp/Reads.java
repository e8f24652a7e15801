package almanac.server.resp;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Answer;
import almanac.engine.lookup.Lookups;
import almanac.engine.tenant.Grant;
import almanac.format.bytes.Words;
import almanac.format.cells.Keys;
import almanac.server.http.Failures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Commands that read rows, with their keys sorted by table, so that each table is probed once and its cache misses overlap.
 * An event loop gathers the small commands of all its connections in one, and a command that is large or must wait gets
 * one to itself.
 */
final class Reads {
    /** One command. Its keys are those from {@code firstKey} up to {@code endKey}. */
    record Read(
            RespConnection asker,
            Grant grant,
            Form form,
            boolean resp3,
            long minVersion,
            List<String> fields,
            int firstKey,
            int endKey) {
        /** The same for the keys so many places later. */
        Read movedBy(int keys) {
            return new Read(asker, grant, form, resp3, minVersion, fields, firstKey + keys, endKey + keys);
        }
    }

    /** The keys of one table, and in the end its answer or its problem. */
    static final class Part {
        final AskedTable table;
        private final Reads of;
        private final int number;
        private int count;
        private int bytes;
        long minVersion;
        private @Nullable Keys keys;
        private @Nullable Labels labels;

        @Nullable
        Answer answer;

        @Nullable
        Problem problem;

        /** Its rows, if they have been asked of other nodes' shards along with other commands'. Empty if that came to nothing. */
        @Nullable
        CompletableFuture<Optional<Answer>> coming;

        private Part(AskedTable table, Reads of) {
            this.table = table;
            this.of = of;
            this.number = of.parts.size();
        }

        Keys keys() {
            return requireNonNull(keys);
        }

        /** A name that no table can have needs no answer. */
        boolean isSettled() {
            return answer != null || problem != null || table.name == null;
        }

        Labels labels() {
            if (labels == null) {
                Answer given = requireNonNull(answer);
                labels = table.labels;
                if (labels == null || !labels.areOf(given)) {
                    labels = new Labels(given);
                    table.labels = labels.areSmall() ? labels : null;
                }
            }
            return labels;
        }
    }

    final ReadList commands = new ReadList();
    final List<Part> parts = new ArrayList<>();

    private final byte[] keyBytes;
    private final int[] keyEnds;
    private final int[] partOfKey;
    private final int[] placeInPart;

    /** The parts again, since a list costs a check of the type for each key. */
    private Part[] numbered = new Part[1];

    private int keyCount;
    private int size;
    private long expectedBytes;

    Reads(int mostKeys, int mostKeyBytes) {
        keyBytes = new byte[mostKeyBytes + Bytes.SLACK];
        keyEnds = new int[mostKeys];
        partOfKey = new int[mostKeys];
        placeInPart = new int[mostKeys];
    }

    boolean hasRoomFor(int keys, int bytes) {
        return keyCount + keys <= keyEnds.length && size + bytes + Bytes.SLACK <= keyBytes.length;
    }

    int keyCount() {
        return keyCount;
    }

    /** About what the replies will hold, going by each table's last. */
    long expectedBytes() {
        return expectedBytes;
    }

    /** Where a table's keys go. */
    Part partFor(AskedTable table, long minVersion) {
        Part part = table.part;
        if (part == null || !part.of.equals(this)) {
            part = new Part(table, this);
            numbered = part.number < numbered.length ? numbered : Arrays.copyOf(numbered, 2 * part.number);
            numbered[part.number] = part;
            parts.add(part);
            table.part = part;
        }
        part.minVersion = Math.max(part.minVersion, minVersion);
        return part;
    }

    void addKey(Part part, byte[] source, int from, int sentLength) {
        int length = storedLength(sentLength);
        Words.copy(source, from, keyBytes, size, length);
        keyEnds[keyCount] = size + length;
        partOfKey[keyCount] = part.number;
        placeInPart[keyCount] = part.count;
        added(part, 1, length);
    }

    /** Adds a command's arguments between two numbers as keys, as {@link #addKey} does. */
    void addKeys(Part part, RespParser command, int from, int to) {
        byte[] source = command.array();
        int at = size;
        int key = keyCount;
        for (int argument = from; argument < to; argument++, key++) {
            int length = storedLength(command.length(argument));
            Words.copy(source, command.start(argument), keyBytes, at, length);
            at += length;
            keyEnds[key] = at;
            partOfKey[key] = part.number;
            placeInPart[key] = part.count + argument - from;
        }
        added(part, to - from, at - size);
    }

    /**
     * Adds the next commands for as long as they are the last one again but for their last argument, which is their only key, and of
     * the same table. What was checked for the last holds for them. Returns whether the parser is left at one that is yet to be added.
     */
    boolean addRepeats(RespParser command) {
        Read last = commands.getLast();
        Part part = partOf(last.firstKey());
        int argument = command.count() - 1;
        int prefix = last.form() == Form.LOOKUP ? 0 : part.table.spelling.length + 1;
        while (command.nextLike()) {
            int from = command.start(argument);
            int length = command.length(argument);
            if (expectedBytes >= Turn.SLICE_BYTES
                    || !hasRoomFor(1, length)
                    || (prefix > 0 && !part.table.starts(command.array(), from, length))) {
                return true;
            }
            addKey(part, command.array(), from + prefix, length - prefix);
            commands.repeatLast();
        }
        return false;
    }

    private void added(Part part, int keys, int bytes) {
        size += bytes;
        keyCount += keys;
        part.count += keys;
        part.bytes += bytes;
        expectedBytes += (long) keys * part.table.bytesPerKey;
    }

    /** A key that is too long for any row to have goes in as the empty one, which none has either. */
    private static int storedLength(int sentLength) {
        return sentLength > Limits.KEY_BYTES ? 0 : sentLength;
    }

    /** Takes back the last command. */
    void removeLast() {
        removeKeysFrom(commands.removeLast().firstKey());
    }

    /** Takes back the keys from that one on, of a command that was refused. */
    void removeKeysFrom(int firstKey) {
        while (keyCount > firstKey) {
            Part part = partOf(--keyCount);
            part.count--;
            expectedBytes -= part.table.bytesPerKey;
            part.bytes -= size - keyStart(keyCount);
            size = keyStart(keyCount);
        }
    }

    Part partOf(int key) {
        return numbered[partOfKey[key]];
    }

    /** Which of its part's keys it is. */
    int placeOf(int key) {
        return placeInPart[key];
    }

    /** Where the keys end that may each have another part. Those of a {@code LOOKUP} all have the first one's. */
    static int endOfParts(Read read) {
        return read.form() == Form.LOOKUP ? read.firstKey() + 1 : read.endKey();
    }

    boolean isSettled(Read read) {
        for (int key = read.firstKey(), end = endOfParts(read); key < end; key++) {
            if (!partOf(key).isSettled()) {
                return false;
            }
        }
        return true;
    }

    /** Settles the parts that this node can at once, as long as that is light work. No keys can be added after it. */
    void probe(Lookups lookups) {
        sortKeys();
        long bytes = 0;
        for (Part part : parts) {
            TableName table = part.table.name;
            if (table == null || part.count == 0 || part.coming != null || bytes > Limits.LIGHT_BYTES) {
                continue;
            }
            try {
                Answer answer = lookups.tryHere(table, part.keys(), part.minVersion);
                part.answer = answer;
                part.problem = answer == null ? lookups.tryAbsent(table, part.count, part.minVersion) : null;
                bytes += answer == null
                        ? 0
                        : answer.bytes() + (long) part.count * (Limits.LIGHT_BYTES / Limits.LIGHT_KEYS);
            } catch (RuntimeException failure) {
                part.problem = Failures.problemOf(failure);
            }
        }
    }

    /** After {@link #probe}: asks for each sharded table's keys at once, however many commands they are of. */
    void askShards(Lookups lookups) {
        long bytes = 0;
        for (Part part : parts) {
            TableName table = part.table.name;
            if (table != null && part.count > 1 && commands.size() > 1 && !part.isSettled()) {
                try {
                    part.coming = lookups.tryShards(table, part.keys(), part.minVersion);
                } catch (RuntimeException failure) {
                    part.problem = Failures.problemOf(failure);
                }
                Answer own = part.coming == null
                        ? null
                        : part.coming.getNow(Optional.empty()).orElse(null);
                if (own != null && bytes <= Limits.LIGHT_BYTES) {
                    bytes += own.bytes();
                    part.answer = own;
                    part.coming = null;
                }
            }
        }
    }

    /** Where the {@linkplain ReadRun run} ends that starts with that command. It is empty unless all its rows are coming together. */
    int endOfRun(int first) {
        Read read = commands.get(first);
        Part part = partOf(read.firstKey());
        int end = first;
        while (part.coming != null && end < commands.size() && isLike(commands.get(end), read, part)) {
            end++;
        }
        return end;
    }

    private boolean isLike(Read read, Read first, Part part) {
        for (int key = read.firstKey(), end = endOfParts(read); key < end; key++) {
            if (partOfKey[key] != part.number) {
                return false;
            }
        }
        return read.asker().equals(first.asker()) && read.grant().equals(first.grant());
    }

    /** A run by itself, with its own rows of those that are coming. */
    Reads run(int first, int end) {
        int firstKey = commands.get(first).firstKey();
        int endKey = commands.get(end - 1).endKey();
        Part all = partOf(firstKey);
        Reads run = new Reads(endKey - firstKey, keyStart(endKey) - keyStart(firstKey));
        Part own = run.partFor(all.table, 0);
        for (int key = firstKey; key < endKey; key++) {
            run.addKey(own, keyBytes, keyStart(key), keyEnds[key] - keyStart(key));
        }
        for (int command = first; command < end; command++) {
            run.commands.add(commands.get(command).movedBy(-firstKey));
        }
        run.sortKeys();
        int[] places = Arrays.copyOfRange(placeInPart, firstKey, endKey);
        own.coming = own.count == all.count
                ? all.coming
                : requireNonNull(all.coming).thenApply(answer -> answer.map(rows -> rows.at(places)));
        return run;
    }

    /** Hands one of its commands, by itself, its own rows of those that are coming. For one that is put off they might be too old. */
    private void share(Read read, Reads alone) {
        for (int first = 0; first < alone.keyCount; first++) {
            CompletableFuture<Optional<Answer>> all = partOf(read.firstKey() + first).coming;
            Part own = alone.partOf(first);
            if (all != null && own.coming == null) {
                int[] places = new int[own.count];
                for (int key = first; key < alone.keyCount; key++) {
                    if (alone.partOf(key).equals(own)) {
                        places[alone.placeOf(key)] = placeOf(read.firstKey() + key);
                    }
                }
                own.coming = all.thenApply(answer -> answer.map(rows -> rows.at(places)));
            }
        }
    }

    /** One of its commands by itself, not yet probed. What was found for it here no longer counts against a rate. */
    Reads only(Read read, Lookups lookups, boolean runsAtOnce) {
        for (int key = read.firstKey(); key < read.endKey(); key++) {
            Part part = partOf(key);
            if (part.answer != null || (part.coming != null && !runsAtOnce)) {
                lookups.giveBack(requireNonNull(part.table.name), 1);
            }
        }
        Reads alone = copyOf(read);
        if (runsAtOnce) {
            share(read, alone);
        }
        return alone;
    }

    /** One of its commands, with nothing that was found for it. */
    Reads copyOf(Read read) {
        Reads alone = new Reads(read.endKey() - read.firstKey(), keyStart(read.endKey()) - keyStart(read.firstKey()));
        for (int key = read.firstKey(); key < read.endKey(); key++) {
            Part own = alone.partFor(partOf(key).table, read.minVersion());
            alone.addKey(own, keyBytes, keyStart(key), keyEnds[key] - keyStart(key));
        }
        alone.commands.add(read.movedBy(-read.firstKey()));
        alone.closeParts();
        return alone;
    }

    void clear() {
        closeParts();
        commands.clear();
        Arrays.fill(numbered, 0, parts.size(), null);
        parts.clear();

        keyCount = 0;
        size = 0;
        expectedBytes = 0;
    }

    /** The memory that it holds besides its parts. */
    long heldBytes() {
        long bytes = keyBytes.length + 3L * Integer.BYTES * keyEnds.length;
        for (Read read : commands) {
            bytes += 64;
            for (String field : read.fields()) {
                bytes += 48 + 2L * field.length();
            }
        }
        return bytes;
    }

    void closeParts() {
        for (Part part : parts) {
            part.table.part = part.equals(part.table.part) ? null : part.table.part;
        }
    }

    private void sortKeys() {
        closeParts();
        if (parts.size() == 1) {
            byte[] bytes = Arrays.copyOf(keyBytes, size + Bytes.SLACK);
            parts.getFirst().keys = new Keys(bytes, Arrays.copyOf(keyEnds, keyCount));
            return;
        }
        for (Part part : parts) {
            part.keys = new Keys(new byte[part.bytes + Bytes.SLACK], new int[part.count]);
        }
        for (int key = 0; key < keyCount; ) {
            key = copyNeighbours(key);
        }
    }

    /** Copies a key to its part, with those right after it that have the same. Returns the next. */
    private int copyNeighbours(int first) {
        Keys keys = partOf(first).keys();
        int[] ends = keys.ends();
        int from = keyStart(first);
        int to = keys.start(placeInPart[first]);
        int key = first;
        for (; key < keyCount && partOfKey[key] == partOfKey[first]; key++) {
            ends[placeInPart[key]] = keyEnds[key] - from + to;
        }
        Words.copy(keyBytes, from, keys.bytes(), to, keyStart(key) - from);
        return key;
    }

    private int keyStart(int key) {
        return key == 0 ? 0 : keyEnds[key - 1];
    }
}
