package almanac.server.node;

import static java.util.Objects.requireNonNull;

import almanac.engine.Engine;
import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.LastBackup;
import almanac.engine.catalog.Level;
import almanac.engine.catalog.Obstacle;
import almanac.engine.catalog.Versioned;
import almanac.engine.cluster.Call;
import almanac.engine.commit.Committer;
import almanac.engine.copy.Copies;
import almanac.engine.copy.Tally;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Levels;
import almanac.engine.core.Role;
import almanac.engine.members.Checkup;
import almanac.engine.members.Reconciler;
import almanac.engine.members.Upgrades;
import almanac.engine.members.Wait;
import almanac.engine.port.Troubles;
import almanac.engine.protocol.Upload;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.config.Roster;
import almanac.server.config.TlsFiles;
import almanac.server.http.HttpApi;
import almanac.server.identity.NodeIdentity;
import almanac.server.net.Versions;
import almanac.server.pointer.PointerService;
import almanac.server.store.StoreService;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one node says of itself, and what any node gathers from them all. */
final class NodeStatus {
    private static final int SHOWN_SHARES = 8;
    static final String SLOW = "slow";
    static final String DISK_STALLED = "disk_stalled";
    static final String OLD_ADMIN_TOKEN = "has_old_admin_token";
    static final String CUT_OFF_FROM = "cut_off_from";

    private static final long ASK_MILLIS = 1000;
    private static final long EXPOSURE_MILLIS = 10_000;
    private static final int LAGGING_SHOWN = 20;
    private static final int TROUBLES_SHOWN = 20;

    @JsonTypeName("status")
    record Ask() implements Call<Answer> {
        @Override
        public Class<Answer> replyType() {
            return Answer.class;
        }
    }

    record Answer(Report report, List<Wait> waits) {}

    /** {@code loading} names tables that it holds and has no copy of yet. {@code details} has a part for each role. */
    record Report(
            boolean ready,
            boolean warmingUp,
            long freeBytes,
            long revision,
            List<String> loading,
            Map<String, Object> details) {}

    private final Roster roster;
    private final NodeConfig self;
    private final Engine engine;
    private final Door door;
    private final FolderWatch folders;
    private final NodeIdentity identity;
    private final Isolation isolation;
    private final @Nullable CertificateWatch certificates;
    private final @Nullable PointerService pointer;
    private final @Nullable StoreService store;
    private volatile IntSupplier uploadsInHand = () -> 0;

    NodeStatus(
            Roster roster,
            NodeConfig self,
            Engine engine,
            Door door,
            FolderWatch folders,
            NodeIdentity identity,
            @Nullable PointerService pointer,
            @Nullable StoreService store,
            @Nullable Reconciler reconciler) {

        this.roster = roster;
        this.self = self;
        this.engine = engine;
        this.door = door;
        this.folders = folders;
        this.identity = identity;
        this.isolation = new Isolation(engine.node(), self);
        this.certificates =
                roster.atStart().usesTls() ? new CertificateWatch(TlsFiles.of(roster.atStart(), self.host())) : null;
        this.pointer = pointer;
        this.store = store;
        engine.node()
                .calls()
                .answer(Ask.class, _ -> new Answer(report(), reconciler == null ? List.of() : reconciler.waits()));
        if (engine.node().catalog().isWhole()) {
            engine.node().calls().answer(Exposure.Ask.class, ask -> Exposure.of(engine.node(), ask));
        }
    }

    void countUploadsOf(HttpApi http) {
        uploadsInHand = http::uploadsInHand;
    }

    Path folder() {
        return roster.atStart().folderOf(self);
    }

    NodeIdentity identity() {
        return identity;
    }

    /** Why this node won't work until the operator steps in. One that is removed first gives its balancers notice. Any thread. */
    @Nullable
    String refusal() {
        return roster.isRetired() && door.close() == 0 ? Roster.RETIRED : identity.refusal();
    }

    /** Tasks only. */
    Checkup checkup() {
        if (folders.hasLostDisk()) {
            throw ErrorCode.UNAVAILABLE.because("The disk of " + self.id() + " has failed.");
        }
        Engine.Builder builder = engine.builder();
        int built = builder == null ? 0 : builder.log().runningCount();
        return new Checkup(Math.max(built, uploadsInHand.getAsInt()), store == null ? null : store.checkup());
    }

    /** Any thread. */
    boolean passesHealthCheck() {
        boolean ready = isReady();
        if (ready) {
            door.healthChecked();
        }
        return ready;
    }

    private boolean isReady() {
        return isReadyButForRoom() && (store == null || store.isReady());
    }

    private boolean isReadyButForRoom() {
        return refusal() == null
                && door.isOpen()
                && engine.isReady()
                && Upgrades.isEnrolled(engine.node())
                && folders.isSound()
                && (pointer == null || pointer.isReady())
                && (store == null || store.hasCompared());
    }

    /** Tasks only. */
    Report report() {
        Map<String, Object> details = new LinkedHashMap<>();
        details.put("levels", Levels.OWN.list());
        details.put("folder_level", identity.folderLevel());
        details.put(SLOW, engine.node().members().isSlow(self.id()));
        details.put(DISK_STALLED, folders.isStalled());
        details.put(CUT_OFF_FROM, isolation.unreached());
        details.put("config", config());
        if (certificates != null) {
            details.put("tls", certificates.status(Instant.now()));
        }
        details.put("backup", backup());
        if (engine.builder() != null) {
            long pending =
                    Erasure.pending(engine.node().scheduler(), engine.node().catalog(), ASK_MILLIS / 2);
            List<String> obstacles = engine.node().catalog().list(Obstacle.FAMILY, "").stream()
                    .map(Versioned::name)
                    .toList();
            details.put("erasure", Map.of("pending_tables", pending, "obstacles", obstacles));
        }
        details.put("identity", identity.status());
        details.put("background", background(engine.node().scheduler().troubles()));
        details.put(
                "budget",
                Map.of(
                        "bytes",
                        engine.budget().bytes(),
                        "used_bytes",
                        engine.budget().usedBytes(),
                        "largest_shares",
                        engine.budget().largestShares(SHOWN_SHARES),
                        "places",
                        engine.admission().places()));
        if (pointer != null) {
            details.put("pointer", pointer.status());
        }
        if (store != null) {
            details.put("store", store.status());
            details.put(StandIns.READY_BUT_FOR_ROOM, isReadyButForRoom());
        }
        Committer committer = engine.committer();
        if (committer != null) {
            details.put("commit", Map.of("compaction_debt_runs", committer.compactionDebt()));
        }
        Engine.Builder builder = engine.builder();
        if (builder != null) {
            details.put("build", Map.of("running_uploads", builder.log().runningCount()));
        }
        Copies copies = engine.copies();
        if (copies != null) {
            details.put("serve", serving(copies));
        }
        long freeBytes = folder().toFile().getUsableSpace();
        return new Report(
                isReady(),
                engine.isWarmingUp(),
                freeBytes,
                engine.node().catalog().revision(),
                copies == null ? List.of() : copies.loading(Exposure.MOST_LOADING),
                details);
    }

    /** Tasks only. */
    Map<String, Object> ofCluster() {
        ClusterConfig cluster = roster.current();
        Map<String, CompletableFuture<Answer>> asked = new LinkedHashMap<>();
        cluster.nodes()
                .forEach(node -> asked.put(
                        node.id(), engine.node().calls().sendWithSecondTry(node.id(), new Ask(), ASK_MILLIS)));
        Map<String, Report> reports = new HashMap<>();
        List<Wait> waits = new ArrayList<>();
        asked.forEach((id, answer) -> {
            if (engine.node().await(answer.handle((_, failure) -> failure == null))) {
                reports.put(id, engine.node().await(answer).report());
                waits.addAll(engine.node().await(answer).waits());
            }
        });
        StandIns standIns = new StandIns(cluster, reports);
        Set<String> connected = standIns.connected();
        Exposure exposure = exposure(connected, reports);
        Map<String, Object> status = new Verdict(standIns, waits).status();
        status.putAll(describe(standIns, exposure));
        status.put("zones", new ZoneRisks(cluster, connected, standIns.weakStores(), exposure).status());

        return status;
    }

    /** Null if no node with the whole map can say. */
    private @Nullable Exposure exposure(Set<String> connected, Map<String, Report> reports) {
        Exposure.Ask ask = new Exposure.Ask(new HashMap<>(), new HashMap<>());
        for (String id : connected) {
            Report report = requireNonNull(reports.get(id));
            ask.loading().put(id, Set.copyOf(report.loading()));
            if (report.details().containsKey("serve")) {
                ask.revisions().put(id, report.revision());
            }
        }
        Optional<String> own =
                Optional.of(self.id()).filter(_ -> engine.node().catalog().isWhole());
        Optional<String> knower = Stream.concat(own.stream(), engine.node().members().withWholeMap(self.id()).stream())
                .filter(connected::contains)
                .findFirst()
                .or(() -> own);
        try {
            return knower.map(id -> engine.node().members().call(id, ask, EXPOSURE_MILLIS))
                    .orElse(null);
        } catch (AlmanacException unanswered) {
            return null;
        }
    }

    private Map<String, Object> config() {
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("digest", roster.file().digest());
        status.put("own_digest", roster.file().digestFor(self.id()));
        status.put("secrets_digest", roster.secretsDigest());
        status.put(
                OLD_ADMIN_TOKEN,
                engine.tokens().isReplaced(engine.tokens().adminCredentials().getFirst()));
        status.put("needs_restart", roster.needsRestart());
        status.put("uptime_ms", ManagementFactory.getRuntimeMXBean().getUptime());
        status.put("release", Versions.RELEASE);
        return status;
    }

    private Map<String, Object> backup() {
        LastBackup last = engine.node().catalog().get(LastBackup.FAMILY, "");
        return last == null
                ? Map.of()
                : Map.of(
                        "time",
                        Instant.ofEpochMilli(last.wallMillis()).toString(),
                        "age_seconds",
                        Math.max(0, System.currentTimeMillis() - last.wallMillis()) / 1000);
    }

    private Map<String, Object> describe(StandIns standIns, @Nullable Exposure exposure) {
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("release", Versions.RELEASE);
        Level level = engine.node().catalog().get(Level.FAMILY, "");
        if (level != null) {
            status.put("level", level.number());
        }
        status.put(
                "nodes",
                standIns.cluster().nodes().stream()
                        .map(node -> describe(node, standIns, exposure))
                        .toList());
        status.put(
                "uploads",
                engine.node().catalog().stream(Upload.FAMILY, "", "")
                        .limit(1000)
                        .map(NodeStatus::describe)
                        .toList());
        status.put("repair_backlog", standIns.repairBacklog());
        return status;
    }

    private Map<String, Object> describe(NodeConfig node, StandIns standIns, @Nullable Exposure exposure) {
        Report report = standIns.reports().get(node.id());
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("id", node.id());
        status.put("roles", node.roles().stream().map(Role::label).toList());
        status.put("url", node.url().toString());
        if (node.zone() != null) {
            status.put("zone", node.zone());
        }
        Levels enrolled = engine.node().catalog().get(Level.SPOKEN, node.id());
        status.put("levels", enrolled == null ? List.of() : enrolled.list());
        status.put("up", report != null);
        status.put("ready", report != null && report.ready());
        status.put("membership", standIns.stateOf(node).name().toLowerCase(Locale.ROOT));
        status.put("draining", Draining.includes(engine.node().catalog(), node.id()));
        if (node.has(Role.SERVE) && exposure != null) {
            status.put("holds_only_copy", exposure.lastHolders().contains(node.id()));
        }
        status.put("safe_to_stop", standIns.canSpare(node, exposure));
        status.put("safe_but_for_repairs", standIns.canSpareButForRepairs(node, exposure));
        if (report != null) {
            status.put("free_bytes", report.freeBytes());
            status.put("revision", report.revision());
            status.putAll(report.details());
        }
        return status;
    }

    private static Map<String, Object> describe(Versioned<Upload> record) {
        Upload upload = record.get();
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("upload", record.name());
        status.put("table", upload.table().toString());
        status.put("state", upload.progress().state().name().toLowerCase(Locale.ROOT));
        status.put("builder", upload.progress().builder());
        status.put("base", upload.base());
        status.put("level", upload.level());
        return status;
    }

    private static Map<String, Object> background(Troubles troubles) {
        List<Troubles.Trouble> lasting = troubles.lasting();
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("failing", lasting.size());
        status.put("failures", troubles.failures());
        // The first of each work come first, so that one with many subjects hides no other.
        Set<String> works = new HashSet<>();
        status.put(
                "troubles",
                Stream.concat(lasting.stream().filter(trouble -> works.add(trouble.work())), lasting.stream())
                        .distinct()
                        .limit(TROUBLES_SHOWN)
                        .map(NodeStatus::describe)
                        .toList());
        return status;
    }

    private static Map<String, Object> describe(Troubles.Trouble trouble) {
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("work", trouble.work());
        status.put("subject", trouble.subject());
        status.put("failures", trouble.failures());
        status.put("seconds", trouble.seconds());
        status.put("error", trouble.error());
        return status;
    }

    private static Map<String, Object> serving(Copies copies) {
        List<Copies.Lagging> lagging = copies.lagging(LAGGING_SHOWN);
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("copies", copies.count());
        status.put("lag_ms", copies.lagMillis());
        Tally tally = copies.tally();
        status.put("hot_copies", tally.hot());
        status.put("cold_copies", tally.cold());
        status.put("dormant_copies", copies.dormantCount());
        status.put("held_bytes", tally.heldBytes());
        status.put("on_disk_bytes", tally.onDiskBytes());
        status.put(
                "largest_idle",
                tally.largestIdle().stream()
                        .map(idle ->
                                Map.of("table", idle.table(), "bytes", idle.bytes(), "idle_seconds", idle.seconds()))
                        .toList());
        status.put("row_cache_bytes", copies.cachedRows().bytes());
        status.put("row_cache_hits", copies.cachedRows().hits());
        status.put("row_cache_misses", copies.cachedRows().misses());
        status.put("workflows", lagging.stream().map(NodeStatus::describe).toList());
        return status;
    }

    private static Map<String, Object> describe(Copies.Lagging copy) {
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("table", copy.table());
        status.put("version", copy.version());
        status.put("latest", copy.latest());
        status.put("step", copy.step());
        return status;
    }
}
