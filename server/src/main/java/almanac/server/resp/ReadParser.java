package almanac.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Queries;
import almanac.engine.tenant.Grant;
import almanac.engine.tenant.Grant.Access;
import almanac.format.bytes.Words;
import almanac.server.http.LookupLimits;
import almanac.server.resp.Reads.Read;
import java.util.ArrayList;
import java.util.List;

/** Checks the arguments and the rights of commands that read rows, and turns them into queries. */
final class ReadParser {
    /** Longer than any name. */
    private static final int MOST_NAME_BYTES = 260;

    private ReadParser() {}

    /** Adds a command, or throws its refusal and adds nothing. Keys that go on with the last query's table join that query. */
    static void add(Reads reads, Form form, RespParser command, RespConnection asker, Session session) {
        Grant grant = session.requireToken();
        long minVersion = !form.fits(command) ? -1 : form == Form.LOOKUP ? command.number(2) : 0;
        Session.expect(minVersion >= 0, form.usage);
        int end = form.firstKey() + LookupLimits.checkedCount(form.keys(command));
        Queries queries = reads.queries;
        int firstKey = queries.keyCount();
        byte[] text = command.array();
        if (form == Form.LOOKUP) {
            requireRight(grant, text, command.start(1), command.length(1));
            queries.beginUnlessLast(text, command.start(1), command.length(1), minVersion);
            for (int key = form.firstKey(); key < end; key++) {
                queries.addKey(text, command.start(key), command.length(key));
            }
        } else {
            try {
                addKeysWithTables(queries, command, end, grant);
            } catch (RuntimeException refusal) {
                queries.removeKeysFrom(firstKey);
                throw refusal;
            }
        }
        List<String> fields = form.hasFields() ? fields(command) : List.of();
        reads.commands.add(new Read(asker, grant, form, session.isResp3(), fields, firstKey, queries.keyCount()));
    }

    /**
     * Adds the next commands for as long as they are the last one again but for their last argument, which is their only key, and of
     * the same table. What was checked for the last holds for them. Returns whether the parser is left at one that is yet to be added.
     */
    static boolean addRepeats(Reads reads, RespParser command) {
        Read last = reads.commands.getLast();
        Queries queries = reads.queries;
        int argument = command.count() - 1;
        int prefix = last.form() == Form.LOOKUP ? 0 : queries.nameLength(queries.count() - 1) + 1;
        while (command.nextLike()) {
            int from = command.start(argument);
            int length = command.length(argument);
            if (!Turn.hasRoom(reads, 1, length) || (prefix > 0 && !isOfLast(queries, command.array(), from, length))) {
                return true;
            }
            queries.addKey(command.array(), from + prefix, length - prefix);
            reads.commands.repeatLast();
            reads.expectedBytes += last.asker().bytesPerKey;
        }
        return false;
    }

    /** Throws unless the token may read {@code tenant/table}. A name that no table can have needs no right. */
    static void requireRight(Grant grant, byte[] text, int from, int length) {
        if (grant.tables() == null
                && grant.access() != Access.METRICS
                && (grant.tenant() == null || isOfTenant(grant.tenant(), text, from, length))) {
            return;
        }
        TableName table;
        try {
            table = TableName.parse(new String(text, from, Math.min(length, MOST_NAME_BYTES), UTF_8));
        } catch (AlmanacException _) {
            return;
        }
        grant.require(table.tenant(), table.table(), Access.READ);
    }

    private static boolean isOfTenant(String tenant, byte[] text, int from, int length) {
        boolean same = length > tenant.length() && text[from + tenant.length()] == '/';
        for (int at = 0; same && at < tenant.length(); at++) {
            same = text[from + at] == tenant.charAt(at);
        }
        return same;
    }

    /** Whether a {@code tenant/table:key} has the last query's name, which has no other colon behind its slash. */
    private static boolean isOfLast(Queries queries, byte[] text, int from, int length) {
        int nameLength = queries.nameLength(queries.count() - 1);
        return nameLength < length && text[from + nameLength] == ':' && queries.isLast(text, from, nameLength, 0);
    }

    private static void addKeysWithTables(Queries queries, RespParser command, int end, Grant grant) {
        byte[] text = command.array();
        for (int key = 1; key < end; key++) {
            int from = command.start(key);
            int to = from + command.length(key);
            int colon = endOfName(text, from, to);
            if (colon == to) {
                throw ErrorCode.INVALID_REQUEST.because(
                        "The key " + Problem.quote(command.text(key)) + " names no table. Write tenant/table:key.");
            }
            if (queries.beginUnlessLast(text, from, colon - from, 0) || key == 1) {
                requireRight(grant, text, from, colon - from);
            }
            queries.addKey(text, colon + 1, to - colon - 1);
        }
    }

    /** Where the first colon behind the first slash is, or else {@code to}. It is mostly the first of all, which takes one search. */
    private static int endOfName(byte[] text, int from, int to) {
        long slashes = 0;
        for (int at = from; at < to && at <= text.length - Long.BYTES; at += Long.BYTES) {
            long word = Words.get(text, at);
            long colons = Words.marks(word, (byte) ':');
            slashes |= Words.marks(word, (byte) '/') & (colons ^ (colons - 1));
            if (colons != 0) {
                if (slashes == 0) {
                    break;
                }
                return Math.min(to, at + (Long.numberOfTrailingZeros(colons) >>> 3));
            }
        }
        return Words.indexOf(text, Words.indexOf(text, from, to, (byte) '/'), to, (byte) ':');
    }

    private static List<String> fields(RespParser command) {
        List<String> fields = new ArrayList<>(command.count() - 2);
        for (int index = 2; index < command.count(); index++) {
            fields.add(command.text(index));
        }
        return fields;
    }
}
