package almanac.server.sort;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.format.Decoder;
import almanac.format.KeyHash;
import java.util.Arrays;
import java.util.List;

/** Finds the lines of two differing rows with one key, in the runs that have kept their lines. */
final class DuplicateLines {
    /** Lines take four bytes a row, so only this much of an upload keeps them. */
    static final int KEPT_BYTES = 32 << 20;

    private static final String CURE = " Remove all but one, or pass duplicates=first or duplicates=last."
            + " A new table is keyed by its first column, unless you pass key=.";

    private DuplicateLines() {}

    static AlmanacException refusal(String key) {
        return ErrorCode.DUPLICATE_KEY
                .because("The key \"" + key + "\" is in several rows that differ." + CURE)
                .with("key", key);
    }

    /** The same refusal, with the lines if both are known. */
    static AlmanacException locate(AlmanacException refusal, List<Run> runs, KeyHash hash) {
        String key = String.valueOf(refusal.problem().details().get("key"));
        byte[] wanted = key.getBytes(UTF_8);
        int slot = KeyHash.partition(hash.of(wanted), Run.SLOT_BITS);
        byte[] first = null;
        long firstLine = 0;
        for (Run any : runs) {
            if (!(any instanceof MemoryRun run && run.hasLines())) {
                continue;
            }
            long[] marks = run.marks(slot, slot + 1);
            byte[] records = new byte[Run.bytes(marks[1] - marks[0])];
            run.read(Run.bytes(marks[0]), records, 0, records.length);
            for (int row = Run.rows(marks[0]), end = 0; end < records.length; row++) {
                Decoder lengths = new Decoder(records, end);
                int keyLength = lengths.count();
                int valueLength = lengths.count();
                int valueStart = lengths.position() + keyLength;
                end = valueStart + valueLength;
                if (!Arrays.equals(records, lengths.position(), valueStart, wanted, 0, wanted.length)) {
                    continue;
                }
                byte[] value = Arrays.copyOfRange(records, valueStart, end);
                if (first == null) {
                    first = value;
                    firstLine = run.line(row);
                } else if (!Arrays.equals(first, value)) {
                    return refusal(key, firstLine, run.line(row));
                }
            }
        }
        return refusal;
    }

    private static AlmanacException refusal(String key, long firstLine, long line) {
        return ErrorCode.DUPLICATE_KEY
                .because("Line " + line + ": the row differs from the one on line " + firstLine
                        + ", but has the same key, \"" + key + "\"." + CURE)
                .with("key", key)
                .with("line", line)
                .with("part", 1);
    }
}
