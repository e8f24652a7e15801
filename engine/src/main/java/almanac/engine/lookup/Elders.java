package almanac.engine.lookup;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Whereabouts;
import almanac.engine.cluster.Call;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.task.Hedged;
import almanac.engine.tenant.Grant;
import almanac.engine.tenant.Revocations;
import almanac.engine.tenant.Tenant;
import almanac.engine.tenant.Tokens;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a node forward lookups that has started while the pointer service or the store is down, and so has no map. It asks the
 * nodes that lived on whose a token is and where a table is, until it has a map of its own, or by {@link Resumption}.
 * Unless its last process has noted how far its answers went, one of them must pass a barrier for it. Tasks only.
 */
public final class Elders {
    /** A start that is merely slow needs none of this. */
    private static final long PATIENCE_MILLIS = 2000;

    private static final long HEAD_START_MILLIS = 100;
    private static final long ANSWER_MILLIS = 500;
    private static final long REMEMBERED_MILLIS = 1000;
    private static final int MOST_REMEMBERED = 10_000;

    @JsonTypeName("vouch")
    record Vouch(String token) implements Call<Vouched> {
        @Override
        public Class<Vouched> replyType() {
            return Vouched.class;
        }
    }

    record Vouched(Grant grant, long revision, long tenantGeneration, long millisSinceCurrent) {}

    /** Without a table, it only asks whether the node has a map. The asker can't tell whether its admin tokens still hold. */
    @JsonTypeName("locate")
    record Locate(@Nullable TableName table, long minVersion, List<String> adminCredentials) implements Call<Located> {
        @Override
        public Class<Located> replyType() {
            return Located.class;
        }
    }

    /** @param replacedAdmins those of the asker's admin credentials that a rotation has ended */
    record Located(Whereabouts whereabouts, long tenantGeneration, List<String> replacedAdmins) {}

    /** The reply is a revision that covers all that was committed before the call. The asker's proof on any other machine is void by then. */
    @JsonTypeName("pass-barrier")
    record Barrier(String asker, int machine) implements Call<Long> {
        @Override
        public Class<Long> replyType() {
            return Long.class;
        }
    }

    private final Node node;
    private final Catalog catalog;
    private final Tokens tokens;
    private final Revocations revocations;
    private final Resumption resumption;
    private final Losses losses;
    private final long startMillis;
    private final Map<Call<?>, CompletableFuture<?>> remembered = new HashMap<>();

    /** The first that a token was vouched for, so that none reads the tables of a later tenant with the same name. */
    private final Map<String, Long> tenantGenerations = new HashMap<>();

    private @Nullable Long othersHadOneAtMillis;
    private @Nullable Long barrierRevision;

    /** No lookup is answered before the barrier, but a connection may have got its token from any mirror by then. */
    private boolean hasAskedBeforeBarrier;

    public Elders(Node node, Tokens tokens, Revocations revocations, Resumption resumption) {
        this.node = node;
        this.catalog = node.catalog();
        this.tokens = tokens;
        this.revocations = revocations;
        this.resumption = resumption;
        this.losses = new Losses(catalog);
        this.startMillis = node.nowMillis();
    }

    void requireRun() {
        resumption.requireRun();
    }

    public void start() {
        node.calls().answer(Vouch.class, this::vouch);
        node.calls().answer(Locate.class, this::locate);
        node.calls().answer(Barrier.class, asked -> {
            catalog.sync();
            resumption.runs().endIfElsewhere(asked.asker(), asked.machine());
            return catalog.revision();
        });
        node.scheduler().start("forget what others said", () -> {
            while (!catalog.servesLookups()) {
                node.scheduler().sleep(REMEMBERED_MILLIS);
                remembered.clear();
            }
            tenantGenerations.clear();
        });
    }

    /**
     * Whether this node can forward, and still has no map, well after others were found to have one. When all start together, some get theirs
     * a moment sooner, and lookups would only hold up this node's loading. Ask again and again.
     */
    public boolean standIn() {
        if (othersHadOneAtMillis == null && !catalog.servesLookups() && askWhere(null, 0) != null) {
            othersHadOneAtMillis = node.nowMillis();
        }
        return othersHadOneAtMillis != null && lacksMapSince(othersHadOneAtMillis) && barrier() != null;
    }

    /** As {@link Tokens#authenticate}, for a caller that only looks keys up. */
    public Grant authenticate(String token) {
        long askedAtMillis = node.nowMillis() - REMEMBERED_MILLIS;
        Vouched vouched = isStranded() && Tokens.isWellFormed(token) ? askWhose(token) : null;
        if (vouched == null || !isStranded()) {
            return tokens.authenticate(token);
        }
        revocations.followFrom(vouched.revision());
        String tenant = vouched.grant().tenant();
        if (tenant != null) {
            tenantGenerations.putIfAbsent(tenant, vouched.tenantGeneration());
            catalog.relyOnMirrorAsOf(askedAtMillis - vouched.millisSinceCurrent());
        }
        tokens.requireStillHolds(vouched.grant());
        return vouched.grant();
    }

    /** Only a mirror counts that has every revocation which an earlier process of this node has seen in its own. */
    private @Nullable Vouched askWhose(String token) {
        Long barrier = barrier();
        hasAskedBeforeBarrier |= barrier == null;
        long least = barrier == null ? 0 : Math.max(barrier, resumption.inheritedRevocations());
        return ask(
                new Vouch(token),
                Stream.concat(wholeMaps("").stream(), node.members().with(Role.SERVE).stream())
                        .distinct()
                        .toList(),
                vouched -> vouched.revision() >= least);
    }

    /** Null if this node has a map, or no other can say. */
    @Nullable
    Located find(TableName table, long minVersion) {
        Located located = isStranded() ? askWhere(table, minVersion) : null;
        return located == null || !isStranded()
                ? null
                : new Located(
                        located.whereabouts(),
                        tenantGenerations.getOrDefault(table.tenant(), located.tenantGeneration()),
                        located.replacedAdmins());
    }

    /** A read checks its token again once it has its rows, so none leave for an admin token that the reply calls replaced. */
    private @Nullable Located askWhere(@Nullable TableName table, long minVersion) {
        Located located = ask(
                new Locate(table, minVersion, tokens.adminCredentials()),
                wholeMaps(table == null ? "" : table.toString()));
        if (located != null) {
            revocations.hear(located.replacedAdmins());
        }
        return located;
    }

    /** Where another node's mirror was after a barrier since this process started, or 0 if the floors do without. Null until either holds. */
    @Nullable
    Long barrier() {
        if (resumption.hasInheritedFloors()) {
            return 0L;
        }
        Long passed = barrierRevision != null
                ? barrierRevision
                : ask(new Barrier(node.id(), resumption.machine()), wholeMaps(""));
        if (passed != null && barrierRevision == null) {
            if (hasAskedBeforeBarrier) {
                revocations.gatherSince(passed);
            }
            barrierRevision = passed;
        }
        return passed;
    }

    private boolean isStranded() {
        return lacksMapSince(startMillis);
    }

    private boolean lacksMapSince(long millis) {
        return !catalog.servesLookups() && node.nowMillis() - millis > PATIENCE_MILLIS;
    }

    private List<String> wholeMaps(String table) {
        return node.members().withWholeMap(table);
    }

    private <R> @Nullable R ask(Call<R> call, List<String> nodes) {
        return ask(call, nodes, _ -> true);
    }

    private <R> @Nullable R ask(Call<R> call, List<String> nodes, Predicate<R> isRecent) {
        if (remembered.size() >= MOST_REMEMBERED) {
            remembered.clear();
        }
        CompletableFuture<?> reply = remembered.computeIfAbsent(
                call,
                _ -> Hedged.first(
                        node.scheduler(),
                        nodes,
                        HEAD_START_MILLIS,
                        other -> node.calls().send(other, call, ANSWER_MILLIS).thenApply(answer -> {
                            if (!isRecent.test(answer)) {
                                throw ErrorCode.UNAVAILABLE.because("That node's mirror is behind.");
                            }
                            return answer;
                        }),
                        Elders::isVerdict));
        return node.scheduler().awaitDone(reply, 2 * ANSWER_MILLIS)
                        && (!reply.isCompletedExceptionally() || isVerdict(reply.exceptionNow()))
                ? call.replyType().cast(node.await(reply))
                : null;
    }

    private static boolean isVerdict(Throwable failure) {
        return failure instanceof AlmanacException e && e.code() == ErrorCode.VERSION_EXPIRED;
    }

    private Vouched vouch(Vouch asked) {
        Grant grant = catalog.hasSynced() ? tokens.recognize(asked.token()) : null;
        if (grant == null || grant.access() == Grant.Access.ADMIN) {
            throw ErrorCode.UNAVAILABLE.because("This node can't vouch for the token.");
        }
        return new Vouched(
                grant,
                catalog.revision(),
                grant.tenant() == null ? 0 : Tenant.generation(catalog, grant.tenant()),
                catalog.millisSinceCurrent());
    }

    private Located locate(Locate asked) {
        if (!catalog.hasSynced() || !catalog.isWhole()) {
            throw ErrorCode.UNAVAILABLE.because("This node has no whole map.");
        }
        List<String> replaced =
                asked.adminCredentials().stream().filter(tokens::isReplaced).toList();
        TableName table = asked.table();
        if (table == null) {
            return new Located(Whereabouts.NOWHERE, 0, replaced);
        }
        losses.refuse(table, asked.minVersion());
        return new Located(node.directory().find(table), Tenant.generation(catalog, table.tenant()), replaced);
    }
}
