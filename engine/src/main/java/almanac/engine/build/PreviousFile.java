package almanac.engine.build;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadPlan;
import almanac.engine.storage.Damage;
import almanac.engine.storage.LocalTables;
import almanac.engine.task.Tasks;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Holds the keyed files of a table's last file open on this builder for one upload, from its first use until it is closed. Tasks only. */
public final class PreviousFile implements AutoCloseable {
    /** @param rows as they were laid out when it was opened. Its differences may have been merged since */
    record Open(NumberedFile rows, UnnumberedKeys unnumbered, GoneKeys gone, long baseVersion) {
        FileLayer file() {
            return rows.file();
        }

        LocalTables.Local local() {
            return rows.local();
        }
    }

    private static final String SHARE = "(added keys)";

    /** One file's {@link UnnumberedKeys} and {@link GoneKeys} take at most this part of the budget. */
    private static final int BUDGET_PARTS = 16;

    private final Damage damage;
    private final Node node;
    private final LocalTables tables;
    private final TableName name;
    private final Upload upload;
    private final Damage.Check sinceStart;
    private @Nullable Open open;
    private @Nullable Charge listing;
    private long mostListedBytes;
    private boolean isClosed;
    private CompletableFuture<Boolean> ahead = CompletableFuture.completedFuture(false);

    public PreviousFile(Node node, LocalTables tables, Upload upload) {
        this.node = node;
        this.damage = node.damage();
        this.tables = tables;
        this.name = upload.table();
        this.upload = upload;
        this.sinceStart = new Damage.Check(node.nowMillis());
    }

    /** How the files that the upload keeps are checked. A replace could do without them, so it reads them whole. */
    public Damage.Check checkOf(List<FileRef> kept) {
        if (!upload.plan().commits()) {
            return Damage.Check.LAST_BYTE;
        }
        return upload.plan() instanceof UploadPlan.Merge ? Damage.Check.ofLate(node.nowMillis(), kept) : sinceStart;
    }

    /** Begins to check files that the upload is likely to keep. The check before its commit then shares those reads. */
    public void checkAhead(List<FileRef> kept) {
        Runnable check = () -> damage.lostAmong(kept, checkOf(kept));
        node.scheduler().start("check kept files", () -> Tasks.attempt("check kept files", check));
    }

    /** Whether the store has lost any of the table. */
    public boolean isDamaged(Table table) {
        return damage.survey(name, checkOf(table.files())) != null;
    }

    /**
     * Whether the arriving rows may be compared with the table's. The builder that will commit reads it whole meanwhile. Asking to
     * overwrite is the cure for damage, so such an upload waits for that.
     */
    boolean seemsSound(Table table) {
        if (Boolean.TRUE.equals(upload.options().overwriteEdits())) {
            return isSound(sinceStart);
        }
        if (upload.progress().builder().equals(node.id())) {
            node.scheduler().start("check the previous file", () -> isSound(checkOf(table.files())));
        }
        return isSound(Damage.Check.LAST_BYTE);
    }

    private boolean isSound(Damage.Check check) {
        return Tasks.attempt("check the previous file", () -> {
            if (damage.survey(name, check) != null) {
                throw Damage.error();
            }
        });
    }

    /** False if this builder can't open it, or if the store has lost any of the table. */
    boolean tryToOpen(Table table) {
        return isSound(checkOf(table.files())) && Tasks.attempt("open the previous file", () -> open(table));
    }

    /** Begins to open it, and to list its keys that have no number, so that the first use needn't wait. */
    void openAhead(Table table, Budget budget) {
        ahead = node.scheduler()
                .spawn(() -> Tasks.attempt("open the previous file", () -> {
                    UnnumberedKeys keys = openNow(table).unnumbered();
                    Charge charge = budget.open(SHARE);
                    listing = charge;
                    mostListedBytes = budget.bytes() / BUDGET_PARTS;
                    node.scheduler()
                            .start(
                                    "list added keys",
                                    () -> Tasks.attempt(
                                            "list added keys", () -> keys.listAhead(charge, mostListedBytes)));
                }));
    }

    /** As {@link GoneKeys#nameAhead}, for rows between two row files. The bitmaps are the caller's own. */
    boolean nameGoneAhead(Open opened, int from, int to, RoaringBitmap repeated, RoaringBitmap replaced) {
        Charge charge = listing;
        return charge != null
                && IntStream.range(from, to)
                        .allMatch(file -> opened.gone()
                                .nameAhead(
                                        file,
                                        node.compute(() -> opened.gone().lackingIn(file, repeated, replaced)),
                                        charge,
                                        mostListedBytes));
    }

    /** Null unless {@link #openAhead} has succeeded by now. */
    @Nullable
    Open openSoFar() {
        return open;
    }

    /** Null unless {@link #openAhead} succeeds. */
    @Nullable
    Open openedAhead() {
        node.await(ahead);
        return open;
    }

    /** With all of its row files. The caller closes it. */
    LocalTables.Local openWhole(Table table) {
        return tables.open(table.columns(), table.hash(), table.base().file().stack());
    }

    /** As {@link #open}, and with the merges that have come since that. The row files are the same, and stay open. */
    Open openAsOf(Table table) {
        Open was = open(table);
        if (was.baseVersion() != table.base().version()) {
            open = null;
            try (LocalTables.Local _ = was.local()) {
                return open(table);
            }
        }
        return was;
    }

    Open open(Table table) {
        node.await(ahead);
        return openNow(table);
    }

    private Open openNow(Table table) {
        if (open == null) {
            NumberedFile opened = damage.explaining(name, () -> NumberedFile.atHolders(node, tables, name, table));
            if (open != null || isClosed) {
                opened.close();
            } else {
                open = new Open(
                        opened,
                        new UnnumberedKeys(node, opened),
                        new GoneKeys(opened),
                        table.base().version());
            }
        }
        if (open == null) {
            throw Upload.overtaken();
        }
        return open;
    }

    @Override
    public void close() {
        isClosed = true;
        if (listing != null) {
            listing.close();
        }
        if (open != null) {
            open.local().close();
            open = null;
        }
    }
}
