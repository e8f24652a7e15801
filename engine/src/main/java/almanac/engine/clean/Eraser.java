package almanac.engine.clean;

import almanac.engine.admit.Workspace;
import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Obstacle;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Cbor;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.Damage;
import almanac.engine.storage.Label;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.PackShares;
import almanac.engine.task.Tasks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Carries out {@link Erasure}s. A purged table's runs are deleted. A segment holds other tables' history too, so it is
 * saved again under its next name with that table's {@link PackShares} zeroed, which changes no address. The store compresses such a form, so
 * that frees their room.
 */
final class Eraser {
    private static final int SEGMENTS_AT_ONCE = 2;
    private static final int LABELS_AT_ONCE = 32;
    private static final int RECORDS_AT_ONCE = 32;

    private final Scheduler scheduler;
    private final ObjectStore store;
    private final Catalog catalog;
    private final Workspace workspace;
    private final Absences absences;

    private record Form(Listed object, byte[] bytes) {}

    /** The erasures that the present pass over the segments is for, and the forms that it has seen to be without their shares. */
    private List<Versioned<Erasure>> pass = List.of();

    private SeenForms passed = new SeenForms();
    private boolean isMidway;
    /** Of this round. Listings don't count, or a long one would leave no time for the last segments. */
    private long millisLeft;

    private final Map<Long, Label> labels = new HashMap<>();

    Eraser(Scheduler scheduler, ObjectStore store, Catalog catalog, Workspace workspace, Absences absences) {
        this.absences = absences;
        this.workspace = workspace;
        this.scheduler = scheduler;
        this.store = store;
        this.catalog = catalog;
    }

    /**
     * Of the listed runs, deletes those that purges have made garbage. A table or a pin may still name the {@code needed}
     * owners. It fails, after the others have gone, if damage hides whose some runs are. Labels are left to the sweep, since the
     * put of a run may still land.
     */
    void deletePurged(
            Map<Long, List<Listed>> runs,
            List<Versioned<Erasure>> erasures,
            LongPredicate needed,
            Consumer<List<Listed>> delete) {
        labels.keySet().retainAll(erasures.isEmpty() ? Set.of() : runs.keySet());
        if (erasures.isEmpty()) {
            return;
        }
        Map<String, Erasure> byTable = new HashMap<>();
        Set<Long> former = new HashSet<>();
        for (Versioned<Erasure> erasure : erasures) {
            byTable.put(erasure.name(), erasure.get());
            former.addAll(erasure.get().formerOwners());
        }
        List<Long> owners = runs.keySet().stream()
                .filter(owner -> !needed.test(owner)
                        && runs.getOrDefault(owner, List.of()).stream().anyMatch(Eraser::holdsRows))
                .toList();
        List<Listed> purged = new ArrayList<>();
        List<AlmanacException> losses = new ArrayList<>();
        Tasks.forEach(scheduler, owners.size(), LABELS_AT_ONCE, index -> {
            long owner = owners.get(index);
            List<Listed> objects = runs.getOrDefault(owner, List.of());
            try {
                if (former.contains(owner) || isPurged(owner, labelOf(owner, objects), byTable)) {
                    objects.stream().filter(Eraser::holdsRows).forEach(purged::add);
                }
            } catch (AlmanacException e) {
                losses.add(requireLoss(e));
            }
        });
        delete.accept(purged);
        if (!losses.isEmpty()) {
            throw losses.getFirst();
        }
    }

    private static boolean holdsRows(Listed object) {
        return !object.name().equals(Label.nameOf(ObjectNames.owner(object.name())));
    }

    private static boolean isPurged(long owner, @Nullable Label label, Map<String, Erasure> byTable) {
        if (label == null) {
            return false;
        }
        Erasure erasure = byTable.get(label.table().toString());
        return erasure != null && label.revision() <= erasure.revision() && owner != erasure.spared();
    }

    /**
     * Goes on with a pass over the segments for so long. Erasures that come meanwhile wait for the next pass. Those
     * that are done count too, since a late put may bring a segment that they have not seen.
     *
     * @param most how many segments it may list at once
     * @param stuckPacks those whose shares can't be erased now
     * @param mayEnd whether an erasure has nothing left outside the segments and these packs
     * @param onHeldUp is told, at the end of a pass, the claims that keep an erasure from ending
     */
    void eraseShares(
            List<Versioned<Erasure>> erasures,
            long most,
            List<Listed> stuckPacks,
            Predicate<Versioned<Erasure>> mayEnd,
            long millis,
            Consumer<Set<Long>> onHeldUp) {
        if (!isMidway || pass.stream().allMatch(erasure -> erasure.get().isDone())) {
            if (!revisionsByTag(pass)
                    .entrySet()
                    .containsAll(revisionsByTag(erasures).entrySet())) {
                passed = new SeenForms();
            }
            pass = erasures;
        }
        isMidway = false;
        millisLeft = millis;
        PackShares.Choice choice = sharesOf(pass);
        List<Versioned<Erasure>> ready = pass.stream()
                .filter(erasure -> !erasure.get().isDone() && mayEnd.test(erasure))
                .toList();
        List<Versioned<Erasure>> ended = new ArrayList<>(ready);
        Set<Long> inTheWay = new TreeSet<>();
        Consumer<List<Listed>> judge = stuck -> {
            if (!isMidway && !stuck.isEmpty()) {
                Obstacles.Verdict verdict = new Obstacles(scheduler, store).judge(ready, stuck, choice);
                ended.retainAll(new HashSet<>(verdict.free()));
                inTheWay.addAll(verdict.claims());
            }
        };
        boolean hasListedAll = false;
        try {
            Window.forEach(scheduler, store, ObjectNames.SEGMENTS, most, segments -> {
                dropSuperseded(erasures, segments);
                judge.accept(eraseAmong(segments, erasures, choice));
            });
            hasListedAll = true;
        } finally {
            passed.endListing(hasListedAll);
        }
        judge.accept(stuckPacks);
        // Nothing says whose rows a bad sector hides.
        if (!catalog.list(Obstacle.FAMILY, Obstacle.LOGS).isEmpty()) {
            ended.clear();
        }
        if (!isMidway) {
            List<Versioned<Erasure>> done = absences.unheld(ended);
            Tasks.forEach(
                    scheduler,
                    done.size(),
                    RECORDS_AT_ONCE,
                    index -> catalog.swap(new Transaction()
                            .replace(done.get(index), done.get(index).get().done())));
            onHeldUp.accept(inTheWay);
        }
    }

    /** Returns the forms that may still have shares to erase. */
    private List<Listed> eraseAmong(
            Map<Long, List<Listed>> segments, List<Versioned<Erasure>> erasures, PackShares.Choice choice) {
        // A put that was given up on may still land. It must not take the name of a form in which more is erased.
        long leastForm = pass.stream().map(Versioned::generation).reduce(0L, Math::max);
        // A claim is numbered by the revision that opened it.
        long lastClaim = pass.stream().map(erasure -> erasure.get().revision()).reduce(0L, Math::max);
        List<Long> due = new ArrayList<>();
        segments.forEach((claim, forms) -> {
            if (claim <= lastClaim) {
                List<Listed> seen = forms.stream().filter(passed::has).toList();
                seen.forEach(passed::note);
                if (seen.size() < forms.size()) {
                    due.add(claim);
                }
            }
        });
        Set<Long> left = new TreeSet<>(due);
        long untilMillis = scheduler.monotonicMillis() + millisLeft;
        Tasks.forEach(scheduler, due.size(), SEGMENTS_AT_ONCE, index -> {
            long claim = due.get(index);
            isMidway |= scheduler.monotonicMillis() >= untilMillis;
            if (!isMidway) {
                scheduler.troubles().attempt("erase purged rows", ObjectNames.segment(claim), () -> {
                    Form saved = saveAgain(claim, erasures, leastForm, segment -> without(choice, segment));
                    // Another cleaner may have got in the way.
                    if (saved != null
                            && !scheduler.await(scheduler.compute(() -> PackShares.has(saved.bytes(), choice)))) {
                        passed.note(saved.object());
                        left.remove(claim);
                    }
                });
            }
        });
        millisLeft = untilMillis - scheduler.monotonicMillis();
        return left.stream()
                .flatMap(claim -> segments.getOrDefault(claim, List.of()).stream())
                .toList();
    }

    /**
     * Erases shares of packs that their segments lack. Another table may name the rest of one, so that moves into the segment.
     * Erasures that are done count too, since a pack's put may land after them.
     *
     * @return the packs that may still have such a share
     */
    List<Listed> eraseLeftOut(List<Versioned<Erasure>> erasures, List<Listed> packs) {
        PackShares.Choice choice = sharesOf(erasures);
        List<Listed> left = new ArrayList<>(erasures.isEmpty() ? List.of() : packs);
        for (Listed pack : List.copyOf(left)) {
            scheduler.troubles().attempt("erase purged rows", pack.name(), () -> {
                if (eraseLeftOut(pack, erasures, choice)) {
                    left.remove(pack);
                }
            });
        }
        return left;
    }

    private boolean eraseLeftOut(Listed pack, List<Versioned<Erasure>> erasures, PackShares.Choice choice) {
        byte[] stored = read(pack);
        byte[] bytes = stored == null ? new byte[0] : stored.clone();
        if (!PackShares.erase(bytes, choice)) {
            return true;
        }
        int position = Folder.position(pack);
        Form saved = saveAgain(
                ObjectNames.owner(pack.name()), erasures, 0, segment -> PackShares.filled(segment, position, bytes));
        if (saved == null || !PackShares.holds(saved.bytes(), position, bytes)) {
            return false;
        }
        scheduler.await(store.delete(List.of(pack.name())));
        return true;
    }

    /** Deletes the earlier forms of segments, as when a store node has brought one back, and moves nested ones. */
    private void dropSuperseded(List<Versioned<Erasure>> erasures, Map<Long, List<Listed>> segments) {
        segments.forEach((claim, forms) -> {
            if (forms.size() > 1 || ObjectNames.isNestedForm(forms.getLast().name())) {
                scheduler
                        .troubles()
                        .attempt(
                                "erase purged rows",
                                ObjectNames.segment(claim),
                                () -> saveAgain(claim, erasures, 0, UnaryOperator.identity()));
            }
        });
    }

    static boolean hasExpired(Versioned<Erasure> erasure, Horizon horizon) {
        return erasure.get().isDone()
                && erasure.generation() < horizon.history().expiredBefore();
    }

    /** Lets go of the records whose garbage has expired by age too, unless a pass over the segments still needs them. */
    void forget(List<Versioned<Erasure>> erasures, Horizon horizon) {
        List<Versioned<Erasure>> expired = erasures.stream()
                .filter(erasure -> !isMidway && hasExpired(erasure, horizon))
                .toList();
        Tasks.forEach(
                scheduler,
                expired.size(),
                RECORDS_AT_ONCE,
                index ->
                        catalog.swap(new Transaction().delete(expired.get(index).unchanged())));
    }

    /**
     * Saves a segment's next form, unless that would be the same, and deletes the earlier ones. Two cleaners at once can
     * leave forms that have different packs, so the next has those of all.
     *
     * @param erasures all that are recorded
     * @return its only form, which is empty if it has none. Null if that can't be read, or if another is left
     */
    private @Nullable Form saveAgain(
            long claim, List<Versioned<Erasure>> erasures, long leastForm, UnaryOperator<byte[]> change) {
        List<Listed> forms =
                Listings.byOwner(scheduler, store, ObjectNames.segment(claim)).getOrDefault(claim, List.of());
        if (forms.isEmpty()) {
            return new Form(new Listed(ObjectNames.segment(claim), 0), new byte[0]);
        }
        long bytes = forms.stream().mapToLong(Listed::length).max().orElse(0);
        return workspace
                .with(
                        Folder.OWNER,
                        Folder.COPIES * bytes,
                        () -> Optional.ofNullable(saveAgain(forms, erasures, leastForm, change)))
                .orElse(null);
    }

    private @Nullable Form saveAgain(
            List<Listed> forms, List<Versioned<Erasure>> erasures, long leastForm, UnaryOperator<byte[]> change) {
        List<Listed> older = new ArrayList<>(forms);
        byte[] content = null;
        AlmanacException loss = null;
        boolean hasGrown = false;
        for (Listed form : forms.reversed()) {
            byte[] later = content;
            try {
                byte[] bytes = read(form);
                if (bytes == null) {
                    older.remove(form);
                } else if (later == null) {
                    content = bytes;
                } else {
                    content = scheduler.await(scheduler.compute(() -> PackShares.withSharesOf(later, 0, bytes)));
                    hasGrown |= !Arrays.equals(content, later);
                }
            } catch (AlmanacException e) {
                requireLoss(e);
                loss = later == null ? e : loss;
            }
        }
        if (content == null) {
            if (loss != null) {
                throw loss;
            }
            return null;
        }
        byte[] latest = content;
        // More may have been erased in a later form that is damaged, and less in an earlier one.
        boolean isStale = loss != null || hasGrown;
        byte[] changed = scheduler.await(
                scheduler.compute(() -> change.apply(isStale ? without(sharesOf(erasures), latest) : latest)));
        String name = older.getLast().name();
        boolean isSame = scheduler.await(scheduler.compute(() -> Arrays.equals(changed, latest)));
        if (isStale || !isSame || ObjectNames.isNestedForm(name)) {
            String last = name;
            name = scheduler.await(scheduler.compute(() -> ObjectNames.nextForm(last, leastForm, changed)));
        } else {
            older.removeLast();
        }
        if (older.isEmpty()) {
            return new Form(new Listed(name, latest.length), latest);
        }
        // One that is only listed may be on one replica. And where the name was taken, the other content may have
        // stayed.
        scheduler.await(store.putToFreeRoom(name, changed, ObjectStore.Relief.REWRITE));
        Listed next = new Listed(name, changed.length);
        byte[] saved = read(next);
        if (saved == null) {
            return null;
        }
        boolean isAlone = true;
        AlmanacException doubt = null;
        for (Listed form : older) {
            try {
                if (isSuperseded(form, saved)) {
                    scheduler.await(store.delete(List.of(form.name())));
                } else {
                    isAlone = false;
                }
            } catch (AlmanacException e) {
                // The forms after it go all the same.
                doubt = requireLoss(e);
            }
        }
        if (doubt != null) {
            throw doubt;
        }
        return isAlone ? new Form(next, saved) : null;
    }

    /**
     * A damaged form can't be compared whole. But it can have more only where the saved one has a gap. It fails if a damaged form
     * may have more, since that may also have rows to erase.
     */
    private boolean isSuperseded(Listed form, byte[] saved) {
        try {
            byte[] bytes = read(form);
            return bytes != null && scheduler.await(scheduler.compute(() -> PackShares.holds(saved, 0, bytes)));
        } catch (AlmanacException e) {
            requireLoss(e);
            if (form.length() <= saved.length
                    && scheduler.await(scheduler.compute(() -> PackShares.gaps(saved, (int) form.length()))).stream()
                            .allMatch(gap -> hasTheSameIn(gap, form, saved))) {
                return true;
            }
            throw e;
        }
    }

    private boolean hasTheSameIn(PackShares.Gap gap, Listed form, byte[] saved) {
        byte[] bytes =
                scheduler.await(store.get(form.name(), gap.start(), gap.end() - gap.start(), ObjectStore.Lane.BULK));
        return Arrays.equals(bytes, 0, bytes.length, saved, gap.start(), gap.end());
    }

    private static AlmanacException requireLoss(AlmanacException failure) {
        if (!Damage.isLoss(failure)) {
            throw failure;
        }
        return failure;
    }

    private static byte[] without(PackShares.Choice choice, byte[] segment) {
        byte[] erased = segment.clone();
        PackShares.erase(erased, choice);
        return erased;
    }

    static PackShares.Choice sharesOf(List<Versioned<Erasure>> erasures) {
        Map<Long, Long> revisions = revisionsByTag(erasures);
        return (tag, revision) -> revision < revisions.getOrDefault(tag, 0L);
    }

    private static Map<Long, Long> revisionsByTag(List<Versioned<Erasure>> erasures) {
        Map<Long, Long> revisions = new HashMap<>();
        erasures.forEach(
                erasure -> revisions.merge(erasure.get().tag(), erasure.get().revision(), Math::max));
        return revisions;
    }

    private @Nullable Label labelOf(long owner, List<Listed> objects) {
        // Its name sorts last.
        if (!labels.containsKey(owner) && objects.getLast().name().equals(Label.nameOf(owner))) {
            byte[] bytes = read(objects.getLast());
            if (bytes != null) {
                try {
                    labels.put(owner, Cbor.decode(bytes, 0, Label.class));
                } catch (JacksonException _) {
                    // Each of an upload's attempts saves one, so it may have grown since it was listed.
                    throw ErrorCode.UNAVAILABLE.because(Label.nameOf(owner) + " is not as it was listed.");
                }
            }
        }
        return labels.get(owner);
    }

    private byte @Nullable [] read(Listed object) {
        try {
            return scheduler.await(
                    store.get(object.name(), 0, Math.toIntExact(object.length()), ObjectStore.Lane.BULK));
        } catch (MissingObjectException _) {
            return null;
        }
    }
}
