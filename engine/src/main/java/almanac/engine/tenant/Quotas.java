package almanac.engine.tenant;

import almanac.engine.admit.Budget;
import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limit;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.task.Tasks;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Holds each tenant to its storage and its number of tables. Use is read off the current snapshots, so there is no counter
 * to drift. The checks here come early and don't see requests that run at once; {@link Allowances} has the last word. Tasks only.
 */
public final class Quotas {
    private static final int READS_AT_ONCE = 16;
    /** A tenant with more tables than this is not measured for each request. */
    private static final int FEW_TABLES = 16;

    private static final long REUSE_MILLIS_PER_TABLE = 10;
    private static final long MAX_REUSE_MILLIS = 60_000;
    /** Between counts, a node lets a tenant make this part of the tables that it has left. */
    private static final int UNCOUNTED_PART = 100;
    /** A tenant may have this many more {@link Growth#NAMES} than tables: one for each upload that it may have open. */
    private static final int SPARE_NAMES = 1000;

    private static final int MAX_NAMES = 10_000;

    /** Dropped tables that can be restored count only beyond so many quotas, and so much may be {@link Leftovers}. */
    private static final int FREE_QUOTAS = 3;

    /** A dropped table's name keeps its version for good. A tenant may have this many more of those than it may have tables. */
    private static final int SPARE_DROPPED_NAMES = 10_000;

    /**
     * @param tables the bytes of each current table, by name
     * @param earlierFiles the bytes of each name's earlier files, if it has any
     * @param historyBytes those of edits, and of earlier files as far as they count
     * @param bytes all that counts
     * @param leftoverBytes of {@link Leftovers}, which have a bound of their own
     * @param lingeringBytes see {@link Leftovers#lingering}
     */
    public record Usage(
            Map<String, Long> tables,
            Map<String, Long> earlierFiles,
            long historyBytes,
            long bytes,
            long leftoverBytes,
            long lingeringBytes) {}

    /** @param generation of the tenant's record, which tells it from an earlier one of its name */
    private record Measured(long generation, long atMillis, int tables, CompletableFuture<Usage> usage) {
        boolean isOld(long nowMillis) {
            return nowMillis - atMillis > Math.min(tables * REUSE_MILLIS_PER_TABLE, MAX_REUSE_MILLIS) && usage.isDone();
        }
    }

    private record Uncounted(long limit, long tablesLeft) {}

    private final Node node;
    private final TenantLimits limits;
    // Both hold only tenants with many tables.
    private final Map<String, Measured> measured = new HashMap<>();
    private final Map<String, Uncounted> uncounted = new HashMap<>();

    public Quotas(Node node, TenantLimits limits) {
        this.node = node;
        this.limits = limits;
    }

    public Usage usage(String tenant) {
        Measured last = measured.get(tenant);
        long generation = Tenant.generation(node.catalog(), tenant);
        if (last != null && last.generation() == generation && !last.isOld(node.nowMillis())) {
            return node.await(last.usage());
        }
        measured.values().removeIf(each -> each.isOld(node.nowMillis()));
        // With the dropped ones, whose history may last.
        List<Versioned<Pointer>> tables = node.catalog().list(Pointer.FAMILY, tenant + "/");
        if (tables.size() <= FEW_TABLES) {
            return measure(tenant, tables);
        }
        CompletableFuture<Usage> usage = node.scheduler().spawn(() -> measure(tenant, tables));
        measured.put(tenant, new Measured(generation, node.nowMillis(), tables.size(), usage));
        return node.await(usage);
    }

    /** The bytes that an upload may give a table. What it replaces doesn't count, so a full tenant can still shrink. */
    public long roomFor(TableName table) {
        Usage usage = usage(table.tenant());
        long own = usage.earlierFiles().getOrDefault(table.toString(), 0L);
        long fileBytes = sum(usage.earlierFiles());
        long others = usage.bytes()
                - usage.tables().getOrDefault(table.toString(), 0L)
                - countedOfFiles(table.tenant(), fileBytes)
                + countedOfFiles(table.tenant(), fileBytes - own);
        long room = storageBytes(table) - others;
        if (room <= 0) {
            throw noRoom(table);
        }
        return room;
    }

    /**
     * Throws if the tenant's {@link Leftovers} have reached their bound.
     *
     * @param isWholeFile whether it is for a whole file that is to be saved. Those go on to twice the bound, so that no merge or dry run stops a nightly file
     */
    public void requireFewLeftovers(TableName table, boolean isWholeFile) {
        long bytes = usage(table.tenant()).leftoverBytes();
        int times = isWholeFile ? 2 * FREE_QUOTAS : FREE_QUOTAS;
        if (exceeds(times, table, bytes)) {
            throw past(
                    table.tenant(),
                    Limit.STORAGE_BYTES,
                    "Its recent merges, dry runs and other uploads have left " + bytes
                            + " bytes in the store, which is over " + times
                            + " times that. Wait for the history to pass them, purge their tables");
        }
    }

    /** Whether the tenant's {@link Leftovers} have room for that file of a table. If not, it must not be written anew. */
    public boolean mayRewrite(TableName table, FileLayer file) {
        return !exceeds(FREE_QUOTAS, table, usage(table.tenant()).leftoverBytes() + Leftovers.bytesOf(file.files()));
    }

    /**
     * Whether a table's next file may go into a pack, or be stored as a difference. If not, it becomes an object of its own, which is
     * deleted as soon as later files have displaced it.
     */
    public boolean mayLinger(TableName table) {
        return !exceeds(1, table, usage(table.tenant()).lingeringBytes());
    }

    private boolean exceeds(int quotas, TableName table, long leftoverBytes) {
        // A tiny quota would be used up by what each upload has beside its rows.
        return beyond(quotas, Math.max(storageBytes(table), node.sizes().smallUploadBytes()), leftoverBytes) > 0;
    }

    public long storageBytes(TableName table) {
        return limits.of(table.tenant(), Limit.STORAGE_BYTES);
    }

    public AlmanacException noRoom(TableName table) {
        return noRoom(table.tenant(), Growth.BYTES);
    }

    AlmanacException noRoom(String tenant, Growth kind) {
        return switch (kind) {
            case TABLES -> past(tenant, Limit.TABLES, "Drop a table");
            case BYTES -> past(tenant, Limit.STORAGE_BYTES, "Drop or shrink a table, or purge its history");
            case NAMES ->
                Budget.tooMany("Tenant " + tenant + " has written to " + mostNames(tenant)
                        + " names that did not become tables, which is the limit while idempotency keys last."
                        + " Check the table's name, or create the table first.");
        };
    }

    /** What is left of a quota as the mirror has it now, with nothing reused. Below 0 if the tenant is past it. */
    long left(String tenant, Growth kind) {
        Stream<Versioned<Pointer>> names = node.catalog().stream(Pointer.FAMILY, tenant + "/", "");
        return switch (kind) {
            case TABLES -> limits.of(tenant, Limit.TABLES) - tablesOf(tenant).count();
            case BYTES ->
                limits.of(tenant, Limit.STORAGE_BYTES)
                        - measure(tenant, names.toList()).bytes();
            case NAMES ->
                mostNames(tenant)
                        - names.filter(name -> name.get().version() == 0).count();
        };
    }

    /** All that {@link #left} depends on beside the tenant's use. */
    List<Long> limitsOf(String tenant) {
        return List.of(limits.of(tenant, Limit.TABLES), limits.of(tenant, Limit.STORAGE_BYTES));
    }

    private long mostNames(String tenant) {
        return SPARE_NAMES + Math.min(MAX_NAMES - SPARE_NAMES, limits.of(tenant, Limit.TABLES));
    }

    /** Throws if the table would be a new one, and one too many. */
    public void admitTable(TableName table) {
        if (node.hasTable(table)) {
            return;
        }
        String tenant = table.tenant();
        long limit = limits.of(tenant, Limit.TABLES);
        Uncounted allowed = uncounted.remove(tenant);
        if (allowed != null && allowed.limit() == limit && allowed.tablesLeft() > 0) {
            uncounted.put(tenant, new Uncounted(limit, allowed.tablesLeft() - 1));
            return;
        }
        requireFewDropped(table, limit);
        long count = tablesOf(tenant).count();
        if (limit - count < UNCOUNTED_PART) {
            node.catalog().sync();
            if (!node.hasTable(table) && tablesOf(tenant).count() >= limits.of(tenant, Limit.TABLES)) {
                throw noRoom(tenant, Growth.TABLES);
            }
        } else if (count > FEW_TABLES) {
            uncounted.put(tenant, new Uncounted(limit, (limit - count) / UNCOUNTED_PART));
        }
    }

    /** A drop frees a table's place at once, and a restore always goes on. So the dropped ones have limits of their own. */
    private void requireFewDropped(TableName table, long limit) {
        List<Versioned<Pointer>> dropped = droppedBeside(table);
        Pointer own = node.pointer(table).value();
        if ((own == null || own.version() == 0) && dropped.size() - SPARE_DROPPED_NAMES >= limit) {
            throw past(
                    table.tenant(),
                    Limit.TABLES,
                    "It has dropped " + dropped.size()
                            + " tables, whose names keep their versions. Use one of those names");
        }
        long live = tablesOf(table.tenant()).count();
        if (live < limit && live + beyond(FREE_QUOTAS, limit, dropped.size()) >= limit) {
            node.catalog().sync();
            if (live + beyond(FREE_QUOTAS, limit, restorableAmong(droppedBeside(table))) >= limit) {
                throw past(
                        table.tenant(),
                        Limit.TABLES,
                        "So many dropped tables count while they can be restored. Purge some");
            }
        }
    }

    private List<Versioned<Pointer>> droppedBeside(TableName table) {
        return node.catalog().stream(Pointer.FAMILY, table.tenant() + "/", "")
                .filter(name -> !name.get().exists() && name.get().version() > 0)
                .filter(name -> !name.name().equals(table.toString()))
                .toList();
    }

    private long restorableAmong(List<Versioned<Pointer>> dropped) {
        Horizon horizon = Horizon.of(node.catalog());
        long[] count = {0};
        Tasks.forEach(
                node.scheduler(),
                dropped.size(),
                READS_AT_ONCE,
                index -> Tasks.attempt("measure", () -> {
                    // A purge leaves a commit whose revision has always expired.
                    Table table = node.snapshots().at(dropped.get(index).get());
                    boolean isRestorable = table.snapshot().commit().revision()
                                    >= horizon.history().expiredBefore()
                            || !table.lineage()
                                    .keptSince(horizon.undo().expiredBefore())
                                    .isEmpty();
                    count[0] += isRestorable ? 1 : 0;
                }));
        return count[0];
    }

    private Stream<Versioned<Pointer>> tablesOf(String tenant) {
        return node.catalog().stream(Pointer.FAMILY, tenant + "/", "")
                .filter(pointer -> pointer.get().exists());
    }

    /** A table that can't be read counts as empty, so that it holds up no other. */
    private Usage measure(String tenant, List<Versioned<Pointer>> tables) {
        Map<String, Long> bytes = new HashMap<>();
        Map<String, Long> earlierFiles = new HashMap<>();
        long[] editBytes = {0};
        long[] leftoverBytes = {0};
        long[] lingeringBytes = {0};
        Horizon horizon = Horizon.of(node.catalog());
        long expiredBefore = horizon.history().expiredBefore();
        Tasks.forEach(node.scheduler(), tables.size(), READS_AT_ONCE, index -> {
            Versioned<Pointer> pointer = tables.get(index);
            if (pointer.get().exists()) {
                bytes.put(pointer.name(), 0L);
            }
            Tasks.attempt("measure", () -> {
                Table table = node.snapshots().at(pointer.get());
                // A fold or a purge writes the padding without asking, so it counts ahead.
                bytes.replace(pointer.name(), table.bytes() + table.paddingBytes());
                editBytes[0] += table.snapshot().historyBytes().kept(expiredBefore);
                leftoverBytes[0] += Leftovers.of(table, expiredBefore);
                lingeringBytes[0] += table.snapshot().historyBytes().keptLingering(expiredBefore);
                long fileBytes = table.base()
                        .earlier(expiredBefore, horizon.undo().expiredBefore())
                        .fileBytes();
                if (fileBytes > 0) {
                    earlierFiles.put(pointer.name(), fileBytes);
                }
            });
        });
        long historyBytes = editBytes[0] + countedOfFiles(tenant, sum(earlierFiles));
        return new Usage(
                bytes, earlierFiles, historyBytes, historyBytes + sum(bytes), leftoverBytes[0], lingeringBytes[0]);
    }

    /** Earlier files, those of dropped tables too, are free up to what nightly files that fill the quota would leave. */
    private long countedOfFiles(String tenant, long fileBytes) {
        return beyond(node.settings().pastUploads(), limits.of(tenant, Limit.STORAGE_BYTES), fileBytes);
    }

    private static long beyond(int times, long quota, long used) {
        return Math.max(0, used - times * Math.min(quota, used));
    }

    private static long sum(Map<String, Long> bytes) {
        return bytes.values().stream().mapToLong(Long::longValue).sum();
    }

    private AlmanacException past(String tenant, Limit limit, String cure) {
        return ErrorCode.STORAGE_FULL
                .because("This would take tenant " + tenant + " past its quota of " + limits.of(tenant, limit) + " "
                        + limit.label() + ". " + cure + ", or ask the admin to raise it. Edits and lookups go on.")
                .with("limit", limit.label());
    }
}
