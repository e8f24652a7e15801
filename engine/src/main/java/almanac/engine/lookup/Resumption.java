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
import almanac.engine.task.Signal;
import almanac.engine.task.Tasks;
import almanac.engine.tenant.Revocations;
import almanac.engine.tenant.Token;
import almanac.format.cells.KeyHash;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a serving node that starts while the pointer service or the store is down answer from its own copies, labelled stale.
 * It borrows the newest map in reach, and its {@link Watermark} proves that no earlier process has answered from a later one.
 * Any other node keeps only its floors there, by which its next process forwards. See journal/restart-in-outage.md.
 *
 * <p>A node in a remote zone that is cut off can ask nobody whether it has since run on another machine. So a process that follows
 * a remote run without its proof answers nothing in its first {@link #HANDOVER_MILLIS}, whatever its own settings are. And a process that starts sooner than that after the last one on its own machine has missed no answer. Tasks only.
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
    private final Signal begun = new Signal();

    /** That of the last process's proof. */
    private final @Nullable ServingRun leftRun;

    private volatile @Nullable Watermark watermark;
    private Set<Long> inherited = Set.of();

    /** The last process's, which takes this one's floors until it has a watermark of its own. */
    private @Nullable Watermark takenOver;

    /** Null unless this process goes by the last one's proof. */
    private volatile @Nullable Watermark inheritedFloors;

    private long newestFloor;

    public Resumption(Node node, Revocations revocations, Budget budget, Proof proof, MappedFiles disk) {
        this.startUptimeMillis = proof.uptimeMillis();
        this.savedMap = new SavedMap(node.scheduler(), node.catalog(), disk);
        this.node = node;
        this.catalog = node.catalog();
        this.revocations = revocations;
        this.proof = proof;
        this.loans = new MapLoans(node, budget);
        this.runs = new ServingRuns(node);
        this.leftRun =
                Watermark.leftIn(proof).map(left -> new ServingRun(left.run())).orElse(null);
        this.machine = leftRun == null ? proof.machine() : leftRun.machine();
    }

    public void start(@Nullable Copies copies) {
        loans.start();
        runs.start();
        revocations.onChange(this::noteHeard);
        catalog.onReload(() -> {
            if (watermark != null) {
                watermark.enterEra(era());
            }
        });
        if (copies == null) {
            // Taking the note over may fail, which the feed's witness must not.
            var _ = current();
            catalog.beforeChanges(changes -> {
                noteDrops(changes);
                noteRevocations(changes);
            });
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
                .filter(left -> left.equals(lastRun()) && left.isRemote() == isRemote())
                .orElseGet(this::beginAnotherRun);
        watermark = current().next(proof, run.id(), era(), catalog.revision(), newestFloor, revocations.heard());
        takenOver = null;
        begun.raise();
    }

    private ServingRun beginAnotherRun() {
        if (mustOutwaitLastRun()) {
            LOG.info(
                    "This node may have last run on another machine, so it waits up to {} s before it answers",
                    HANDOVER_MILLIS / 1000);
            node.scheduler().sleep(Math.max(0, startUptimeMillis + HANDOVER_MILLIS - proof.uptimeMillis()));
        }
        return runs.begin(machine, isRemote());
    }

    /** Two machines may share a name, so only the proof tells that a remote run was here. Runs of 0.4.0 don't say that they are remote. */
    private boolean mustOutwaitLastRun() {
        ServingRun last = lastRun();
        return last != null && !last.equals(leftRun) && (last.isRemote() || (isRemote() && ranElsewhere()));
    }

    private boolean ranElsewhere() {
        ServingRun last = lastRun();
        return last != null && last.machine() != machine;
    }

    private @Nullable ServingRun lastRun() {
        return catalog.get(ServingRun.FAMILY, node.id());
    }

    /** Throws until this process has begun a run or gone on with the last, if an answer before that could escape some proof. */
    void requireRun() {
        if (watermark != null) {
            return;
        }
        if (isRemote()
                || mustOutwaitLastRun()
                || (ranElsewhere() && !begun.awaitUntil(node.scheduler(), () -> watermark != null, PAUSE_MILLIS))) {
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
        return isRemote()
                && new ServingRun(left.run()).isRemote()
                && left.aliveAtMillis() != 0
                && gapMillis >= 0
                && gapMillis < HANDOVER_MILLIS;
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

    /** A mirror that is short of this revision may lack a revocation that an earlier process has seen in its own. */
    long inheritedRevocations() {
        Watermark floors = inheritedFloors;
        return floors == null ? 0 : floors.revokedThrough();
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

    private void noteRevocations(Changes changes) {
        for (Change change : changes.changes()) {
            if (change.key().startsWith(Token.FAMILY.prefix())
                    && Optional.ofNullable(change.value())
                            .map(Token.FAMILY::decodeOrNull)
                            .filter(Token::revoked)
                            .isPresent()) {
                current().raiseRevokedThrough(change.generation());
            }
        }
    }

    /** Until this process has a watermark of its own, nothing covers those that the last one had heard of. */
    private void noteHeard() {
        if (watermark != null) {
            watermark.noteHeard(revocations.heard());
        } else {
            current()
                    .heard()
                    .ifPresent(earlier -> current()
                            .noteHeard(Stream.concat(earlier.stream(), revocations.heard().stream())
                                    .distinct()
                                    .toList()));
        }
    }

    /** Takes on the floors and the revocations of the proof, unless it has been deleted since it was read, or lacks some. */
    private boolean inherit(Watermark left) {
        Optional<List<String>> revoked = current().heard();
        if (current().run() != left.run() || revoked.isEmpty()) {
            return false;
        }
        revocations.hear(revoked.get());
        inheritedFloors = current().copy();
        return true;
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
                        && !catalog.hasSynced()) {
                    inherit(left);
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
        Changes saved = followsAtOnce(left) ? savedMap.read(left) : null;
        return saved != null
                && goOnFrom(saved, left, node.nowMillis() - (proof.uptimeMillis() - left.currentAsOfMillis()));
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
        if (catalog.hasSynced() || (catalog.revision() > 0 && era() != era) || !inherit(left)) {
            return false;
        }
        Watermark continued = current();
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
