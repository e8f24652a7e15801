package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Claims;
import almanac.engine.catalog.Deadlines;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.clean.StoredMaps;
import almanac.engine.clean.Sweep;
import almanac.engine.copy.Copies;
import almanac.engine.copy.Copy;
import almanac.engine.core.Role;
import almanac.engine.core.Settings;
import almanac.engine.lookup.Answer;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.Upload;
import almanac.engine.storage.Deed;
import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Address;
import almanac.format.cells.Keys;
import almanac.format.rows.StripeSet;
import almanac.format.view.TableView;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What must come true, within bounds, once the faults and the clients have stopped. */
final class Aftermath {
    /** For tries that clients gave up on, slow exports and messages that come late. */
    private static final long STRAGGLERS_MILLIS = 60_000;

    private static final long LONGEST_EXPORT_MILLIS = 600_000;
    private static final long UNPIN_MILLIS = 2000;
    private static final long RENEWAL_MILLIS = 1000;

    private final Cluster cluster;
    private final Auditor auditor;
    private final FakePointers pointers;

    Aftermath(Cluster cluster, Auditor auditor) {
        this.cluster = cluster;
        this.auditor = auditor;
        this.pointers = cluster.pointers;
    }

    void check() {
        Settings settings = cluster.settings;
        becomesEmpty(10_000, "copies that are behind or stale", this::laggingCopies);
        becomesEmpty(
                30_000,
                "accepted uploads",
                () -> pointers.names(Upload.FAMILY).stream()
                        .filter(id ->
                                !pointers.get(Upload.FAMILY, id).progress().awaitsClient())
                        .toList());
        becomesEmpty(
                STRAGGLERS_MILLIS,
                "tables with edits that expire",
                () -> pointers.names(Pointer.FAMILY).stream()
                        .filter(name -> {
                            Pointer pointer = pointers.get(Pointer.FAMILY, name);
                            return pointer.exists() && pointer.deadlines().nextMillis() != Deadlines.NEVER;
                        })
                        .toList());
        auditor.current().stream()
                .filter(saved -> !pointers.get(
                                Pointer.FAMILY, saved.ledger().name.toString())
                        .deadlines()
                        .equals(Deadlines.NONE))
                .forEach(auditor::checkNothingExpires);
        long recordsMillis = STRAGGLERS_MILLIS + settings.uploadIdleMillis();
        long dueMillis = cluster.world.nowMillis() + recordsMillis;
        becomesEmpty(recordsMillis + LONGEST_EXPORT_MILLIS, "records", () -> {
            if (cluster.world.nowMillis() > dueMillis) {
                awaitRenewals();
            }
            return leftoverRecords();
        });
        Set<String> old = new TreeSet<>(cluster.objects.names(""));
        List<String> sweeps = pointers.names(Sweep.FAMILY);
        long cleaningMillis = settings.relocationMillis()
                + settings.historyMillis()
                + settings.undoMillis()
                + 10 * settings.cleaningMillis();
        becomesEmpty(cleaningMillis + STRAGGLERS_MILLIS, "objects", () -> garbage(old));
        becomesEmpty(
                cleaningMillis,
                "sweeps",
                () -> pointers.names(Sweep.FAMILY).stream()
                        .filter(sweeps::contains)
                        .toList());
        becomesEmpty(15_000, "local files", this::leftoversOnNodes);
        becomesEmpty(5000, "copies that are behind or stale", this::laggingCopies);
    }

    /** Once the followers have left too. */
    void checkIdle() {
        becomesEmpty(STRAGGLERS_MILLIS, "charges or places", this::heldOnNodes);
    }

    private List<String> heldOnNodes() {
        return cluster.machines.stream()
                .filter(machine -> machine.life.isAlive())
                .filter(machine -> machine.engine.budget().usedBytes() != 0
                        || machine.engine.admission().places() != 0)
                .map(machine -> machine.id + " " + machine.engine.budget().largestShares(8) + ", "
                        + machine.engine.admission().places() + " places")
                .toList();
    }

    private void becomesEmpty(long millis, String what, Supplier<List<String>> left) {
        for (long deadline = cluster.world.nowMillis() + millis; !left.get().isEmpty(); cluster.outside.sleep(200)) {
            if (cluster.world.nowMillis() > deadline) {
                throw new AssertionError(what + " are left after " + millis + " ms: " + left.get());
            }
        }
    }

    /** A committer opens its next claim before it closes the last. No other record may appear beside a slow export's pin. */
    private void awaitRenewals() {
        List<String> renewing = cluster.with(Role.COMMIT).stream()
                .map(machine -> "claim of " + machine.id)
                .toList();
        becomesEmpty(RENEWAL_MILLIS, "second claims", () -> {
            List<String> left = recordsBesideThePinOfASlowExport();
            assertThat(left).as("records beside a slow export").isSubsetOf(renewing);
            return left;
        });
    }

    private List<String> laggingCopies() {
        List<String> lagging = new ArrayList<>();
        for (Auditor.Saved saved : auditor.current()) {
            for (Machine machine : cluster.with(Role.SERVE)) {
                Answer answer = Asking.atOnce(machine.engine, saved.ledger().name, Keys.of(List.of()), 0);
                boolean right = holdsSomeShards(machine, saved)
                        ? hasItsShards(machine, saved)
                        : holds(machine, saved)
                                ? answer != null
                                        && answer.version() == saved.table().version()
                                        && !answer.stale()
                                : answer == null;
                if (!right || !machine.engine.isReady()) {
                    lagging.add(saved.ledger().name + " on " + machine.id);
                }
            }
        }
        return lagging;
    }

    /** Such a copy answers only with the help of others. */
    private boolean hasItsShards(Machine machine, Auditor.Saved saved) {
        Copies copies = machine.engine.copies();
        Copy copy = copies.get(saved.ledger().name);
        TableView view = copy == null ? null : copy.view();
        return view != null
                && view.version() == saved.table().version()
                && view.stripes().equals(stripesOf(machine, saved))
                && !copies.isStale(copy);
    }

    /** An export rightly keeps its one pin for as long as its reader takes, which may be a second for each of many pieces. */
    private List<String> recordsBesideThePinOfASlowExport() {
        long exports = cluster.world.lastPieceMillis.values().stream()
                .filter(millis -> cluster.world.nowMillis() - millis < UNPIN_MILLIS)
                .count();
        List<String> left = leftoverRecords();
        pointers.names(Claims.Claim.FAMILY).stream()
                .map(name -> pointers.get(Claims.Claim.FAMILY, name))
                .filter(claim -> claim.pinned() != null)
                .limit(exports)
                .forEach(claim -> left.remove("claim of " + claim.node()));
        return left;
    }

    /** Each committer keeps one claim open. */
    private List<String> leftoverRecords() {
        List<String> left = new ArrayList<>();
        pointers.names(Upload.FAMILY).forEach(name -> left.add("upload " + name));
        pointers.names(Part.FAMILY).forEach(name -> left.add("part " + name));
        pointers.names(Claims.Claim.FAMILY)
                .forEach(name -> left.add(
                        "claim of " + pointers.get(Claims.Claim.FAMILY, name).node()));
        cluster.with(Role.COMMIT).forEach(machine -> left.remove("claim of " + machine.id));
        return left;
    }

    /** An owner's objects go together. No old pack or segment may stay, since quiet tables move out of them. */
    private List<String> garbage(Set<String> old) {
        Set<String> needed = new HashSet<>();
        for (Auditor.Saved saved : auditor.current()) {
            Stream.concat(saved.files().stream(), saved.table().snapshot().files().stream())
                    .forEach(file -> {
                        if (file.address() instanceof Address.Stored stored) {
                            needed.add(ObjectNames.prefix(stored.kind()) + stored.owner());
                            if (stored.kind() == Address.Kind.BASE) {
                                needed.add(Deed.PREFIX + stored.owner());
                            }
                        }
                    });
        }
        List<String> maps = cluster.objects.names(StoredMaps.PREFIX);
        if (!maps.isEmpty()) {
            needed.add(StoredMaps.PREFIX + ObjectNames.owner(maps.getLast()));
        }
        return cluster.objects.names("").stream()
                .filter(name -> old.contains(name)
                        && !needed.contains(name.substring(0, name.indexOf('/') + 1) + ObjectNames.owner(name)))
                .toList();
    }

    private List<String> leftoversOnNodes() {
        List<String> left = new ArrayList<>();
        for (Machine machine : cluster.machines) {
            Set<String> files = new TreeSet<>(machine.files.keySet());
            auditor.current().stream()
                    .filter(saved -> holds(machine, saved))
                    .map(saved -> "index/"
                            + HexFormat.of()
                                    .toHexDigits(
                                            saved.table().base().file().rowSet().id()))
                    .forEach(index -> files.removeIf(name -> name.startsWith(index)));
            auditor.current().stream()
                    .filter(saved -> holds(machine, saved))
                    .forEach(saved -> saved.files().forEach(file -> {
                        if (file.address() instanceof Address.Stored stored) {
                            String name = ObjectNames.of(stored);
                            files.remove(
                                    file.isRowFile() && holdsSomeShards(machine, saved)
                                            ? "excerpt/" + name + "/"
                                                    + HexFormat.of()
                                                            .toHexDigits(stripesOf(machine, saved)
                                                                    .id())
                                            : name);
                        }
                    }));
            files.forEach(name -> left.add(name + " on " + machine.id));
        }
        cluster.with(Role.BUILD).stream()
                .filter(machine -> machine.parser.openSources() > 0)
                .forEach(machine -> left.add("open files on " + machine.id));
        return left;
    }

    private boolean holdsSomeShards(Machine machine, Auditor.Saved saved) {
        return holds(machine, saved)
                && saved.table().base().file().hasRowFiles()
                && !stripesOf(machine, saved).isAll();
    }

    private StripeSet stripesOf(Machine machine, Auditor.Saved saved) {
        int shards = saved.table().base().file().shards();
        return StripeSet.ofShards(
                pointers.get(Placement.FAMILY, saved.ledger().name.toString())
                        .sharding(shards)
                        .shardsOf(machine.id),
                shards);
    }

    private boolean holds(Machine machine, Auditor.Saved saved) {
        return saved.table().exists()
                && pointers.get(Placement.FAMILY, saved.ledger().name.toString())
                        .holders()
                        .contains(machine.id);
    }
}
