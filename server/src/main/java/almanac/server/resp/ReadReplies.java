package almanac.server.resp;

import almanac.engine.copy.Shape;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Queries;
import almanac.engine.lookup.Queries.Verdict;
import almanac.engine.lookup.Query;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.bytes.Words;
import almanac.format.cells.Schema;
import almanac.server.http.RowJson;
import almanac.server.resp.Reads.Read;

/** Writes and counts the replies to commands whose queries are settled, straight from the stored bytes. One for each loop. */
final class ReadReplies {
    /** What {@link #write} returns once a reply is whole. */
    static final int DONE = -1;

    /** The items before the rows in the reply to a {@code LOOKUP}. */
    private static final long LABELS = 3;

    private static final int NONE = -1;

    private final RespWriter out;
    private final Meter meter;
    private final RespMetrics metrics;

    ReadReplies(RespWriter out, Meter meter, RespMetrics metrics) {
        this.out = out;
        this.meter = meter;
        this.metrics = metrics;
    }

    /**
     * Writes about a slice of a reply, from one of its items on: a key or a field, the first being 0. Returns the item
     * with which to go on.
     */
    int write(Reads reads, Read read, int firstItem) {
        reads.takeAnswers();
        Queries queries = reads.queries;
        int start = out.size();
        int failed = firstItem == 0 ? failedQuery(reads, read) : NONE;
        if (failed != NONE) {
            out.error(queries.problem(failed));
            return DONE;
        }
        int items = items(read);
        int item = firstItem;
        if (item == 0) {
            head(queries, read, items);
        }
        if (read.form() == Form.LOOKUP) {
            item = rows(queries, read, item, items);
        } else if (read.form() == Form.MGET || read.form() == Form.GET) {
            item = jsonRows(queries, read, item, items);
        } else {
            do {
                item(queries, read, item++);
            } while (item < items && out.size() - start < Turn.SLICE_BYTES);
        }
        if (!read.form().hasFields()) {
            read.asker().bytesPerKey = (out.size() - start) / (item - firstItem);
        }
        return item < items ? item : DONE;
    }

    /**
     * Writes and counts about a slice of the replies to commands that {@linkplain ReadList#isRepeat repeat} one that has just been
     * answered. Returns the first that it leaves.
     */
    int writeLike(Reads reads, int first, long nanos) {
        Read read = reads.commands.get(first);
        Queries queries = reads.queries;
        int query = reads.firstQuery(read);
        if (!queries.hasRows(query)) {
            return first;
        }
        byte[] head = read.form() == Form.LOOKUP ? out.record(() -> head(queries, read, 1)) : null;
        int count = 0;
        for (int end = out.size() + Turn.SLICE_BYTES;
                out.size() < end && reads.commands.isRepeat(first + count);
                count++) {
            if (head != null) {
                out.raw(head);
                row(queries, read.firstKey() + count, queries.shape(query), queries.cells(query), read.resp3());
            } else {
                write(reads, reads.commands.get(first + count), 0);
            }
        }
        meter.commands(queries.tenant(query), count, nanos);
        meter.keys(queries.tenant(query), count, countFound(queries, read.firstKey(), read.firstKey() + count));
        return first + count;
    }

    /** Once for each command, when its reply is whole. */
    void count(Reads reads, Read read, long nanos) {
        Queries queries = reads.queries;
        int query = reads.firstQuery(read);
        meter.commands(queries.tenant(query), 1, nanos);
        int failed = failedQuery(reads, read);
        if (failed != NONE) {
            TableName table = queries.tableIfPossible(failed);
            metrics.tallyOf(table == null ? read.asker().payer() : table.tenant())
                    .refused(queries.problem(failed).code());
            return;
        }
        meter.keys(queries, read.firstKey(), read.endKey());
    }

    /** To Redis's own commands a missing table is a missing row. */
    private static int failedQuery(Reads reads, Read read) {
        Queries queries = reads.queries;
        int end = reads.endQuery(read);
        for (int query = queries.firstWithoutRows(reads.firstQuery(read), end); query < end; query++) {
            if (!queries.hasRows(query) && (read.form() == Form.LOOKUP || queries.verdict(query) != Verdict.NO_TABLE)) {
                return query;
            }
        }
        return NONE;
    }

    private static int items(Read read) {
        return read.form().hasFields()
                ? read.fields().size()
                : read.form() == Form.EXISTS ? 1 : read.endKey() - read.firstKey();
    }

    private void head(Queries queries, Read read, int items) {
        if (read.form() == Form.LOOKUP) {
            int query = queries.queryOf(read.firstKey());
            Shape shape = queries.shape(query);
            out.head('*', LABELS + items);
            out.head(':', queries.version(query));
            out.head(':', queries.isStale(query) ? 1 : 0);
            out.row(shape.names, 0, 0, shape.names, Span.of(0, shape.namesBytes), shape.columns, NONE);
        } else if (read.form() == Form.MGET || read.form() == Form.HMGET) {
            out.head('*', items);
        }
    }

    private int rows(Queries queries, Read read, int firstItem, int items) {
        int query = queries.queryOf(read.firstKey());
        Shape shape = queries.shape(query);
        byte[] cells = queries.cells(query);
        int end = out.size() + Turn.SLICE_BYTES;
        int item = firstItem;
        do {
            row(queries, read.firstKey() + item, shape, cells, read.resp3());
        } while (++item < items && out.size() < end);
        return item;
    }

    private void row(Queries queries, int key, Shape shape, byte[] cells, boolean resp3) {
        long span = queries.span(key);
        if (span == Span.ABSENT) {
            out.nil(resp3);
        } else {
            out.row(
                    queries.keyBytes(),
                    queries.keyStart(key),
                    queries.keyLength(key),
                    cells,
                    span,
                    shape.columns,
                    shape.keyIndex);
        }
    }

    private void item(Queries queries, Read read, int item) {
        int key = read.firstKey() + (read.form().hasFields() ? 0 : item);
        if (read.form() == Form.EXISTS) {
            out.head(':', countFound(queries, read.firstKey(), read.endKey()));
        } else if (read.form() == Form.HGETALL) {
            map(queries, key, read.resp3());
        } else if (!queries.isFound(key)) {
            out.nil(read.resp3());
        } else {
            field(queries, key, read.fields().get(item), read.resp3());
        }
    }

    private int jsonRows(Queries queries, Read read, int firstItem, int items) {
        byte[] keys = queries.keyBytes();
        int[] keyEnds = queries.keyEnds();
        long[] spans = queries.spans();
        int end = out.size() + Turn.SLICE_BYTES;
        int key = read.firstKey() + firstItem;
        int start = queries.keyStart(key);
        do {
            Query query = queries.get(queries.queryOf(key));
            if (spans[key] == Span.ABSENT || !query.hasRows()) {
                out.nil(read.resp3());
            } else {
                json(queries, query, keys, start, keyEnds[key] - start, spans[key]);
            }
            start = keyEnds[key++];
        } while (key < read.firstKey() + items && out.size() < end);
        return key - read.firstKey();
    }

    private void json(Queries queries, Query query, byte[] keys, int keyStart, int keyLength, long span) {
        Shape shape = query.shape();
        byte[] cells = queries.cells(query);
        long version = query.version();
        int bytes = RowJson.plainBytes(shape, keyLength, span) + Labels.jsonBytes(version);
        int start = out.beginBulk(bytes, RowJson.SPARE_BYTES + Labels.JSON_BYTES);
        int end = RowJson.beginIfPlain(out.array(), start, shape, keys, keyStart, keyLength, cells, span);
        if (end >= 0) {
            out.endBulk(start, bytes, Labels.endJson(out.array(), end, shape, version, query.isStale()) - start);
            return;
        }
        Encoder row = new Encoder(bytes);
        RowJson.begin(row, shape, keys, keyStart, keyLength, cells, span);
        row.reserve(Labels.JSON_BYTES);
        out.bulk(row.array(), 0, Labels.endJson(row.array(), row.size(), shape, version, query.isStale()));
    }

    private void map(Queries queries, int key, boolean resp3) {
        if (!queries.isFound(key)) {
            out.map(0, resp3);
            return;
        }
        int query = queries.queryOf(key);
        Shape shape = queries.shape(query);
        out.map(shape.columns + Labels.count(shape), resp3);
        byte[] cells = queries.cells(query);
        int name = 0;
        int cell = Span.start(queries.span(key));
        for (int column = 0; column < shape.columns; column++) {
            name = writeCell(shape.names, name);
            if (column == shape.keyIndex) {
                out.bulk(queries.keyBytes(), queries.keyStart(key), queries.keyLength(key));
            } else {
                cell = writeCell(cells, cell);
            }
        }
        Labels.endMap(out, shape, queries.version(query), queries.isStale(query));
    }

    private void field(Queries queries, int key, String field, boolean resp3) {
        int query = queries.queryOf(key);
        Shape shape = queries.shape(query);
        int column = shape.positionOf(field);
        if (column < 0 && !Labels.isLabel(field)) {
            column = Schema.indexOf(shape.schema.columns(), field);
        }
        if (column < 0) {
            Labels.writeField(out, field, queries.version(query), queries.isStale(query), resp3);
        } else if (column == shape.keyIndex) {
            out.bulk(queries.keyBytes(), queries.keyStart(key), queries.keyLength(key));
        } else {
            byte[] cells = queries.cells(query);
            int cell = Span.start(queries.span(key));
            for (int before = shape.schema.cellOf(column); before > 0; before--) {
                int length = Words.number(cells, cell);
                cell += Encoder.numberBytes(length) + length;
            }
            writeCell(cells, cell);
        }
    }

    /** Returns where the next starts. */
    private int writeCell(byte[] cells, int position) {
        int length = Words.number(cells, position);
        int start = position + Encoder.numberBytes(length);
        out.bulk(cells, start, length);
        return start + length;
    }

    private static int countFound(Queries queries, int firstKey, int endKey) {
        int found = 0;
        for (int key = firstKey; key < endKey; key++) {
            found += queries.isFound(key) ? 1 : 0;
        }
        return found;
    }
}
