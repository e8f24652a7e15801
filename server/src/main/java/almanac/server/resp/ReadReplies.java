package almanac.server.resp;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.lookup.Answer;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.server.resp.Reads.Part;
import almanac.server.resp.Reads.Read;
import org.jspecify.annotations.Nullable;

/** Writes and counts the replies to commands whose parts are settled, straight from the stored bytes. One for each loop. */
final class ReadReplies {
    /** What {@link #write} returns once a reply is whole. */
    static final int DONE = -1;

    /** The items before the rows in the reply to a {@code LOOKUP}. */
    private static final long LABELS = 3;

    private final RespWriter out;
    private final Meter meter;
    private Encoder json = new Encoder();

    ReadReplies(RespWriter out, Meter meter) {
        this.out = out;
        this.meter = meter;
    }

    /**
     * Writes about a slice of a reply, from one of its items on: a key or a field, the first being 0. Returns the item
     * with which to go on.
     */
    int write(Reads reads, Read read, int firstItem) {
        int start = out.size();
        Problem problem = firstItem == 0 ? problemOf(reads, read) : null;
        if (problem != null) {
            out.error(problem);
            return DONE;
        }
        int items = items(read);
        int item = firstItem;
        if (item == 0) {
            head(reads, read, items);
        }
        if (read.form() == Form.LOOKUP) {
            item = rows(reads.partOf(read.firstKey()), reads.placeOf(read.firstKey()), item, items, read.resp3());
        } else {
            do {
                item(reads, read, item++);
            } while (item < items && out.size() - start < Turn.SLICE_BYTES);
        }
        if (!read.form().hasFields()) {
            reads.partOf(read.firstKey()).table.bytesPerKey = (out.size() - start) / (item - firstItem);
        }
        return item < items ? item : DONE;
    }

    /**
     * Writes and counts about a slice of the replies to commands that {@linkplain ReadList#isRepeat repeat} one that has just been
     * answered. Returns the first that it leaves.
     */
    int writeLike(Reads reads, int first, long nanos) {
        Read read = reads.commands.get(first);
        Part part = reads.partOf(read.firstKey());
        Answer answer = part.answer;
        if (answer == null) {
            return first;
        }
        Labels labels = part.labels();
        int columns = answer.schema().columns().size();
        int firstPlace = reads.placeOf(read.firstKey());
        int count = 0;
        for (int end = out.size() + Turn.SLICE_BYTES;
                out.size() < end && reads.commands.isRepeat(first + count);
                count++) {
            if (read.form() == Form.LOOKUP) {
                out.head('*', LABELS + 1);
                labels.writeOfLookup(out);
                row(part.keys(), answer, firstPlace + count, columns, read.resp3());
            } else {
                write(reads, reads.commands.get(first + count), 0);
            }
        }
        meter.commands(part.table.tally, count, nanos);
        meter.keys(part.table.tally, count, answer.rows().countFound(firstPlace, firstPlace + count));
        return first + count;
    }

    /** Once for each command, when its reply is whole. */
    void count(Reads reads, Read read, long nanos) {
        Part first = reads.partOf(read.firstKey());
        meter.commands(first.table.tally, 1, nanos);
        Part failed = failedPart(reads, read);
        if (failed != null) {
            failed.table.tally.refused(requireNonNull(failed.problem).code());
            return;
        }
        if (read.form() == Form.LOOKUP) {
            int keys = read.endKey() - read.firstKey();
            int place = reads.placeOf(read.firstKey());
            meter.keys(
                    first.table.tally, keys, requireNonNull(first.answer).rows().countFound(place, place + keys));
            return;
        }
        for (int key = read.firstKey(); key < read.endKey(); key++) {
            Part part = reads.partOf(key);
            meter.keys(part.table.tally, 1, isFound(part, reads.placeOf(key)) ? 1 : 0);
        }
    }

    private static @Nullable Problem problemOf(Reads reads, Read read) {
        Part failed = failedPart(reads, read);
        return failed == null ? null : failed.problem;
    }

    /** To Redis's own commands a missing table is a missing row. */
    private static @Nullable Part failedPart(Reads reads, Read read) {
        for (int key = read.firstKey(), end = Reads.endOfParts(read); key < end; key++) {
            Part part = reads.partOf(key);
            if (part.problem != null
                    && (read.form() == Form.LOOKUP || part.problem.code() != ErrorCode.TABLE_NOT_FOUND)) {
                return part;
            }
        }
        return null;
    }

    private static int items(Read read) {
        return read.form().hasFields()
                ? read.fields().size()
                : read.form() == Form.EXISTS ? 1 : read.endKey() - read.firstKey();
    }

    private void head(Reads reads, Read read, int items) {
        if (read.form() == Form.LOOKUP) {
            out.head('*', LABELS + items);
            reads.partOf(read.firstKey()).labels().writeOfLookup(out);
        } else if (read.form() == Form.MGET || read.form() == Form.HMGET) {
            out.head('*', items);
        }
    }

    /** The keys of one {@code LOOKUP} are neighbours in their part. */
    private int rows(Part part, int firstPlace, int firstItem, int items, boolean resp3) {
        Answer answer = requireNonNull(part.answer);
        Keys keys = part.keys();
        int columns = answer.schema().columns().size();
        int end = out.size() + Turn.SLICE_BYTES;
        int item = firstItem;
        do {
            row(keys, answer, firstPlace + item, columns, resp3);
        } while (++item < items && out.size() < end);
        return item;
    }

    private void row(Keys keys, Answer answer, int place, int columns, boolean resp3) {
        if (answer.rows().found(place)) {
            out.row(keys, answer.rows(), place, columns, answer.schema().keyIndex());
        } else {
            out.nil(resp3);
        }
    }

    private void item(Reads reads, Read read, int item) {
        int key = read.firstKey() + (read.form().hasFields() ? 0 : item);
        Part part = reads.partOf(key);
        int place = reads.placeOf(key);
        if (read.form() == Form.EXISTS) {
            out.head(':', countFound(reads, read));
        } else if (read.form() == Form.HGETALL) {
            map(part, place, read.resp3());
        } else if (!isFound(part, place)) {
            out.nil(read.resp3());
        } else if (read.form().hasFields()) {
            field(part, place, read.fields().get(item), read.resp3());
        } else {
            json.clear();
            part.labels()
                    .json()
                    .write(json, part.keys(), requireNonNull(part.answer).rows(), place);
            out.bulk(json.array(), 0, json.size());
            json = json.size() > Turn.SLICE_BYTES ? new Encoder() : json;
        }
    }

    private void map(Part part, int place, boolean resp3) {
        if (isFound(part, place)) {
            byte[][] names = part.labels().startMap(out, resp3);
            values(part.keys(), requireNonNull(part.answer), place, 0, names.length, names);
            part.labels().endMap(out);
        } else {
            out.map(0, resp3);
        }
    }

    private void field(Part part, int place, String field, boolean resp3) {
        int column = part.labels().positionOf(field);
        if (column < 0) {
            part.labels().writeOther(out, field, resp3);
        } else {
            values(part.keys(), requireNonNull(part.answer), place, column, column + 1, null);
        }
    }

    /** Some neighbouring columns of a row, each after its name if there are names. */
    private void values(Keys keys, Answer answer, int place, int from, int to, byte @Nullable [][] names) {
        Rows rows = answer.rows();
        int keyIndex = answer.schema().keyIndex();
        int position = rows.start(place);
        for (int column = 0; column < to; column++) {
            byte[] source = keys.bytes();
            int start = keys.start(place);
            int length = keys.ends()[place] - start;
            if (column != keyIndex) {
                source = rows.bytes();
                start = position + 1;
                length = source[position];
                if (length < 0) {
                    Decoder cell = new Decoder(source, position);
                    length = cell.count();
                    start = cell.position();
                }
                position = start + length;
            }
            if (names != null) {
                out.raw(names[column]);
            }
            if (column >= from) {
                out.bulk(source, start, length);
            }
        }
    }

    private static int countFound(Reads reads, Read read) {
        int found = 0;
        for (int key = read.firstKey(); key < read.endKey(); key++) {
            found += isFound(reads.partOf(key), reads.placeOf(key)) ? 1 : 0;
        }
        return found;
    }

    private static boolean isFound(Part part, int place) {
        return part.answer != null && part.answer.rows().found(place);
    }
}
