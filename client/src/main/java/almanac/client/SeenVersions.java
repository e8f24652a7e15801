package almanac.client;

import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The newest version of each table that one client has written or read, which its lookups carry as their token. It holds
 * a {@link KnownTable} for each table used, since forgetting one would let reads go back. Thread-safe.
 */
final class SeenVersions {
    private static final int SLOTS_A_TABLE = 3;

    /** Open addressing. A slot is filled once, under the lock, and is read without it. */
    private volatile @Nullable KnownTable[] slots = new KnownTable[64];

    private final Denials ofUnseen = new Denials();
    private int tables;
    private boolean hasLocalTables;

    /**
     * What a lookup's answer must reach: the caller's token, and the client's own.
     *
     * <p>The higher of them stands for both, unless a recovery lies between. The caller's may then be a lost one, of which
     * it must hear, so that one is sent.
     */
    record Floor(TableName table, long given, long own) {
        /** Half of the least jump of a recovery, and more than any table commits. */
        private static final long RECOVERY_JUMP = 1L << 36;

        long minVersion() {
            return minVersion(given, own);
        }

        boolean isMetBy(long version) {
            return version >= own || minVersion() >= own;
        }

        static long minVersion(long given, long own) {
            return given > 0 && own - given > RECOVERY_JUMP ? given : Math.max(given, own);
        }
    }

    /** Null unless the client has seen a version of it, if only that of its drop. */
    @Nullable
    KnownTable find(TableName name) {
        @Nullable KnownTable[] all = slots;
        int hash = name.hashCode();
        for (int slot = hash; ; slot++) {
            KnownTable table = all[slot & (all.length - 1)];
            if (table == null || (table.hash == hash && table.isNamed(name))) {
                return table;
            }
        }
    }

    /** As {@link #find} for each. Every step has a loop of its own, so that the cache misses of many tables overlap. */
    @Nullable
    KnownTable[] findAll(Query[] queries) {
        @Nullable KnownTable[] all = slots;
        @Nullable KnownTable[] found = new KnownTable[queries.length];
        int[] hashes = new int[queries.length];
        for (int i = 0; i < queries.length; i++) {
            hashes[i] = queries[i].table().hashCode();
        }
        for (int i = 0; i < queries.length; i++) {
            found[i] = all[hashes[i] & (all.length - 1)];
        }
        for (int i = 0; i < queries.length; i++) {
            KnownTable first = found[i];
            // No name is empty. The length is read to have the name fetched.
            hashes[i] = first == null || first.nameBytes.length == 0 ? 0 : first.hash ^ hashes[i];
        }
        for (int i = 0; i < queries.length; i++) {
            KnownTable first = found[i];
            if (first != null && (hashes[i] != 0 || !first.isNamed(queries[i].table()))) {
                found[i] = find(queries[i].table());
            }
        }
        return found;
    }

    /** Only for a table that exists or did, since its record stays. */
    KnownTable known(TableName name) {
        KnownTable table = find(name);
        return table != null ? table : add(name);
    }

    private synchronized KnownTable add(TableName name) {
        KnownTable table = find(name);
        if (table != null) {
            return table;
        }
        @Nullable KnownTable[] all = slots;
        if (++tables * SLOTS_A_TABLE > all.length) {
            all = new KnownTable[2 * all.length];
            for (KnownTable earlier : slots) {
                if (earlier != null) {
                    insert(all, earlier);
                }
            }
        }
        table = new KnownTable(name, ofUnseen.of(name));
        insert(all, table);
        slots = all;
        return table;
    }

    private static void insert(@Nullable KnownTable[] all, KnownTable table) {
        int slot = table.hash;
        while (all[slot & (all.length - 1)] != null) {
            slot++;
        }
        all[slot & (all.length - 1)] = table;
    }

    /** Whether the caller may use {@link KnownTable#local}, which it alone may until it releases that. */
    synchronized boolean claimForLocalTables() {
        boolean wasFree = !hasLocalTables;
        hasLocalTables = true;
        return wasFree;
    }

    synchronized void releaseFromLocalTables() {
        hasLocalTables = false;
    }

    Floor floor(TableName table, long given) {
        return new Floor(table, given, of(table));
    }

    /** Notes an answer. Returns null if it will do, and else the floor with which to ask again. */
    @Nullable
    Floor answered(Floor floor, long version) {
        saw(floor.table(), version);
        return floor.isMetBy(version) ? null : floor(floor.table(), 0);
    }

    /** Forgets a token that a recovery lost. Returns the floor with which to ask again, or null if the refusal stands. */
    @Nullable
    Floor refused(Floor floor, Problem problem) {
        if (!problem.code().equals("version_expired")) {
            return null;
        }
        KnownTable table = find(floor.table());
        if (table != null) {
            table.forget(floor.minVersion());
        }
        return floor.minVersion() == floor.given() ? null : floor(floor.table(), floor.given());
    }

    /** Runs a lookup, which is handed its {@code min_version}, until its answer or its refusal stands. */
    <T extends CopyReply> T read(Floor first, LongFunction<T> lookup) {
        for (Floor floor = first; ; ) {
            try {
                T reply = lookup.apply(floor.minVersion());
                floor = answered(floor, reply.version());
                if (floor == null) {
                    return reply;
                }
            } catch (RefusedException refusal) {
                floor = refused(Objects.requireNonNull(floor), refusal.problem());
                if (floor == null) {
                    throw refusal;
                }
            }
        }
    }

    /** Notes what a failure says of a table. */
    void noteIfDenied(TableName table, Problem problem) {
        if (problem.code().equals("table_not_found") && !problem.stale()) {
            noteDropped(table, problem.droppedAt());
        }
    }

    /** A current node has said that there is no such table. If there has never been one, no copy can have old rows of it. */
    void noteDropped(TableName table, long droppedAt) {
        if (droppedAt == KnownTable.UNTOLD) {
            noteDenied(table, KnownTable.now());
        } else if (droppedAt > 0) {
            known(table).noteDropped(droppedAt, KnownTable.now());
        }
    }

    /**
     * The same without the drop's version, as from a tenant's list.
     *
     * @param atNanos by {@link KnownTable#now}
     */
    void noteDenied(TableName table, long atNanos) {
        KnownTable known = find(table);
        if (known != null) {
            known.noteDenied(atNanos);
        } else if (atNanos > ofUnseen.of(table)) {
            noteUnseenDenied(table, atNanos);
        }
    }

    /** The client has deleted that tenant, which gives its tables no version. */
    void noteDeleted(String tenant) {
        for (KnownTable table : slots) {
            if (table != null && table.name.tenant().equals(tenant)) {
                table.noteDenied(KnownTable.now());
            }
        }
    }

    private synchronized void noteUnseenDenied(TableName table, long atNanos) {
        KnownTable known = find(table);
        if (known != null) {
            known.noteDenied(atNanos);
        } else {
            ofUnseen.note(table, atNanos);
        }
    }

    /** See {@link KnownTable#isDenied}. */
    boolean isDenied(TableName table) {
        KnownTable known = find(table);
        return known == null ? ofUnseen.of(table) != KnownTable.NEVER : known.isDenied();
    }

    /** See {@link KnownTable#admits}. */
    boolean admits(TableName table, CopyReply reply, long askedAtNanos) {
        return known(table).admits(reply.version(), reply.stale(), askedAtNanos);
    }

    /** See {@link KnownTable#noteCurrent}. */
    void noteCurrent(TableName table, long version, long asOfNanos) {
        if (version > 0) {
            known(table).noteCurrent(version, asOfNanos);
        }
    }

    private long of(TableName table) {
        KnownTable known = find(table);
        return known == null ? 0 : known.seen();
    }

    /** Notes the versions in any reply about a table. */
    void sawIn(TableName table, Response reply) {
        JsonTree json = reply.json();
        saw(table, reply.headers().firstValueAsLong("Almanac-Version").orElse(0));
        saw(table, json.path("version").asLong(0));
        saw(table, json.path("result").path("version").asLong(0));
        for (String list : List.of("commits", "edits")) {
            json.path(list).forEach(item -> saw(table, item.path("version").asLong(0)));
        }
    }

    void saw(TableName table, long version) {
        if (version > 0) {
            known(table).saw(version);
        }
    }
}
