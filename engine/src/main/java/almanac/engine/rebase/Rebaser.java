package almanac.engine.rebase;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.history.ObjectWriter;
import almanac.engine.history.RunWriter;
import almanac.engine.history.Traces;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.Damage;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.Nearby;
import almanac.engine.task.Permits;
import almanac.engine.task.Tasks;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.rows.StripeSet;
import almanac.format.rule.Presumptions;
import almanac.format.rule.RebaseRule;
import almanac.format.rule.Terms;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Table;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the {@link RebaseRule} to a table's edits, in rounds. The builder's first round takes all that there are; each
 * later one only those committed meanwhile, so that the last, which the committer does, is short. A merge meets only
 * the edits of the keys that it names. So does a difference, if a {@link #rehearse rehearsal} has met them all. Large
 * rounds are left to the table's holders: see {@link RebaseHost}.
 */
public final class Rebaser {
    private static final Logger LOG = LoggerFactory.getLogger(Rebaser.class);
    private static final long LOGGED_MILLIS = 100;

    /** Up to so many slices of edits and differences, a round is done here sooner than by a holder. With several partitions, its rows count too. */
    private static final int FEW_SLICES = 2;

    static final long PRACTISED_KEYS = 1_000_000;

    private static final long HOST_MILLIS = 30_000;

    /** Edits wait for the committer. */
    private static final long PROMPT_HOST_MILLIS = 1000;

    /** This part of a slice shows in which columns most edits clash. */
    private static final int SAMPLE_SHARE = 32;

    /** Or more, if that part has fewer entries than about this. */
    private static final int SAMPLE_ENTRIES = 16;

    /** What the previous file would make of the edits if it came again, at any time before {@code untilMillis}. */
    public record Rehearsal(Table table, Rebased rebased, long untilMillis) {}

    private final Node node;
    private final TableName name;
    private final Replacement replacement;
    private final @Nullable Supplier<ObjectWriter> objects;

    private final long packBytes;
    private long holdsUntilMillis = Long.MAX_VALUE;
    private boolean isStopped;
    private boolean isPractice;
    private boolean isAtHolders;

    /** The holders that have read partitions ahead. */
    private Map<Slice, String> readBy = Map.of();

    /** A builder's, which saves its output a partition at a time. */
    public Rebaser(Node node, TableName name, Replacement replacement, Supplier<ObjectWriter> objects) {
        this(node, name, replacement, objects, Long.MAX_VALUE);
    }

    /** Without {@code objects} the committer's, whose output goes into the pack. Past {@code packBytes} it throws {@link TooWideException}. */
    Rebaser(
            Node node,
            TableName name,
            Replacement replacement,
            @Nullable Supplier<ObjectWriter> objects,
            long packBytes) {
        this.packBytes = packBytes;
        this.node = node;
        this.name = name;
        this.replacement = replacement;
        this.objects = objects;
    }

    /** About the most that a round can write: an entry, a note, and the row before and after for its report. */
    public static long mostWrittenBytes(Table table, Replacement replacement) {
        return 4 * Round.readableBytes(table, replacement);
    }

    /** Extends the work so far to the table's version. Throws the upload's refusal if the edits give cause for one. */
    public Rebased advance(Table table, Rebased soFar) {
        try {
            return checked(table, round(table, soFar));
        } catch (RuntimeException e) {
            Damage.Loss loss = Damage.isLoss(e) ? node.damage().survey(name) : null;
            if (loss == null) {
                throw e;
            }
            if (replacement.merged() != null) {
                throw Damage.error();
            }
            return checked(table, round(Remains.of(table, loss, soFar.terms()), soFar.without(loss)));
        }
    }

    /**
     * A first round for only some keys, which are in order. Its runs are inline, and good only for reading those keys. Past
     * {@code mostBytes} it throws {@link TooWideException}.
     */
    public static Rebased ofKeys(Node node, TableName name, Prepared nothing, List<Key> keys, long mostBytes) {
        Table table = nothing.table();
        List<Run> runs = table.snapshot().edits();
        if (runs.isEmpty() || keys.isEmpty()) {
            return nothing.rebased();
        }
        Round round = new Round(
                table,
                nothing.replacement(),
                nothing.rebased(),
                runs,
                List.of(Traces.naming(keys)),
                Round.Mode.AGAIN,
                0);
        return new Rebaser(node, name, nothing.replacement(), null, mostBytes).run(round);
    }

    /** The first round, for a replacement that is {@link Replacement#unchanged}. */
    public Rehearsal rehearse(Table table, Rebased nothing) {
        Rebased rebased = round(table, nothing);
        return new Rehearsal(table, rebased, holdsUntilMillis);
    }

    /** The start of a round, with one partition at a time on each holder. It fails once its code has had time to get warm. */
    public Rebased practise(Table table, Rebased soFar) {
        isPractice = true;
        return round(table, soFar);
    }

    /** Its rounds go to the holders however few the edits are, as those of a large difference will. */
    public Rebaser atHolders() {
        isAtHolders = true;
        return this;
    }

    /** A first round that leaves each of these partitions to its holder. */
    Rebased firstRoundAt(Map<Slice, String> hosts, Table table, Rebased nothing) {
        readBy = hosts;
        return round(table, nothing);
    }

    /** The rehearsal as of a table that merges may have changed since. */
    public Rehearsal carryOn(Rehearsal rehearsal, Table table) {
        if (table.base().version() == rehearsal.table().base().version()) {
            return rehearsal;
        }
        Rebased rebased =
                round(table, pastMerges(new Prepared(rehearsal.table(), replacement, rehearsal.rebased()), table));
        return new Rehearsal(table, rebased, holdsUntilMillis);
    }

    /**
     * Extends work that was done before some merges. Those have changed the rows, entries and notes of the keys that they named,
     * so these keys and the edited ones are taken out of the counts as they were, and met as they are.
     */
    Rebased pastMerges(Prepared was, Table table) {
        Rebased soFar = was.rebased();
        if (!was.keepsRoundsAt(table) || was.replacement().leavesTraces() != replacement.leavesTraces()) {
            return soFar.anew();
        }
        List<Run> changes = Rebased.concat(table.lineage().trail().after(soFar.through()), soFar.unseen(table));
        if (changes.isEmpty()) {
            return soFar;
        }
        Rebased retracted = new Rebaser(node, name, was.replacement(), objects, packBytes)
                .run(new Round(was.table(), was.replacement(), soFar, soFar.seen(), changes, Round.Mode.RETRACT, 0));
        return run(new Round(
                table,
                replacement,
                soFar.countingAs(retracted),
                table.snapshot().edits(),
                changes,
                Round.Mode.AGAIN,
                0));
    }

    /** Turns a rehearsal into the first round of a difference, by meeting again the keys that differ. */
    public Rebased correct(Rehearsal rehearsal, Terms terms) {
        Rebased soFar = rehearsal.rebased().on(terms);
        List<Run> named = replacement.file().differences();
        return named.isEmpty()
                ? soFar
                : run(new Round(rehearsal.table(), replacement, soFar, soFar.seen(), named, Round.Mode.CORRECT, 0));
    }

    /** Makes the round that is under way fail soon. */
    public void stop() {
        isStopped = true;
    }

    private Rebased round(Table table, Rebased soFar) {
        List<Run> runs = soFar.unseen(table);
        if (runs.isEmpty()) {
            Run none = Commit.NO_CHANGE;
            return soFar.and(table, none, none, soFar.report(), Rebased.Counts.ZERO, soFar.endings());
        }
        Merged merged = replacement.merged();
        Rebased planned = soFar.seen().isEmpty() ? plan(table, soFar, runs) : soFar;
        return run(new Round(
                table,
                replacement,
                planned,
                runs,
                merged == null ? null : List.of(merged.named()),
                isPractice ? Round.Mode.PRACTISE : Round.Mode.MEET,
                0));
    }

    private static Rebased checked(Table table, Rebased rebased) {
        long clashes = rebased.counts().clashes();
        if (clashes > 0 && rebased.terms().onClash() == Terms.OnClash.REFUSE) {
            throw ErrorCode.CONFLICT
                    .because("The file clashes with the edits of " + clashes + (clashes == 1 ? " row" : " rows")
                            + ". Keep the edits with on_clash=edit, or take the file's values with on_clash=file."
                            + " A dry run with either lists the rows.")
                    .with("version", table.version())
                    .with("clashes", clashes);
        }
        return rebased;
    }

    /** Chooses, before the first entry is met, how the results are stored. */
    private Rebased plan(Table table, Rebased soFar, List<Run> runs) {
        Presumptions known = table.base().presumed();
        if (replacement.merged() != null) {
            return soFar.planned(true, known);
        }
        Terms terms = soFar.terms();
        boolean stand = terms.earlier() == Terms.Earlier.STAND;
        Presumptions next = terms.earlier() == Terms.Earlier.STAY_IF_REPEATED
                ? known
                : stand ? known.unsettledBy(terms) : Presumptions.NONE;
        // A few edits are cheaper to write again than to leave in runs of their own.
        boolean keepsRuns = (stand || terms.earlier() == Terms.Earlier.STAY_IF_REPEATED)
                && Run.bytes(runs) > node.sizes().inlineMergeBytes()
                && RebaseRule.keepsPositions(table.columns(), replacement.columns(), replacement.leavesTraces());
        Rebased planned = soFar.planned(keepsRuns, keepsRuns ? next : next.withClashesThrough(List.of()));
        return keepsRuns && stand && replacement.changes() == null
                ? planned.planned(true, next.withClashesThrough(sample(table, planned, Run.layers(runs))))
                : planned;
    }

    private List<Long> sample(Table table, Rebased planned, List<Layer> edits) {
        Batches batches = batches(table);
        RebaseRule rule = planned.rule(table, replacement);
        int sampleBytes =
                Math.max(node.sizes().sliceBytes() / SAMPLE_SHARE, node.sizes().inlineMergeBytes());
        long entries = edits.stream().mapToLong(layer -> layer.files().rows()).sum();
        int bits = Math.min(Slice.bitsFor(edits, sampleBytes), Slice.bitsToSplit(entries, SAMPLE_ENTRIES));
        Slice slice = new Slice(Math.max(bits, Slice.bitsFor(edits, node.sizes().sliceBytes())), 0);
        try {
            batches.feed(batches.ofEdits(edits, 0, List.of(), slice, Batches.limitOfSlice()), batch -> {
                while (batch.next()) {
                    batch.meet(rule);
                }
                return true;
            });
        } catch (TooWideException _) {
            // A sample only saves notes, and an empty one is as right.
        }
        return rule.likeliestClashes();
    }

    private Batches batches(Table table) {
        Batches batches =
                new Batches(node, name, table, replacement, Nearby.NONE, objects == null ? Lane.PROMPT : Lane.BULK);
        if (isPractice) {
            batches.readOnlyAtHolders();
        }
        return batches;
    }

    private Rebased run(Round first) {
        for (Round round = first; ; round = round.finer(node.sizes())) {
            try {
                return attempt(round);
            } catch (TooWideException e) {
                if (objects == null) {
                    throw e;
                }
            }
        }
    }

    private Rebased attempt(Round round) {
        long startMillis = node.nowMillis();
        if (objects != null && !isPractice) {
            node.fileRows().openIfUnheld(FileRows.Source.of(name, round.table()));
        }
        Work work = new Work(round);
        Rebased rebased = work.run();
        long millis = node.nowMillis() - startMillis;
        if (millis >= LOGGED_MILLIS && !name.equals(MadeUpRebase.NAME)) {
            LOG.info(
                    "Round {} of a rebase of {} met {} keys in {} ms, {} of them on copies",
                    rebased.rounds(),
                    name,
                    work.keys,
                    millis,
                    work.hostedKeys);
        }
        return rebased;
    }

    /** Shares a round's partitions out, and saves what comes of them. */
    private final class Work {
        final Round round;
        final int partitionBits;

        /** Of the file that the upload leaves. */
        final int shards;

        final Batches batches;
        final int atOnceHere =
                Math.clamp(node.settings().cacheBytes() / 2 / node.sizes().runFileBytes(), 4, 32);
        final Permits here = new Permits(node.scheduler(), atOnceHere);

        /** Each holder, once for each more partition that it can take. */
        final Deque<String> hosts = new ArrayDeque<>();

        final Set<String> failed = new HashSet<>();
        Rebased.Counts counts = Rebased.Counts.ZERO;
        long unsettled;
        long storedBelow;
        long keys;
        long hostedKeys;
        long writtenBytes;

        Work(Round round) {
            this.round = round;
            this.partitionBits = round.partitionBits(node.sizes());
            this.shards = replacement.fileOver(round.table()).shards();
            this.batches = batches(round.table());
            this.storedBelow = round.soFar().report().storedBelow();
            long bytes = Run.bytes(round.runs()) + Run.bytes(round.soFar().seen());
            // Each key would take two reads of the store for each difference.
            bytes += replacement.merged() != null
                    ? 0
                    : Run.bytes(replacement.fileOver(round.table()).differences());
            long fewBytes = (long) FEW_SLICES * node.sizes().sliceBytes();
            boolean isLight = objects != null && round.leastBits() == 0 && bytes + round.likelyRowBytes() <= fewBytes;
            if (isAtHolders || (partitionBits > 0 && !isLight) || (objects != null && bytes > fewBytes)) {
                List<String> holders = node.holders().sharding(name, shards).holders();
                List<String> live = holders.stream()
                        .filter(holder -> node.members().isPromptAmong(holder, holders))
                        .toList();
                // One more than a holder works on, so that it doesn't idle while a reply travels.
                Collections.nCopies(isPractice ? 1 : RebaseHost.AT_ONCE + 1, live)
                        .forEach(hosts::addAll);
            }
        }

        Rebased run() {
            KeyHash hash = round.table().hash();
            RunWriter entries = new RunWriter(node, objects, hash, partitionBits);
            RunWriter notes = new RunWriter(node, objects, hash, partitionBits);
            RunWriter fates = new RunWriter(node, objects, hash, partitionBits);
            RunWriter traces = new RunWriter(node, objects, hash, partitionBits);
            // Partitions that were done here beside the holders would ask those for rows, and take more of their cores.
            int atOnce = hosts.isEmpty() ? atOnceHere : Math.min(hosts.size(), 4 * atOnceHere);
            // Edits wait for the committer, so it doesn't wait behind the builder's work for the same tenant.
            String owner = objects == null ? name.tenant() + " (commits)" : name.tenant();
            long heldBytes = round.heldBytes(node.sizes(), objects == null);
            Tasks.forEach(
                    node.scheduler(),
                    1 << partitionBits,
                    atOnce,
                    partition -> node.workspace().run(owner, heldBytes, objects == null, () -> {
                        Round.Met met = meet(partition);
                        writtenBytes += met.bytes();
                        if (writtenBytes > packBytes) {
                            throw new TooWideException();
                        }
                        keys += met.keys();
                        counts = counts.plus(met.counts());
                        unsettled += met.unsettled();
                        storedBelow = Math.min(storedBelow, met.storedBelow());
                        holdsUntilMillis = Math.min(holdsUntilMillis, met.holdsUntilMillis());
                        entries.add(partition, met.entries());
                        notes.add(partition, met.notes());
                        fates.add(partition, met.fates());
                        traces.add(partition, met.traces());
                    }));
            Rebased soFar = round.soFar();
            return soFar.and(
                    round.table(),
                    entries.finish(),
                    notes.finish(),
                    soFar.report().and(fates.finish(), storedBelow),
                    counts,
                    soFar.endings().and(unsettled, traces.finish()));
        }

        /** Takes one that has the partition's rows, if such a one is free. */
        private String hostFor(int partition) {
            int shard = StripeSet.shardOf(new Slice(partitionBits, partition).firstHash(), shards);
            List<String> nearest = node.holders().sharding(name, shards).holdersOf(shard);
            String host = hosts.stream().filter(nearest::contains).findFirst().orElse(hosts.element());
            hosts.remove(host);
            return host;
        }

        /** Null if that holder fails. */
        private Round.@Nullable Met meetAt(String host, int partition) {
            try {
                Round.Met met = node.members()
                        .call(
                                host,
                                RebaseHost.Meet.of(name, round.storingBelow(storedBelow), partition),
                                objects == null ? PROMPT_HOST_MILLIS : HOST_MILLIS);
                hostedKeys += met.keys();
                return met;
            } catch (AlmanacException e) {
                // If the edits give cause for a refusal, this node finds it too.
                LOG.debug("{} did not take part in a rebase of {}: {}", host, name, e.getMessage());
                hosts.removeIf(host::equals);
                failed.add(host);
                return null;
            }
        }

        private Round.Met meet(int partition) {
            if (isStopped || (isPractice && keys >= PRACTISED_KEYS)) {
                throw ErrorCode.UNAVAILABLE.because("The upload no longer needs this round.");
            }
            String reader = readBy.get(new Slice(partitionBits, partition));
            Round.Met hosted = reader == null || failed.contains(reader) ? null : meetAt(reader, partition);
            while (hosted == null && !hosts.isEmpty()) {
                String host = hostFor(partition);
                hosted = meetAt(host, partition);
                if (hosted != null) {
                    hosts.add(host);
                }
            }
            if (hosted != null) {
                return hosted;
            }
            long mostBytes =
                    objects == null || round.isFinest(node.sizes()) ? packBytes : round.partitionBytes(node.sizes());
            return here.with(
                    () -> round.storingBelow(storedBelow).meet(node, batches, partition, mostBytes, new HashMap<>()));
        }
    }
}
