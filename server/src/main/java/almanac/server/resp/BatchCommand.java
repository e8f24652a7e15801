package almanac.server.resp;

import almanac.engine.copy.Shape;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Pass;
import almanac.engine.lookup.Queries;
import almanac.engine.lookup.Query;
import almanac.engine.tenant.Grant;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.bytes.Words;

/**
 * Runs {@code BATCH}, whose argument and reply are binary. It never waits: a query that would is told so, and its client asks again
 * by {@code LOOKUP}. The server's README has the format. One for each loop.
 */
final class BatchCommand {
    private static final int ROWS = 0;
    private static final int LATER = 1;
    private static final int NO_TABLE = 2;
    private static final int FAILED = 3;
    private static final int STALE = 4;
    private static final int WITH_COLUMNS = 8;

    /** With {@link #NO_TABLE}. Clients of release 0.4.0 take no further bit, and ignore this one there. */
    private static final int NEVER_MADE = 8;

    /** The flags, the version, and what a copy may write past its end. */
    private static final int RESULT_BYTES = 1 + 10 + Bytes.SLACK;

    private static final int MOST_LENGTH_BYTES = 5;
    private static final int FEW_KEYS = 16;

    private final Pass pass;
    private final RespWriter out;
    private final Meter meter;
    private final RespMetrics metrics;
    private Queries queries = newQueries();

    /** For each query, that of the columns which its client has. */
    private final long[] digests = new long[Limits.LIGHT_KEYS];

    private Encoder reply = new Encoder();

    /** Where the argument has been read to, and where it ends. */
    private int position;

    private int end;

    BatchCommand(Pass pass, RespWriter out, Meter meter, RespMetrics metrics) {
        this.pass = pass;
        this.out = out;
        this.meter = meter;
        this.metrics = metrics;
    }

    private static Queries newQueries() {
        return new Queries(Queries.Later.RETURNED, FEW_KEYS, FEW_KEYS, 0);
    }

    /** Writes the reply, or throws the refusal of the whole. */
    void run(RespParser command, Session session, OpenReads open, long sinceNanos) {
        Grant grant = session.requireToken();
        Session.expect(Form.BATCH.fits(command) && command.length(1) > 0, Form.BATCH.usage);
        try {
            position = command.start(1);
            end = position + command.length(1);
            while (position < end) {
                addQuery(command.array(), grant);
            }
            if (!open.isEmpty()) {
                putOffBehind(open);
            }
            pass.answer(queries);
            meter.load(queries);
            for (int query = 0; query < queries.count(); query++) {
                write(query, session);
            }
            out.bulk(reply.array(), 0, reply.size());
            meter.commands(queries.tenant(0), 1, System.nanoTime() - sinceNanos);
        } finally {
            queries = command.length(1) > Limits.LIGHT_BYTES ? newQueries() : queries;
            queries.clear();
            reply = reply.size() > Limits.LIGHT_BYTES ? new Encoder() : reply;
            reply.clear();
        }
    }

    private void addQuery(byte[] text, Grant grant) {
        int nameLength = length(text);
        int name = skip(nameLength);
        long minVersion = number(text);
        long digest = Words.get(text, skip(Long.BYTES));
        long keys = number(text);
        if (keys == 0 || keys > Limits.LIGHT_KEYS - queries.keyCount()) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "A BATCH has at most " + Limits.LIGHT_KEYS + " keys, and at least one for each table.");
        }
        int query = queries.begin(text, name, nameLength, minVersion);
        digests[query] = digest;
        for (int key = 0; key < keys; key++) {
            int length = length(text);
            queries.addKey(text, skip(length), length);
        }
        try {
            ReadParser.requireRight(grant, text, name, nameLength);
        } catch (AlmanacException forbidden) {
            queries.refuse(query, forbidden.problem(), false);
        }
    }

    /** An earlier read that waits may find a later version than this would now. */
    private void putOffBehind(OpenReads open) {
        for (int query = 0; query < queries.count(); query++) {
            TableName table = queries.isSettled(query) ? null : queries.tableIfPossible(query);
            if (table != null && open.has(table)) {
                queries.decide(query, Queries.Verdict.LATER);
            }
        }
    }

    private long number(byte[] text) {
        long value = 0;
        for (int shift = 0; position < end && shift < Long.SIZE - 1; shift += 7) {
            byte next = text[position++];
            value |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw malformed();
    }

    private int length(byte[] text) {
        return (int) Math.min(number(text), Integer.MAX_VALUE);
    }

    /** Returns where those bytes start. */
    private int skip(int bytes) {
        if (bytes > end - position) {
            throw malformed();
        }
        position += bytes;
        return position - bytes;
    }

    private static AlmanacException malformed() {
        return ErrorCode.INVALID_REQUEST.because("This BATCH ends within a query, or has a number that is too large.");
    }

    private void write(int query, Session session) {
        if (queries.hasRows(query)) {
            writeRows(query);
        } else if (!queries.isSettled(query)) {
            reply.number(LATER);
        } else {
            writeProblem(query, queries.problem(query), session);
        }
    }

    private void writeProblem(int query, Problem problem, Session session) {
        if (problem.code() == ErrorCode.TABLE_NOT_FOUND) {
            if (!(problem.details().get(TableName.DROPPED_AT) instanceof Number droppedAt)) {
                reply.number(NO_TABLE | (Boolean.TRUE.equals(problem.details().get("stale")) ? STALE : 0));
            } else if (droppedAt.longValue() == 0) {
                reply.number(NO_TABLE | NEVER_MADE);
            } else {
                reply.number(FAILED).text(RespWriter.lineOf(problem));
            }
            meter.keys(queries.tenant(query), queries.keyCount(query), 0);
        } else {
            reply.number(FAILED).text(RespWriter.lineOf(problem));
            TableName table = problem.code() == ErrorCode.FORBIDDEN ? null : queries.tableIfPossible(query);
            metrics.tallyOf(table == null ? session.payer() : table.tenant()).refused(problem.code());
        }
    }

    private void writeRows(int number) {
        Query query = queries.get(number);
        Shape shape = query.shape();
        boolean withColumns = digests[number] != shape.digest();
        if (withColumns && reply.size() > Limits.LIGHT_BYTES) {
            // The pass counts a table's columns once at most, however many queries want them.
            pass.takeBack(queries, number);
            reply.number(LATER);
            return;
        }
        byte[] bytes = reply.reserve(RESULT_BYTES).array();
        bytes[reply.size()] = (byte) (ROWS | (query.isStale() ? STALE : 0) | (withColumns ? WITH_COLUMNS : 0));
        reply.cutTo(Encoder.putNumber(bytes, reply.size() + 1, query.version()));
        if (withColumns) {
            reply.word(shape.digest()).number(shape.keyIndex + 1L).number(shape.columns);
            reply.raw(shape.names, 0, shape.namesBytes);
        }
        byte[] cells = queries.cells(query);
        int found = 0;
        for (int key = query.firstKey(); key < query.endKey(); key++) {
            long span = queries.span(key);
            // An absent row has the length -1.
            int length = Math.max(0, Span.length(span));
            bytes = reply.reserve(MOST_LENGTH_BYTES + length + Bytes.SLACK).array();
            int at = Encoder.putNumber(bytes, reply.size(), Span.length(span) + 1L);
            Words.copy(cells, Math.max(0, Span.start(span)), bytes, at, length);
            reply.cutTo(at + length);
            found += (int) (~span >>> 63);
        }
        meter.keys(query.tenant(), query.endKey() - query.firstKey(), found);
    }
}
