package almanac.server.resp;

import almanac.engine.core.TableName;
import almanac.engine.lookup.Answer;
import almanac.engine.lookup.Queries;
import almanac.engine.tenant.Grant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Commands that read rows, with their keys in one {@link Queries}. An event loop gathers the small commands of all its connections
 * in one, so that their cache misses overlap. A command that is large or must wait gets one to itself.
 */
final class Reads {
    /** One command. Its keys are those from {@code firstKey} up to {@code endKey}. */
    record Read(
            RespConnection asker,
            Grant grant,
            Form form,
            boolean resp3,
            List<String> fields,
            int firstKey,
            int endKey) {
        /** The same for the keys so many places later. */
        Read movedBy(int keys) {
            return new Read(asker, grant, form, resp3, fields, firstKey + keys, endKey + keys);
        }
    }

    final ReadList commands = new ReadList();
    final Queries queries;

    /** The tables that are waited for, until {@link #takeAnswers}. */
    private List<AwaitedTable> awaited = List.of();

    /** About what the replies will hold, going by each connection's last. */
    long expectedBytes;

    Reads(int queryCount, int keys, int keyBytes) {
        queries = new Queries(Queries.Later.SUBMITTED, queryCount, keys, keyBytes);
    }

    int firstQuery(Read read) {
        return queries.queryOf(read.firstKey());
    }

    int endQuery(Read read) {
        return queries.queryOf(read.endKey() - 1) + 1;
    }

    boolean isSettled(Read read) {
        int end = endQuery(read);
        for (int query = queries.firstWithoutRows(firstQuery(read), end); query < end; query++) {
            if (!queries.isSettled(query)) {
                return false;
            }
        }
        return true;
    }

    List<TableName> tablesOf(Read read) {
        List<TableName> tables = new ArrayList<>();
        for (int query = firstQuery(read), end = endQuery(read); query < end; query++) {
            TableName table = queries.tableIfPossible(query);
            if (table != null) {
                tables.add(table);
            }
        }
        return tables;
    }

    /**
     * The tables that have a query which isn't settled, or an earlier read that is still open. Each takes all of its queries, so that
     * they get one version.
     */
    List<AwaitedTable> await(OpenReads open, String copy) {
        Set<TableName> unsettled = new HashSet<>();
        for (int query = 0; query < queries.count(); query++) {
            if (!queries.isSettled(query)) {
                unsettled.add(queries.tableIfPossible(query));
            }
        }
        Map<TableName, List<Integer>> tables = new LinkedHashMap<>();
        for (int query = 0; query < queries.count() && !(unsettled.isEmpty() && open.isEmpty()); query++) {
            TableName table = queries.tableIfPossible(query);
            if (table != null && (unsettled.contains(table) || open.has(table))) {
                tables.computeIfAbsent(table, _ -> new ArrayList<>(1)).add(query);
            }
        }
        awaited = new ArrayList<>(tables.size());
        tables.forEach((table, own) -> awaited.add(new AwaitedTable(
                table, queries, own.stream().mapToInt(query -> query).toArray(), copy)));
        return awaited;
    }

    /** Once each awaited table has its last word. */
    void takeAnswers() {
        if (!awaited.isEmpty()) {
            awaited.forEach(table -> table.settle(queries));
            awaited = List.of();
        }
    }

    /** Where the {@linkplain ReadRun run} ends that starts with that command. It is empty unless all its rows are coming together. */
    int endOfRun(int first) {
        Read read = commands.get(first);
        CompletableFuture<Optional<Answer>> coming = queries.coming(firstQuery(read));
        int end = first;
        while (coming != null && end < commands.size() && isLike(commands.get(end), read, coming)) {
            end++;
        }
        return end;
    }

    @SuppressWarnings("ReferenceEquality") // Queries whose rows come together have the very same future.
    private boolean isLike(Read read, Read first, CompletableFuture<Optional<Answer>> coming) {
        for (int query = firstQuery(read), end = endQuery(read); query < end; query++) {
            if (coming != queries.coming(query)) {
                return false;
            }
        }
        return read.asker().equals(first.asker()) && read.grant().equals(first.grant());
    }

    /**
     * Some neighbouring commands by themselves, with nothing that was found for them.
     *
     * @param keepsComing false if they are put off, since the rows that are coming might then be too old
     */
    Reads copyOf(int first, int end, boolean keepsComing) {
        int firstKey = commands.get(first).firstKey();
        int endKey = commands.get(end - 1).endKey();
        Reads some = new Reads(
                queries.queryOf(endKey - 1) + 1 - queries.queryOf(firstKey),
                endKey - firstKey,
                queries.keyStart(endKey) - queries.keyStart(firstKey));
        some.queries.addAll(queries, firstKey, endKey, keepsComing);
        for (int command = first; command < end; command++) {
            some.commands.add(commands.get(command).movedBy(-firstKey));
        }
        return some;
    }

    void clear() {
        commands.clear();
        queries.clear();
        expectedBytes = 0;
    }

    /** The memory that it holds besides its awaited tables. */
    long heldBytes() {
        long bytes = queries.heldBytes();
        for (Read read : commands) {
            bytes += 64;
            for (String field : read.fields()) {
                bytes += 48 + 2L * field.length();
            }
        }
        return bytes;
    }
}
