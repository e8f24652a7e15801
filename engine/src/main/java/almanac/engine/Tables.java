package almanac.engine;

import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Charge;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Sharding;
import almanac.engine.catalog.Versioned;
import almanac.engine.copy.Census;
import almanac.engine.copy.Holdings;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.KeyChoice;
import almanac.engine.core.Limits;
import almanac.engine.core.Page;
import almanac.engine.core.Request;
import almanac.engine.core.TableName;
import almanac.engine.history.History;
import almanac.engine.history.TableScan;
import almanac.engine.lookup.Lookups;
import almanac.engine.node.Node;
import almanac.engine.protocol.ColumnsTag;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.KeyedWrites;
import almanac.engine.protocol.ManyEdits;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.UploadHead;
import almanac.engine.protocol.Writes;
import almanac.engine.storage.LocalTables;
import almanac.engine.task.Permits;
import almanac.engine.task.Tasks;
import almanac.engine.tenant.Grant;
import almanac.engine.tenant.Quotas;
import almanac.engine.tenant.Rates;
import almanac.engine.usage.UsageCounter;
import almanac.engine.usage.Use;
import almanac.format.cells.Schema;
import almanac.format.rows.StripeSet;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Kept;
import almanac.format.snapshot.Table;
import almanac.format.snapshot.Tenure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes, edits, describes and drops tables. For tasks only, unless a method says otherwise. */
public final class Tables {
    /** Each takes a read of the store. */
    private static final int DROPPED_PER_PAGE = 100;

    private static final int SCANS_AT_ONCE = 3;
    private static final long ASK_MILLIS = 1000;

    public static final int MAX_COPIES = 1000;
    private static final String SYNC_NOTE = ".{0,1024}";

    /** {@code version} is null if the node didn't answer, and 0 if it is still loading any of its shards. */
    public record CopyVersion(String node, @Nullable Long version, List<Integer> shards) {}

    /**
     * @param kept the versions that outlast the history, newest first
     * @param undoable the tenure whose upload can be undone even then
     */
    public record Description(
            Table table,
            long rows,
            long oldestVersion,
            long oldestAfterUpload,
            List<Long> kept,
            @Nullable Tenure undoable,
            Placement settings,
            List<CopyVersion> copies) {}

    /** The version that holds an edit, and the node that committed it. */
    public record Edited(long version, String committer) {}

    public record Listed(String name, long version) {}

    /** Its {@code rows} are those of its {@code stripes}. {@code matches} is null if the copy couldn't be checked. */
    public record CopyCheck(
            String node,
            long version,
            long rows,
            StripeSet stripes,
            @Nullable Boolean matches) {}

    public record Inspection(Table table, List<CopyCheck> copies) {}

    private record Content(String kind, Object value) {}

    private record Counted(Table table, long rows) {}

    private final Node node;
    private final Writes writes;
    private final History history;
    private final Rates rates;
    private final Quotas quotas;
    private final LocalTables local;
    private final UsageCounter usage;

    Tables(
            Node node,
            Writes writes,
            History history,
            Rates rates,
            Quotas quotas,
            LocalTables local,
            UsageCounter usage) {
        this.usage = usage;
        this.local = local;
        this.node = node;
        this.writes = writes;
        this.history = history;
        this.rates = rates;
        this.quotas = quotas;
    }

    public long create(TableName name, Caller caller, KeyChoice key, List<String> columns) {
        KeyChoice.checkColumns(columns);
        Schema schema = key.schemaOf(columns, null);
        Request request = Request.of(caller, new Content("create", schema));
        new KeyedWrites(node, writes::send).checkUnlessRetried(name, request, () -> quotas.admitTable(name));
        return writes.commit(name, new Operation.CreateTable(request, schema));
    }

    public long drop(TableName name, Caller caller) {
        return writes.commit(name, new Operation.DropTable(Request.of(caller, new Content("drop", ""))));
    }

    /** See {@link Operation.NoteSync}. */
    public long noteSync(TableName name, Caller caller, String previous, String note) {
        if (!previous.matches(SYNC_NOTE) || !note.matches(SYNC_NOTE)) {
            throw ErrorCode.INVALID_REQUEST.because("A note has at most 1024 characters, on one line.");
        }
        Request request = Request.of(caller, new Content("note-sync", List.of(previous, note)));
        return writes.commit(name, new Operation.NoteSync(request, previous, note));
    }

    /** See {@link KeyedWrites#refuseUnread}. */
    public AlmanacException refuseUnread(TableName name, Caller caller, AlmanacException limit) {
        return new KeyedWrites(node, writes::send).refuseUnread(name, caller, limit);
    }

    /** Any thread, on which the edits are also checked and hashed. A refusal is thrown, or fails the future. {@code held} is what the caller has charged for them. */
    public CompletableFuture<Edited> edit(
            TableName name, Caller caller, List<Edit> edits, Charge held, long deadlineMillis) {
        return edit(name, caller, edits, null, held, deadlineMillis);
    }

    /** @param ifColumns a {@link ColumnsTag} that the table must have */
    public CompletableFuture<Edited> edit(
            TableName name,
            Caller caller,
            List<Edit> edits,
            @Nullable Long ifColumns,
            Charge held,
            long deadlineMillis) {
        if (ifColumns != null && !ColumnsTag.isInForce(node.catalog())) {
            return node.scheduler().spawn(() -> {
                ColumnsTag.requireLevel(node.catalog(), ifColumns);
                return node.await(edit(name, caller, edits, ifColumns, held, deadlineMillis));
            });
        }
        if (edits.isEmpty()) {
            throw ErrorCode.INVALID_REQUEST.because("A batch needs at least one edit.");
        }
        if (edits.size() > Limits.EDITS_PER_BATCH) {
            throw ErrorCode.TOO_LARGE.because("A batch has at most " + Limits.EDITS_PER_BATCH + " edits.");
        }
        rates.chargeEdits(name.tenant(), edits.size());
        return writes.submit(name, writeOf(caller, edits, ifColumns), held, deadlineMillis)
                .thenApply(decided -> {
                    Edited edited = new Edited(decided.version(), decided.committer());
                    usage.count(name.tenant(), name.table(), Use.EDITS, edits.size());
                    return edited;
                });
    }

    /** Any thread. An edit has the same outcome here as alone in {@link #edit}. */
    public ManyEdits manyEdits() {
        Set<String> passedTenants = new HashSet<>();
        ManyEdits.Admit admit = (name, caller, edits) -> {
            if (passedTenants.contains(name.tenant())) {
                rates.oweEdits(name.tenant(), edits.size());
            } else {
                rates.chargeEdits(name.tenant(), edits.size());
                passedTenants.add(name.tenant());
            }
            return writeOf(caller, edits, null);
        };
        return new ManyEdits(node, writes, admit, usage);
    }

    private static Operation.EditRows writeOf(Caller caller, List<Edit> edits, @Nullable Long ifColumns) {
        Content content = new Content("edit", ifColumns == null ? edits : List.of(edits, ifColumns));
        return new Operation.EditRows(Request.of(caller, content), edits, ifColumns);
    }

    /** Leaves the number of shards as it is. */
    public Placement configure(
            TableName name,
            Caller caller,
            @Nullable Integer copies,
            @Nullable Boolean overwriteEdits,
            EditPolicy policy,
            String... ifMatch) {
        return configure(name, caller, copies, null, overwriteEdits, policy, List.of(ifMatch), null);
    }

    /** A null leaves that setting as it is. See {@link Operation.Configure}. */
    public Placement configure(
            TableName name,
            Caller caller,
            @Nullable Integer copies,
            @Nullable Integer shards,
            @Nullable Boolean overwriteEdits,
            EditPolicy policy,
            List<String> ifMatch,
            @Nullable Long ifColumns) {
        ColumnsTag.requireLevel(node.catalog(), ifColumns);
        if (copies != null && (copies < 1 || copies > MAX_COPIES)) {
            throw ErrorCode.INVALID_REQUEST.because("A table has 1 to " + MAX_COPIES + " copies.");
        }
        List<@Nullable Object> changes = new ArrayList<>(Arrays.asList(copies, overwriteEdits));
        if (!policy.equals(EditPolicy.UNSET)) {
            changes.add(policy);
        }
        List<String> tags = ifMatch.isEmpty() ? null : ifMatch;
        if (tags != null) {
            changes.add(tags);
        }
        if (shards != null) {
            changes.add(Map.of("shards", shards));
        }
        if (ifColumns != null) {
            changes.add(Map.of("if_columns", ifColumns));
        }
        Request request = Request.of(caller, new Content("configure", changes));
        writes.commit(name, new Operation.Configure(request, copies, shards, overwriteEdits, policy, tags, ifColumns));
        node.catalog().sync();
        return node.placement(name);
    }

    public Page<Listed> list(String tenant, Grant reader, @Nullable String cursor, int limit) {
        return list(tenant, reader, cursor, limit, pointer -> pointer.get().exists());
    }

    /** Some may be only names, whose first file waits. */
    public Page<Listed> listInReview(String tenant, Grant reader, @Nullable String cursor, int limit) {
        node.catalog().sync();
        Set<String> names = UploadHead.all(node.catalog()).stream()
                .filter(UploadHead::isInReview)
                .map(head -> head.table().toString())
                .collect(Collectors.toSet());
        return list(tenant, reader, cursor, limit, pointer -> names.contains(pointer.name()));
    }

    /** Only the settings in its base tell a dropped table from one of an earlier tenant of that name. */
    public Page<Listed> listDropped(String tenant, Grant reader, @Nullable String cursor, int limit) {
        return list(
                tenant,
                reader,
                cursor,
                Math.min(limit, DROPPED_PER_PAGE),
                pointer -> !pointer.get().exists()
                        && pointer.get().version() > 0
                        && isDropped(TableName.parse(pointer.name())));
    }

    private boolean isDropped(TableName name) {
        try {
            return node.table(name).base().content() instanceof Base.Dropped(byte[] settings) && settings.length > 0;
        } catch (AlmanacException e) {
            if (e.code() != ErrorCode.TABLE_DAMAGED) {
                throw e;
            }
            return false;
        }
    }

    private Page<Listed> list(
            String tenant, Grant reader, @Nullable String cursor, int limit, Predicate<Versioned<Pointer>> isWanted) {
        node.catalog().sync();
        Stream<Listed> tables = node.catalog().stream(Pointer.FAMILY, tenant + "/", cursor == null ? "" : cursor)
                .filter(pointer -> reader.covers(pointer.name().substring(tenant.length() + 1)))
                .filter(isWanted)
                .map(pointer -> new Listed(
                        pointer.name().substring(tenant.length() + 1),
                        pointer.get().version()));
        return Page.of(tables, limit, Listed::name);
    }

    /** The charge covers the table's columns, as they are read and as a reply spells them. */
    public Description describe(TableName name, Charge charge) {
        history.chargeBase(name, charge);
        return describe(name);
    }

    public Description describe(TableName name) {
        Counted counted = count(name, history.existing(name));
        Table table = counted.table();
        Placement placement = node.placement(name);
        // A drop has taken its settings along.
        if (node.table(name).lineage().restoredAt() > table.version()) {
            return describe(name);
        }
        List<CopyVersion> copies =
                copiesOf(name, placement.sharding(table.base().file().shards()));
        long oldest = history.oldestVersion(table);
        Base base = table.base();
        long afterUpload = base.replace(
                        table.version() + 1, 0, base.content(), node.settings().pastUploads())
                .oldestVersion();
        return new Description(
                table,
                counted.rows(),
                oldest,
                Math.max(oldest, afterUpload),
                history.kept(table).stream().map(Kept::version).toList(),
                history.keepsUndo(table) ? table.lineage().tenure() : history.recordedTenure(table),
                placement,
                copies);
    }

    private List<CopyVersion> copiesOf(TableName name, Sharding sharding) {
        Map<String, CompletableFuture<Holdings.Holding>> asked = new LinkedHashMap<>();
        for (String holder : sharding.holders()) {
            asked.put(holder, node.calls().send(holder, new Holdings.Ask(name, sharding.count(), 0, 0), ASK_MILLIS));
        }
        List<CopyVersion> copies = new ArrayList<>();
        asked.forEach((holder, report) -> {
            boolean answered = node.scheduler().awaitDone(report, node.members().isLive(holder) ? ASK_MILLIS : 10)
                    && !report.isCompletedExceptionally();
            List<Integer> shards = sharding.shardsOf(holder);
            copies.add(new CopyVersion(holder, answered ? node.await(report).versionOf(shards) : null, shards));
        });
        return copies;
    }

    /** Reads each copy whole, and compares it with the same version in the store. All are asked at once, so that few versions differ. */
    public Inspection inspect(TableName name) {
        Table table = history.existing(name);
        Map<Long, CompletableFuture<Census.Digest>> expected = new HashMap<>();
        Permits scans = new Permits(node.scheduler(), SCANS_AT_ONCE);
        LongFunction<Census.Digest> inStore = version -> {
            if (!expected.containsKey(version)) {
                expected.put(version, node.scheduler().spawn(() -> scans.with(() -> digestInStore(name, version))));
            }
            return node.await(requireNonNull(expected.get(version)));
        };
        List<String> holders = List.copyOf(node.holders().all(name));
        CopyCheck[] checks = new CopyCheck[holders.size()];
        Tasks.forEach(
                node.scheduler(),
                checks.length,
                checks.length,
                index -> checks[index] = check(holders.get(index), name, table.version(), inStore));
        return new Inspection(table, List.of(checks));
    }

    private CopyCheck check(String holder, TableName name, long leastVersion, LongFunction<Census.Digest> inStore) {
        try {
            Census.Ask ask = new Census.Ask(name, leastVersion, Lookups.MAX_WAIT_MILLIS, Census.Depth.DIGEST);
            Census.Report copy = node.members().call(holder, ask, 3_600_000);
            node.catalog().sync();
            Census.Report stored = inStore.apply(copy.version()).of(copy.version(), copy.stripes());
            return new CopyCheck(holder, copy.version(), copy.rows(), copy.stripes(), copy.equals(stored));
        } catch (AlmanacException e) {
            return new CopyCheck(holder, 0, 0, StripeSet.NONE, null);
        }
    }

    private Census.Digest digestInStore(TableName name, long version) {
        try (History.Pinned pinned = history.pin(name, version)) {
            Census.Digest digest = new Census.Digest(pinned.table().hash());
            Table table = pinned.table();
            try (TableScan scan = TableScan.of(node, local, table)) {
                scan.forEach(2, digest::add, _ -> {});
            }
            return digest;
        }
    }

    /**
     * A copy counts, since it has the rows at hand; if it has moved on, the table is described as of its version. A table
     * without edits needs no counting.
     */
    private Counted count(TableName name, Table table) {
        if (table.snapshot().edits().isEmpty()) {
            return new Counted(table, table.base().file().rows());
        }
        for (String holder : node.members().liveFirst(node.holders().onOwnSide(name))) {
            try {
                Census.Ask ask = new Census.Ask(name, table.version(), ASK_MILLIS, Census.Depth.ROWS);
                Census.Report report = node.members().call(holder, ask, 60_000);
                if (report.version() == table.version()) {
                    return new Counted(table, report.rows());
                }
                if (report.version() > table.version()) {
                    node.catalog().sync();
                    // Not as a kept version, which lacks its links to the history.
                    Optional<Table> later = History.unlessExpired(
                            node,
                            name,
                            () -> Optional.ofNullable(history.recorded(node.table(name), report.version())));
                    return later.isEmpty()
                            ? count(name, history.existing(name))
                            : new Counted(later.get(), report.rows());
                }
            } catch (AlmanacException _) {
                // The next copy may know.
            }
        }
        return new Counted(
                table,
                digestInStore(name, table.version())
                        .of(table.version(), StripeSet.ALL)
                        .rows());
    }
}
