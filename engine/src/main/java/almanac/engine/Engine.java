package almanac.engine;

import almanac.engine.admit.Admission;
import almanac.engine.admit.Budget;
import almanac.engine.build.Compactor;
import almanac.engine.build.ComparingHost;
import almanac.engine.catalog.Draining;
import almanac.engine.clean.Cleaner;
import almanac.engine.clean.TenantRemoval;
import almanac.engine.cluster.WritesInHand;
import almanac.engine.commit.Committer;
import almanac.engine.copy.Copies;
import almanac.engine.copy.CopyFiles;
import almanac.engine.copy.CopyRanges;
import almanac.engine.copy.LateRoutes;
import almanac.engine.copy.OwnShare;
import almanac.engine.copy.Unerased;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.follow.TenantFeed;
import almanac.engine.history.History;
import almanac.engine.history.Reads;
import almanac.engine.lookup.Elders;
import almanac.engine.lookup.Lookups;
import almanac.engine.lookup.Resumption;
import almanac.engine.maintain.Expiries;
import almanac.engine.maintain.Folds;
import almanac.engine.maintain.ForcedStart;
import almanac.engine.maintain.LastReads;
import almanac.engine.maintain.Purges;
import almanac.engine.node.Node;
import almanac.engine.place.Balancer;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.Proof;
import almanac.engine.port.RowParser;
import almanac.engine.port.Scheduler;
import almanac.engine.protocol.Builders;
import almanac.engine.protocol.Writes;
import almanac.engine.rebase.LastRoundPractice;
import almanac.engine.rebase.RebaseHost;
import almanac.engine.storage.Gateways;
import almanac.engine.storage.LocalTables;
import almanac.engine.storage.OpenFiles;
import almanac.engine.storage.OpenRowSets;
import almanac.engine.storage.Residences;
import almanac.engine.storage.RowSetHost;
import almanac.engine.tenant.Quotas;
import almanac.engine.tenant.Rates;
import almanac.engine.tenant.Revocations;
import almanac.engine.tenant.TenantLimits;
import almanac.engine.tenant.Tenants;
import almanac.engine.tenant.TokenExpiry;
import almanac.engine.tenant.Tokens;
import almanac.engine.upload.PartUploads;
import almanac.engine.upload.Reviews;
import almanac.engine.upload.UploadLog;
import almanac.engine.upload.Uploads;
import almanac.engine.usage.UsageCounter;
import almanac.engine.usage.UsageListing;
import almanac.format.keyed.FileRef;
import almanac.format.rows.RowSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The engine of one node, and the way into it. Unless a method says otherwise it is for tasks only: call it through
 * {@link #run}.
 */
public final class Engine {
    /** What only builders do. Other nodes forward these requests to {@link #builderFor}. */
    public record Builder(UploadLog log, Uploads uploads, PartUploads parts, Purges purges) {
        public Reviews reviews() {
            return parts.reviews();
        }
    }

    private final Node node;
    private final Budget budget;
    private final Admission admission;
    private final Tenants tenants;
    private final Revocations revocations;
    private final Tokens tokens;
    private final TenantLimits limits;
    private final Quotas quotas;
    private final UsageCounter usage;
    private final UsageListing usageListing;
    private final Tables tables;
    private final Reads reads;
    private final Lookups lookups;
    private final Elders elders;
    private final Resumption resumption;
    private final Compactor compactor;
    private final Folds folds;
    private final LastReads lastReads;
    private final Expiries expiries;
    private final ForcedStart forcedStart;
    private final Cleaner cleaner;
    private final TenantRemoval tenantRemoval;
    private final @Nullable Committer committer;
    private final @Nullable Builder builder;
    private final @Nullable Copies copies;
    private final @Nullable RebaseHost rebaseHost;
    private final Fitness fitness;
    private final WritesInHand writesInHand;
    private final MappedFiles disk;
    private final Residences residences;
    private final OpenRowSets rowSets;
    private final AtomicInteger callsInHand = new AtomicInteger();
    private volatile boolean leaving;

    /** {@code parser} is there if the node builds. */
    public Engine(
            Node node, String adminToken, long budgetBytes, @Nullable RowParser parser, MappedFiles disk, Proof proof) {
        this.node = node;
        this.disk = disk;
        residences = new Residences(node.scheduler(), disk.memory());
        Gateways gateways = new Gateways(node.scheduler(), node.calls(), node.members());
        OpenFiles openFiles = new OpenFiles(
                node.scheduler(),
                node.files(),
                disk,
                residences,
                gateways,
                node.sizes().inlineBytes(),
                node.settings().cacheBytes());
        rowSets = new OpenRowSets(
                node.scheduler(), disk, residences, node.store(), gateways, set -> reloadCopiesWith(Set.of(), set));
        gateways.start(openFiles, rowSets);
        LocalTables local = new LocalTables(node.scheduler(), openFiles, rowSets, this::reloadCopiesWith);
        budget = new Budget(node.scheduler(), node.id(), budgetBytes);
        admission = new Admission(node.scheduler(), budget);
        Writes writes = new Writes(node);
        History history = new History(node);
        tenants = new Tenants(node);
        revocations = new Revocations(node.scheduler(), node.catalog(), node.members(), node.calls());
        tokens = new Tokens(node, revocations, adminToken);
        limits = new TenantLimits(node);
        quotas = new Quotas(node, limits);
        Rates rates = new Rates(node, tenants, limits);
        usage = new UsageCounter(node, this::reportKeys);
        usageListing = new UsageListing(node);
        tables = new Tables(node, writes, history, rates, quotas, local, usage);
        lastReads = new LastReads(node);
        expiries = new Expiries(node, writes);
        forcedStart = new ForcedStart(node, writes);
        reads = new Reads(node, history, local, lastReads::note);
        compactor = new Compactor(node, writes, history);
        cleaner = new Cleaner(node, writes);
        tenantRemoval = new TenantRemoval(node, writes, tokens);
        committer = node.members().with(Role.COMMIT).contains(node.id())
                ? new Committer(node, history, budget, quotas)
                : null;
        resumption = new Resumption(node, revocations, budget, proof, disk);
        copies = node.members().with(Role.SERVE).contains(node.id()) ? newCopies(openFiles) : null;
        rebaseHost = copies == null ? null : new RebaseHost(node, local, budget, copies::reportDamage);
        elders = new Elders(node, tokens, revocations, resumption);

        lookups = new Lookups(node, copies, resumption, rowSets, rates, budget, elders);
        lookups.reportKeysTo(usage);
        fitness = new Fitness(node, committer != null, this::hasLoadedCopies);
        writesInHand = new WritesInHand(node.scheduler(), node.members(), node.calls());
        UploadLog log = new UploadLog(node, writes, quotas, local, budget);
        folds = new Folds(node, writes, log.workshop());
        builder = parser == null
                ? null
                : new Builder(
                        log,
                        new Uploads(node, log, history, parser),
                        new PartUploads(node, writes, log, parser, disk::isSound),
                        new Purges(node, log, folds));
    }

    private Copies newCopies(OpenFiles openFiles) {
        Scheduler scheduler = node.scheduler();
        CopyFiles files = new CopyFiles(
                scheduler,
                node.files(),
                openFiles,
                rowSets,
                new LateRoutes(node.id(), node.holders(), node.members(), scheduler::random),
                new CopyRanges(scheduler, node.workspace(), openFiles),
                new OwnShare(
                        node.id(),
                        scheduler,
                        node.calls(),
                        node.holders(),
                        rowSets,
                        node.members().sides(),
                        node.catalog()),
                node.fileRows());
        return new Copies(
                node.id(),
                node.settings(),
                node.catalog(),
                node.holders(),
                disk,
                residences,
                files,
                resumption,
                resumption);
    }

    private void reloadCopiesWith(Set<FileRef> damaged, RowSet rows) {
        if (copies != null) {
            copies.reportDamage(damaged, rows);
        }
    }

    /** Any thread. */
    public void start() {
        node.scheduler().startVital("start", () -> {
            node.members().start(fitness, id -> Draining.includes(node.catalog(), id));
            new TokenExpiry(node, tokens).start();
            tokens.start();
            node.catalog().start();
            revocations.start();
            lookups.start();
            TenantFeed.answerOthers(node);
            node.calls().answer(Unerased.Ask.class, ask -> Unerased.answer(ask, node.catalog(), copies));
            elders.start();
            resumption.start(copies);
            compactor.start();
            usage.start();
            if (committer != null) {
                committer.start();
                LastRoundPractice.answerAt(node);
            }
            if (builder != null) {
                builder.parts().start();
                folds.start();
                cleaner.start();
                tenantRemoval.start(cleaner);
                lastReads.start(cleaner::isOnDuty);
                expiries.start();
                forcedStart.start(cleaner::isOnDuty);
                new Balancer(node, cleaner).start();
            }
            if (copies != null) {
                copies.start(node.calls(), resumption::beginRun);
            } else {
                disk.deleteLeftovers();
            }
            if (copies != null) {
                new ComparingHost(node, copies, budget).start();
            }
            if (rebaseHost != null) {
                rebaseHost.start();
            }
            if (copies != null || builder != null) {
                residences.start();
                rowSets.start();
                new RowSetHost(
                                node.scheduler(),
                                rowSets,
                                budget,
                                2 * node.settings().cleaningMillis(),
                                copies == null ? _ -> {} : copies::reportDamage)
                        .start(node.calls());
            }
        });
    }

    /** Runs work as a task. Any thread. */
    public <T> CompletableFuture<T> run(Supplier<T> work) {
        return node.scheduler().spawn(work);
    }

    /** Answers a message that came through {@link Peers}. Any thread. */
    public CompletableFuture<byte[]> receive(byte[] message) {
        CompletableFuture<byte[]> reply = node.calls().receive(message);
        callsInHand.incrementAndGet();
        return reply.whenComplete((_, _) -> callsInHand.decrementAndGet());
    }

    /** Begins a planned stop. Completes once the other nodes send their work elsewhere. Any thread. */
    public CompletableFuture<Boolean> leave() {
        leaving = true;
        return run(() -> {
            fitness.leave();
            return true;
        });
    }

    /** Whether no other node waits for an answer from this one. Any thread. */
    public boolean isIdle() {
        return callsInHand.get() == 0;
    }

    /** Whether it is still taking its work back after a start. Tasks only. */
    public boolean isWarmingUp() {
        return fitness.isWarmingUp();
    }

    /** Whether the node has caught up since its start, or answers through a cut of its remote zone, and is not stopping. Any thread, like all the accessors. */
    public boolean isReady() {
        return !leaving && fitness.hasStarted() && hasLoadedCopies();
    }

    private boolean hasLoadedCopies() {
        return copies == null || copies.isReady();
    }

    /** The builder that should take a table's uploads and exports. Any thread. */
    public String builderFor(TableName table) {
        return new Builders(node.members(), node.catalog()).ranked(table).getFirst();
    }

    /** The builders that share the parts of a table's uploads. Any thread. */
    public List<String> buildersFor(TableName table) {
        return new Builders(node.members(), node.catalog()).sharing(table);
    }

    public Node node() {
        return node;
    }

    public WritesInHand writesInHand() {
        return writesInHand;
    }

    public Admission admission() {
        return admission;
    }

    public Budget budget() {
        return budget;
    }

    public Tenants tenants() {
        return tenants;
    }

    public TenantRemoval tenantRemoval() {
        return tenantRemoval;
    }

    public Tokens tokens() {
        return tokens;
    }

    public TenantLimits limits() {
        return limits;
    }

    public Quotas quotas() {
        return quotas;
    }

    private void reportKeys() {
        if (copies != null) {
            copies.reportKeys();
        }
    }

    public UsageCounter usage() {
        return usage;
    }

    public UsageListing usageListing() {
        return usageListing;
    }

    public Tables tables() {
        return tables;
    }

    public Reads reads() {
        return reads;
    }

    public Elders elders() {
        return elders;
    }

    public Lookups lookups() {
        return lookups;
    }

    public @Nullable Builder builder() {
        return builder;
    }

    public @Nullable Committer committer() {
        return committer;
    }

    public @Nullable Copies copies() {
        return copies;
    }
}
