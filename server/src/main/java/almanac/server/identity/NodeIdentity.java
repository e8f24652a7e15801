package almanac.server.identity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import almanac.engine.catalog.Level;
import almanac.engine.core.Cbor;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.PointerStore;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.port.Troubles;
import almanac.server.config.NodeConfig;
import almanac.server.disk.Rounds;
import almanac.server.net.PeerNetwork;
import almanac.server.net.Versions;
import almanac.server.store.StoreService;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part: it keeps its witness saved, compares it with the others', and says why it refuses to work. */
public final class NodeIdentity implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeIdentity.class);
    private static final long SAVE_MILLIS = 50;
    private static final long SETTLE_MILLIS = 100;
    private static final long REVIEW_MILLIS = 1000;
    private static final int REVIEWS_BETWEEN_COMPARISONS = 5;

    /** This node's pointer member. */
    public interface Member {
        /** Stops the member if its map lacks swaps that led to the point. With {@code proven}, the caller has seen that. */
        void compareWith(Point seen, boolean proven);

        @Nullable
        String objection();
    }

    private final NodeConfig self;
    private final PeerNetwork network;
    private final Witness witness;
    private final Inquest inquest;
    private final VettedMap map;
    private final @Nullable Member member;
    private final @Nullable Admission admission;
    private final ScheduledExecutorService threads = Rounds.timer("identity", 4);

    private final AtomicBoolean isSaving = new AtomicBoolean();

    private volatile Runnable atStop = () -> {};
    private volatile @Nullable String refusal;
    private boolean doubted;
    private int reviews;

    public NodeIdentity(
            NodeConfig self,
            PeerNetwork network,
            Witness witness,
            Inquest inquest,
            PointerStore pointers,
            LongFunction<CompletableFuture<Changes>> wholeMap,
            @Nullable Member member,
            @Nullable Admission admission) {
        this.admission = admission;
        this.self = self;
        this.network = network;
        this.witness = witness;
        this.inquest = inquest;
        this.member = member;
        this.map = new VettedMap(
                pointers, fed -> toWhole(fed, wholeMap), witness, inquest.marks(), inquest.store(), this::admit);
        network.reachLevel(witness.level());
        network.expectMark(() -> map.followed() != null);
    }

    public void start(Node node, @Nullable StoreService store) {
        Troubles troubles = node.scheduler().troubles();
        if (admission != null && store != null) {
            atStop = () -> admission.stampLast(node.catalog(), store);
            var _ = Rounds.repeat(
                    threads,
                    troubles,
                    "settle the store's folder",
                    0,
                    SETTLE_MILLIS,
                    () -> admission.advance(node, store));
        }
        node.catalog().onChange(key -> {
            if (key.equals(Level.FAMILY.prefix())) {
                int level = Level.of(node.catalog());
                network.reachLevel(level);
                witness.seeLevel(level);
            }
        });
        witness.onChange(() -> saveSoon(troubles));
        saveSoon(troubles);
        var _ = Rounds.repeat(threads, troubles, "check the identity", 0, REVIEW_MILLIS, this::review);
    }

    public PointerStore pointers() {
        return map;
    }

    public ObjectStore store() {
        return new GuardedStore(inquest.store(), map);
    }

    /** Why this node won't work until the operator steps in. Any thread. */
    public @Nullable String refusal() {
        return refusal;
    }

    /** The level that this node's folder bears, which keeps older releases out of it. Any thread. */
    public int folderLevel() {
        return witness.savedLevel();
    }

    /** The fields are listed in server/README.md. */
    public Map<String, Object> status() {
        Map<String, Object> status = new LinkedHashMap<>();
        Point seen = witness.point();
        String reason = refusal;
        if (seen != null) {
            status.put("cluster", seen.identity().cluster());
            status.put("line", seen.identity().line());
        }
        status.put("versions", network.versions().header());
        status.put("other_releases", network.otherReleases());
        status.put("refusing", reason == null ? 0 : 1);
        if (reason != null) {
            status.put("refusal", reason);
        }
        return status;
    }

    /** Answers a call from {@link Witnesses}, and returns whether it was one. */
    public boolean handle(HttpServerRequest request) {
        if (!request.path().startsWith(Witnesses.PATH)) {
            return false;
        }
        request.response().putHeader(Versions.HEADER, network.versions().header());
        if (!network.isFromNode(request)) {
            request.response().setStatusCode(ErrorCode.UNAUTHORIZED.status()).end();
            return true;
        }
        String verb = request.path().substring(Witnesses.PATH.length());
        Context loop = Vertx.currentContext();
        request.body()
                .compose(body -> Future.fromCompletionStage(answer(verb, body.getBytes()), loop))
                .onSuccess(word -> request.response().end(Buffer.buffer(Cbor.encode(word))))
                .onFailure(_ -> request.response()
                        .setStatusCode(ErrorCode.UNAVAILABLE.status())
                        .end());
        return true;
    }

    private CompletableFuture<Testimony> answer(String verb, byte[] body) {
        if (!verb.equals(Witnesses.RELAY)) {
            return hear(verb, body).thenApply(_ -> testimony());
        }
        String id = new String(body, UTF_8);
        List<NodeConfig> named = inquest.nodes().get().stream()
                .filter(node -> node.id().equals(id))
                .toList();
        return inquest.witnesses()
                .askAll(named)
                .thenApply(words -> words.stream()
                        .findAny()
                        .orElseThrow(() -> ErrorCode.UNAVAILABLE.because("That node doesn't answer.")));
    }

    private CompletableFuture<?> hear(String verb, byte[] body) {
        if (verb.equals(Witnesses.ASK)) {
            return CompletableFuture.completedFuture(true);
        }
        Point point = Point.read(body);
        if (member != null) {
            member.compareWith(point, verb.equals(Witnesses.DISPUTE));
        }
        boolean marks = verb.equals(Witnesses.MARK) || (verb.equals(Witnesses.RENEW) && witness.point() != null);
        if (!marks || !self.has(Role.STORE)) {
            return CompletableFuture.completedFuture(true);
        }
        return admit(point).thenCompose(_ -> hold(point));
    }

    private CompletableFuture<?> admit(Point point) {
        return admission == null ? CompletableFuture.completedFuture(true) : admission.admit(point, threads);
    }

    private CompletableFuture<?> hold(Point point) {
        witness.see(point);
        return witness.hasSynced(point)
                ? CompletableFuture.completedFuture(true)
                : CompletableFuture.runAsync(() -> save(true), threads);
    }

    private Testimony testimony() {
        return new Testimony(
                (self.has(Role.STORE) ? "the store of node " : "node ") + self.id(),
                witness.point(),
                map.isFollowing(),
                member == null ? null : member.objection(),
                admission == null ? Standing.NEW : admission.standing(),
                admission == null ? null : admission.tag(),
                admission == null ? 0 : admission.run());
    }

    /** A reason counts once it is there for a second time, since an ordinary cold start passes through some. */
    private void review() {
        String reason = findReason();
        if (reason != null && doubted && refusal == null) {
            LOG.error("This node refuses to work. {}.", reason);
        } else if (reason == null && refusal != null) {
            LOG.info("The cause of this node's refusal is gone");
        }
        refusal = doubted ? reason : null;
        doubted = reason != null;
        if (doubted || ++reviews % REVIEWS_BETWEEN_COMPARISONS == 0) {
            compare();
        }
    }

    private @Nullable String findReason() {
        String objection = member == null ? null : member.objection();
        if (objection != null || map.refusal() != null) {
            return objection != null ? objection : map.refusal();
        }
        if (map.followed() != null) {
            return admission == null ? null : admission.refusal();
        }
        return inquest.witnesses().askAll(pointerNodes()).join().stream()
                .map(Testimony::objection)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Finds a second pointer group, or one that started while this node, with its evidence, was away. */
    private void compare() {
        Point seen = witness.point();
        if (seen != null) {
            String verb = map.wentBack() ? Witnesses.DISPUTE : Witnesses.SHOW;
            for (NodeConfig node : pointerNodes()) {
                var _ = inquest.witnesses().call(node, verb, seen);
            }
        }
        if (map.followed() != null && map.isFollowing()) {
            var _ = map.confirmEra();
        }
        save(true);
    }

    private List<NodeConfig> pointerNodes() {
        return inquest.nodes().get().stream()
                .filter(node -> node.has(Role.POINTER))
                .toList();
    }

    /** One save at a time, which takes in all that is seen until it begins. */
    private void saveSoon(Troubles troubles) {
        if (witness.isSaved() || isSaving.getAndSet(true)) {
            return;
        }
        Runnable save = () -> {
            troubles.attempt("save the identity", () -> save(false));
            isSaving.set(false);
            saveSoon(troubles);
        };
        try {
            var _ = threads.schedule(save, SAVE_MILLIS, MILLISECONDS);
        } catch (RejectedExecutionException _) {
            // Closing saves it.
        }
    }

    private void save(boolean sync) {
        try {
            witness.save(sync);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        threads.shutdown();
        atStop.run();
        witness.save(true);
    }

    /** Serving nodes are many, and can wait for another's verdict. A store node must be able to say why it won't start. */
    private Changes toWhole(Changes fed, LongFunction<CompletableFuture<Changes>> wholeMap) {
        if (!self.followsShare()) {
            return fed;
        }
        if (!self.has(Role.STORE)) {
            throw ErrorCode.UNAVAILABLE.because("No node with the whole map has yet checked the store.");
        }
        return wholeMap.apply(fed.revision()).join();
    }
}
