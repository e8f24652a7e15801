package almanac.engine.lookup;

import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.catalog.Catalog;
import almanac.engine.copy.Copies;
import almanac.engine.copy.Copy;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.DiskWaits;
import almanac.engine.tenant.Tenant;
import almanac.format.bytes.CorruptFileException;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.view.TableView;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads rows from this node's copies, for its own clients and for other nodes. Tasks only, but for {@link #light}. */
final class OwnCopies {
    /** A detail of {@code UNAVAILABLE}: the store lacks files that this copy needs. Another copy may still have them. */
    static final String DAMAGED = "damaged";

    private final Node node;
    private final Copies copies;
    private final Budget budget;
    private final Parcels parcels;
    private final DiskWaits disk;

    OwnCopies(Node node, Copies copies, Budget budget) {
        this.node = node;
        this.copies = copies;
        this.budget = budget;
        this.disk = copies.diskWaits();
        this.parcels = new Parcels(node.scheduler());
    }

    void start() {
        node.calls()
                .answerBySize(
                        Relayed.class,
                        (lookup, messageBytes) -> node.scheduler().spawn(() -> answer(lookup, messageBytes)));
        node.calls().answer(Parcels.Fetch.class, parcels::answer);
    }

    /**
     * Null if the lookup isn't light, has more than {@code mostBytes} of rows, met a file that can't be read, or might wait
     * for the disk.
     */
    @Nullable
    Answer light(Copy copy, TableView view, boolean stale, Keys keys, int mostBytes) {
        if (keys.count() > Lookups.LIGHT_KEYS || copy.isOnDisk()) {
            return null;
        }
        try {
            Rows rows =
                    view.isMapped() ? copy.warmth.findIfWarm(disk, view, keys, mostBytes) : view.find(keys, mostBytes);
            return rows == null ? null : answer(copy, view, stale, rows);
        } catch (CorruptFileException | InternalError damage) {
            // The error is how Java reports a mapped page that can't be read.
            copies.reportDamage(copy, view);
            return null;
        } catch (IllegalStateException unmapped) {
            // This thread was held up for so long that the view's files are gone.
            return null;
        }
    }

    boolean isCold(Copy copy) {
        return copy.isOnDisk() || copy.warmth.isCold(disk);
    }

    /** Waits for the version as needed. */
    Answer lookup(Lookups.Lookup lookup, long waitMillis, Allowance allowance) {
        Answer light = awaitLight(lookup.table(), lookup.keys(), lookup.minVersion(), waitMillis, Limits.LIGHT_BYTES);
        if (light != null) {
            return allowance.keep(lookup.table(), light, allowance.charge::add);
        }
        Answer heavy = allowance.alone(() ->
                requireNonNull(heavy(lookup.table(), lookup.keys(), lookup.minVersion(), allowance.charge, bytes -> {
                    allowance.measured(bytes);
                    allowance.charge.await(bytes);
                    return true;
                })));
        return allowance.keep(lookup.table(), heavy, bytes -> allowance.charge.add(bytes - heavy.rowsBytes()));
    }

    private Relayed.Reply answer(Relayed lookup, int messageBytes) {
        Charge charge = budget.openBeside(lookup.table().tenant(), messageBytes);
        try {
            Lookups.chargeTask(charge, lookup.keys());
            long waitEndMillis = node.nowMillis() + lookup.waitMillis();
            awaitTenant(lookup);
            if (lookup.mostBytes() <= Limits.LIGHT_BYTES) {
                long waitMillis = Math.max(0, waitEndMillis - node.nowMillis());
                Answer light =
                        awaitLight(lookup.table(), lookup.keys(), lookup.minVersion(), waitMillis, lookup.mostBytes());
                refuseFormerTenant(lookup);
                // The columns' names travel with the rows, and need room too.
                return new Relayed.Reply(
                        light == null || light.namesBytes() > lookup.mostBytes() ? null : light, 0, null, charge);
            }
            long[] needed = {0};
            Answer heavy = heavy(lookup.table(), lookup.keys(), lookup.minVersion(), charge, bytes -> {
                needed[0] = bytes;
                if (bytes <= lookup.mostBytes()) {
                    charge.await(bytes + Parcels.TRANSIT_BYTES);
                }
                return bytes <= lookup.mostBytes();
            });
            refuseFormerTenant(lookup);
            if (heavy == null || needed[0] <= Parcels.PIECE_BYTES) {
                return new Relayed.Reply(heavy, needed[0], null, charge);
            }
            return new Relayed.Reply(
                    heavy.withRowBytes(new byte[0]),
                    needed[0],
                    parcels.keep(heavy.rows().bytes(), charge),
                    null);
        } catch (RuntimeException | Error e) {
            charge.close();
            throw e;
        }
    }

    /** Until this mirror has the asker's tenant, the copy may be of an earlier one with that name. */
    private void awaitTenant(Relayed lookup) {
        Catalog catalog = node.catalog();
        if (!catalog.awaitUntil(() -> catalog.revision() >= lookup.tenantGeneration(), lookup.waitMillis())) {
            throw noCopy(lookup.table());
        }
    }

    /** Once the rows are read, since the tenant may be made again while a lookup waits. */
    private void refuseFormerTenant(Relayed lookup) {
        if (Tenant.isMadeAgainSince(node.catalog(), lookup.table().tenant(), lookup.tenantGeneration())) {
            throw noCopy(lookup.table());
        }
    }

    private @Nullable Answer awaitLight(TableName table, Keys keys, long minVersion, long waitMillis, int mostBytes) {
        Copy copy = copies.await(table, minVersion, waitMillis);
        if (copy == null) {
            throw noCopy(table);
        }
        Answer light = light(copy, viewAt(copy, minVersion), copies.isStale(copy), keys, mostBytes);
        if (light != null || keys.count() > Lookups.LIGHT_KEYS || !isCold(copy)) {
            return light;
        }
        return budget.inDiskTurn(
                table.tenant(),
                () -> read(
                        table,
                        minVersion,
                        (held, view) -> node.await(disk.readElsewhere(() -> held.isOnDisk()
                                ? view.find(keys, mostBytes)
                                : held.warmth.find(disk, view, keys, mostBytes)))));
    }

    /** {@code admit} is given the size of the rows, charges for them, and says whether to copy them. */
    private @Nullable Answer heavy(TableName table, Keys keys, long minVersion, Charge charge, LongPredicate admit) {
        return budget.inTurn(
                charge.tenant(),
                () -> read(table, minVersion, (_, view) -> {
                    SlicedLookup sliced = new SlicedLookup(
                            node.scheduler(), view, keys, node.sizes().sliceBytes());
                    return admit.test(sliced.measure()) ? sliced.copy() : null;
                }));
    }

    /** For a read that waits for other threads. */
    private @Nullable Answer read(TableName table, long minVersion, BiFunction<Copy, TableView, @Nullable Rows> read) {
        Copy copy = copies.get(table);
        if (copy == null) {
            throw noCopy(table);
        }
        TableView view = viewAt(copy, minVersion);
        boolean stale = copies.isStale(copy);
        return copies.keepingFiles(copy, view, () -> {
            Rows rows = read.apply(copy, view);
            return rows == null ? null : answer(copy, view, stale, rows);
        });
    }

    private Answer answer(Copy copy, TableView view, boolean stale, Rows rows) {
        copy.countKeys(rows.spans().length);
        return new Answer(view.version(), stale, node.id(), view.schema(), rows);
    }

    private TableView viewAt(Copy copy, long minVersion) {
        TableView view = copy.view();
        if (view == null) {
            throw copy.isDamaged(minVersion) ? noCopy(copy.name).with(DAMAGED, true) : noCopy(copy.name);
        }
        if (view.version() < minVersion) {
            throw ErrorCode.VERSION_NOT_REACHED
                    .because("The copy on " + node.id() + " is at version " + view.version() + ", short of "
                            + minVersion + ". Try again, or ask another node.")
                    .with("version", view.version())
                    .with("copy", node.id());
        }
        return view;
    }

    private AlmanacException noCopy(TableName table) {
        return ErrorCode.UNAVAILABLE.because("Node " + node.id() + " has no copy of " + table + " yet.");
    }
}
