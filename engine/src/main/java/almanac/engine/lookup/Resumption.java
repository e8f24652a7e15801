package almanac.engine.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.admit.Budget;
import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Identity;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.ServingRun;
import almanac.engine.copy.Copies;
import almanac.engine.copy.FloorNotes;
import almanac.engine.copy.Standstills;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.port.Proof;
import almanac.engine.task.Tasks;
import almanac.engine.tenant.Revocations;
import almanac.format.cells.KeyHash;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a serving node that starts while the pointer service or the store is down answer from its own copies, labelled stale.
 * It borrows the newest map in reach, and its {@link Watermark} proves that no earlier process has answered from a later one.
 * Any other node keeps only its floors there, by which its next process forwards. See journal/restart-in-outage.md.
 *
 * <p>A node in a remote zone that is cut off can ask nobody whether it has since run on another machine. So such a run answers nothing in its
 * first {@link #HANDOVER_MILLIS}, and a process that starts sooner than that after the last one on its own machine has missed no answer. Tasks only.
 */
public final class Resumption implements Standstills, FloorNotes {

    private static final Logger LOG = LoggerFactory.getLogger(Resumption.class);

    private static final String BEGIN_RUN = "begin a run";
    private static final long PAUSE_MILLIS = 1000;

    /** Where the others lack nothing, this start may only be slow, and forwarding gives fresher answers. */
    private static final long PATIENCE_ALONE_MILLIS = 30_000;

    static final long HANDOVER_MILLIS = 60_000;

    private final Node node;
    private final Catalog catalog;
    private final Revocations revocations;
    private final Proof proof;
    private final MapLoans loans;
    private final ServingRuns runs;
    private final SavedMap savedMap;
    private final int machine;
    private final long startUptimeMillis;

    private volatile @Nullable Watermark watermark;
    private Set<Long> inherited = Set.of();

    /** The last process's, which takes this one's floors until it has a watermark of its own. */
    private @Nullable Watermark takenOver;

    /** Null unless this process goes by the last one's proof. */
    private volatile @Nullable Watermark inheritedFloors;

    private long newestFloor;

    public Resumption(Node node, Revocations revocations, Budget budget, Proof proof, MappedFiles disk) {
        this.startUptimeMillis = proof.uptimeMillis();
        this.savedMap = new SavedMap(node.scheduler(), node.catalog(), revocations, disk);
        this.node = node;
        this.catalog = node.catalog();
        this.revocations = revocations;
        this.proof = proof;
        this.loans = new MapLoans(node, budget);
        this.runs = new ServingRuns(node);
        this.machine = Watermark.leftIn(proof)
                .map(left -> new ServingRun(left.run()).machine())
                .orElseGet(proof::machine);
    }

    public void start(@Nullable Copies copies) {
        loans.start();
        runs.start();
        catalog.onReload(() -> {
            if (watermark != null) {
                watermark.enterEra(era());
            }
        });
        if (copies == null) {
            // Taking the note over may fail, which the feed's witness must not.
            var _ = current();
            catalog.beforeChanges(this::noteDrops);
            node.scheduler()
                    .start("inherit the floors", () -> Watermark.leftIn(proof).ifPresent(this::inheritFloorsWhenDue));
            node.scheduler().start(BEGIN_RUN, this::beginRunWithoutCopies);
            return;
        }
        catalog.beforeChanges(changes -> {
            if (watermark != null) {
                watermark.note(changes);
            }
        });
        if (isRemote()) {
            revocations.onNews(() -> Optional.ofNullable(watermark).ifPresent(mark -> mark.noteSavedMap(0)));
            // Apart, since saving a large map takes a while.
            whileAnswering(
                    "note this process",
                    mark -> mark.noteAlive(proof.uptimeMillis(), proof.uptimeMillis() - catalog.millisSinceCurrent()));
            whileAnswering("save the map", savedMap::update);
        }
        node.scheduler().start("resume", () -> Watermark.leftIn(proof).ifPresent(left -> resumeWhenDue(left, copies)));
    }

    /** After the first barrier, and before any copy is loaded by it. */
    public void beginRun() {
        ServingRun run = Watermark.leftIn(proof)
                .map(left -> new ServingRun(left.run()))
                .filter(left -> left.equals(catalog.get(ServingRun.FAMILY, node.id())))
                .orElseGet(this::beginAnotherRun);
        watermark = current().next(proof, run.id(), era(), catalog.revision(), newestFloor);
        takenOver = null;
    }

    private ServingRun beginAnotherRun() {
        ServingRun last = catalog.get(ServingRun.FAMILY, node.id());
        if (isRemote() && last != null && last.machine() != machine) {
            LOG.info(
                    "This node last ran on another machine, so it waits up to {} s before it answers",
                    HANDOVER_MILLIS / 1000);
            node.scheduler().sleep(Math.max(0, startUptimeMillis + HANDOVER_MILLIS - proof.uptimeMillis()));
        }
        return runs.begin(machine);
    }

    /** Throws while a node in a remote zone has neither begun a run nor gone on with the last. */
    void requireRun() {
        if (watermark == null && isRemote()) {
            throw ErrorCode.UNAVAILABLE.because("This node is starting. Ask another.");
        }
    }

    private boolean isRemote() {
        return node.members().sides().isRemote();
    }

    private void whileAnswering(String work, Consumer<Watermark> step) {
        Tasks.repeat(
                node.scheduler(),
                work,
                PAUSE_MILLIS / 4,
                () -> Optional.ofNullable(watermark).ifPresent(step));
    }

    private boolean followsAtOnce(Watermark left) {
        long gapMillis = startUptimeMillis - left.aliveAtMillis();
        return isRemote() && left.aliveAtMillis() != 0 && gapMillis >= 0 && gapMillis < HANDOVER_MILLIS;
    }

    int machine() {
        return machine;
    }

    ServingRuns runs() {
        return runs;
    }

    /** Whether {@link #inherited} covers all that earlier processes have answered, so that it takes no barrier to forward. */
    boolean hasInheritedFloors() {
        return inheritedFloors != null;
    }

    @Override
    public void leave(Source source, TableName table, long revision) {
        newestFloor = Math.max(newestFloor, revision);
        current().raiseFloor(source, hash(table.toString()), revision);
    }

    @Override
    public long inherited(Source source, TableName table) {
        Watermark floors = inheritedFloors;
        return floors == null ? 0 : floors.floor(source, hash(table.toString()));
    }

    /** The one that the next process would find. */
    private Watermark current() {
        if (watermark != null) {
            return watermark;
        }
        if (takenOver == null) {
            takenOver =
                    Watermark.leftIn(proof).map(left -> left.continuedIn(proof)).orElseGet(Watermark::blank);
        }
        return takenOver;
    }

    @Override
    public Runnable note(TableName table, long generation) {
        return watermark == null ? () -> {} : watermark.noteStandstill(fingerprint(table, generation));
    }

    @Override
    public boolean stoodAt(TableName table, long generation) {
        return !catalog.hasSynced() && inherited.contains(fingerprint(table, generation));
    }

    private static long fingerprint(TableName table, long generation) {
        return hash(table + " " + generation) | 1;
    }

    /** The next process must find the same places, whatever its settings are. */
    private static long hash(String text) {
        return new KeyHash(0).of(text.getBytes(UTF_8));
    }

    /** Once the mirror shows a drop, any thread may call the table absent. */
    private void noteDrops(Changes changes) {
        if (changes.complete()) {
            current().raiseOwnFloors(changes.revision());
            return;
        }
        String prefix = Pointer.FAMILY.prefix();
        for (Change change : changes.changes()) {
            if (change.key().startsWith(prefix)
                    && Optional.ofNullable(change.value())
                            .map(Pointer.FAMILY::decodeOrNull)
                            .filter(Pointer::exists)
                            .isEmpty()) {
                current().raiseFloor(Source.OWN, hash(change.key().substring(prefix.length())), changes.revision());
            }
        }
    }

    private void beginRunWithoutCopies() {
        while (!catalog.hasSynced() || !node.scheduler().troubles().attempt(BEGIN_RUN, this::beginRun)) {
            node.scheduler().sleep(PAUSE_MILLIS / 10);
        }
        node.scheduler().troubles().ended(BEGIN_RUN, "");
        // The barrier covers them, and they may be of a history that has ended.
        inheritedFloors = null;
    }

    private void inheritFloorsWhenDue(Watermark left) {
        node.scheduler().sleep(PAUSE_MILLIS);
        while (!catalog.hasSynced() && inheritedFloors == null) {
            Tasks.attempt("inherit the floors", () -> {
                MapLoans.Offer newest = loans.offers().stream()
                        .filter(MapLoans.Offer::whole)
                        .findFirst()
                        .orElse(null);
                if (newest != null
                        && newest.era() == left.era()
                        && runs.isLast(new ServingRun(left.run()), newest.node())
                        && !catalog.hasSynced()
                        && current().run() == left.run()) {
                    inheritedFloors = current().copy();
                }
            });
            node.scheduler().sleep(PAUSE_MILLIS);
        }
    }

    private void resumeWhenDue(Watermark left, Copies copies) {
        long aloneAtMillis = node.nowMillis() + PATIENCE_ALONE_MILLIS;
        node.scheduler().sleep(PAUSE_MILLIS);
        while (!catalog.servesLookups()) {
            Tasks.attempt("borrow a map", () -> {
                if (resumeAlone(left) || resume(left, node.nowMillis() >= aloneAtMillis)) {
                    LOG.info(
                            "This node has borrowed the map at revision {}, and answers from its copies",
                            catalog.revision());
                    copies.loadWithoutBarrier();
                }
            });
            node.scheduler().sleep(PAUSE_MILLIS);
        }
    }

    private boolean resumeAlone(Watermark left) {
        SavedMap.Content saved = followsAtOnce(left) ? savedMap.read(left) : null;
        if (saved == null) {
            return false;
        }
        revocations.hear(saved.revoked());
        return goOnFrom(saved.map(), left, node.nowMillis() - (proof.uptimeMillis() - left.currentAsOfMillis()));
    }

    private boolean resume(Watermark left, boolean evenAlone) {
        long askedAtMillis = node.nowMillis();
        List<MapLoans.Offer> offers = loans.offers();
        MapLoans.Offer lender =
                offers.stream().filter(MapLoans.Offer::whole).findFirst().orElse(null);
        if (lender == null
                || !(evenAlone || lender.seesOutage())
                || offers.getFirst().era() != left.era()
                || stepsAfter(left, lender.revision()).isEmpty()
                || !(followsAtOnce(left) || runs.isLast(new ServingRun(left.run()), lender.node()))) {
            return false;
        }
        return goOnFrom(loans.borrow(lender.node()), left, askedAtMillis - lender.millisSinceCurrent());
    }

    private boolean goOnFrom(Changes map, Watermark left, long currentAsOfMillis) {
        long era = Identity.eraOf(Identity.FAMILY.in(map).get(""));
        Optional<List<Changes>> steps = stepsAfter(left, map.revision());
        if (steps.isEmpty()
                || !isOfWatermark(left, era, ServingRun.FAMILY.in(map).get(node.id()))) {
            return false;
        }
        revocations.gatherSince(map.revision());
        if (catalog.hasSynced() || (catalog.revision() > 0 && era() != era)) {
            return false;
        }
        Watermark continued = current();
        if (continued.run() != left.run()) {
            // The proof has been deleted since it was read.
            return false;
        }
        inheritedFloors = continued.copy();
        // This process may take those copies further.
        inherited = continued.takeStandstills();
        catalog.relyOnMirrorAsOf(currentAsOfMillis);
        catalog.borrow(map, steps.get());
        continued.note(new Changes(catalog.revision(), true, List.of()));
        watermark = continued;
        return true;
    }

    private Optional<List<Changes>> stepsAfter(Watermark left, long revision) {
        return left.stepsAfter(revision)
                .filter(_ -> proof.coversFolder(left.era(), Math.max(revision, left.revision())));
    }

    private static boolean isOfWatermark(Watermark left, long era, @Nullable ServingRun run) {
        return era == left.era() && run != null && run.id() == left.run();
    }

    private long era() {
        return Identity.eraOf(catalog.get(Identity.FAMILY, ""));
    }
}
