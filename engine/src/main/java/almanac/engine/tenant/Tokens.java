package almanac.engine.tenant;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Page;
import almanac.engine.core.Problem;
import almanac.engine.core.Sha256;
import almanac.engine.node.Node;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Tasks;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Issues, lists, checks and revokes tokens. A check here rests on the mirror and on {@link Revocations}, so a write is
 * checked once more by the swap that commits it. A node that is cut off hears of no revocation, so it takes tenants' own tokens
 * only for a <em>lease</em> after its last barrier. The others have none, so that enrichment outlasts any outage.
 */
public final class Tokens {
    private static final String FINISH = "revoke the tokens of revoked managers";
    private static final String PREFIX = "alm_";
    private static final int ID_CHARS = 16;
    private static final int SECRET_CHARS = 48;
    private static final int TOKENS_PER_SWAP = 500;
    private static final int RENEWALS_PER_LEASE = 10;
    private static final long RETRY_MILLIS = 1000;

    /** Also most of one, as when it was copied badly. */
    private static final Pattern SECRET = Pattern.compile("\\p{XDigit}{" + (SECRET_CHARS - 8) + ",}");

    public record Issued(String id, String token) {}

    /** Each has a grant of its own, by which a connection that outlives it is told apart. */
    private record Admin(byte[] hash, Grant grant) {}

    private final Node node;
    private final Scheduler scheduler;
    private final Catalog catalog;
    private final Revocations revocations;
    private final long retryMillis;
    private final long leaseMillis;

    /** Revoked managers whose tokens this node has yet to see revoked. */
    private final Set<String> unchecked = new HashSet<>();

    /** The current one first. There are two while it is rotated. */
    private volatile List<Admin> admins = List.of();

    public Tokens(Node node, Revocations revocations, String adminToken) {
        this.node = node;
        this.scheduler = node.scheduler();
        this.catalog = node.catalog();
        this.revocations = revocations;
        this.retryMillis = node.settings().idempotencyMillis();
        this.leaseMillis = node.settings().tokenLeaseMillis();
        useAdminTokens(List.of(adminToken));
    }

    /** Before the mirror's first map. */
    public void start() {
        if (leaseMillis > 0) {
            long renewalMillis = leaseMillis / RENEWALS_PER_LEASE;
            Tasks.repeat(scheduler, "renew the lease of tokens", Math.min(renewalMillis, RETRY_MILLIS), () -> {
                if (catalog.hasSynced() && catalog.millisSinceCurrent() >= renewalMillis) {
                    catalog.sync();
                }
            });
        }
        String prefix = Token.FAMILY.prefix();
        catalog.onChange(key -> {
            Token token = catalog.isWhole() && key.startsWith(prefix)
                    ? catalog.get(Token.FAMILY, key.substring(prefix.length()))
                    : null;
            if (token != null
                    && token.endsIssued()
                    && unchecked.add(token.grant().token())
                    && unchecked.size() == 1) {
                scheduler.start(FINISH, this::finishRevocations);
            }
        });
    }

    /** Revoking a manager's tokens takes swaps of its own, and the node that began it may have died before them. */
    private void finishRevocations() {
        while (!unchecked.isEmpty()) {
            scheduler.sleep(RETRY_MILLIS);
            Set<String> managers = Set.copyOf(unchecked);
            if (catalog.isFollowing() && Tasks.attempt(FINISH, () -> revokeWhere(madeBy(managers)))) {
                unchecked.removeAll(managers);
            }
        }
    }

    /** From now on these are the admin's, the current one first. One thread at a time. */
    public void useAdminTokens(List<String> tokens) {
        admins = tokens.stream()
                .map(Sha256::of)
                .map(hash -> requireNonNullElse(adminWith(hash), new Admin(hash, Grant.admin(hash))))
                .toList();
    }

    /** Of the admin tokens in this node's files, the current one first; any thread. */
    public List<String> adminCredentials() {
        return admins.stream().map(admin -> admin.grant().credential()).toList();
    }

    /** Whether a rotation has ended that admin token. A node that was away then still has it in its file. Any thread. */
    public boolean isReplaced(String adminCredential) {
        return revocations.hasHeardOf(adminCredential) || catalog.get(Token.FAMILY, adminCredential) != null;
    }

    /** What this node knows of a token; any thread. Null means that {@link #authenticate} must decide. */
    public @Nullable Grant recognize(String token) {
        Grant grant = find(token);
        return grant == null || isPastLease(grant) ? null : grant;
    }

    /** Whether {@link #requireLease} would refuse it; any thread. */
    public boolean isPastLease(Grant grant) {
        return grant.tenant() != null && hasLeaseEnded();
    }

    /** Whether this node refuses all tenants' own tokens; any thread. */
    public boolean hasLeaseEnded() {
        return leaseMillis > 0 && catalog.millisSinceCurrent() > leaseMillis;
    }

    /** Refuses a tenant's token while this node may have missed its revocation for too long; any thread. */
    public void requireLease(Grant grant) {
        if (isPastLease(grant)) {
            throw ErrorCode.UNAVAILABLE.because("Node " + node.id()
                    + " has been out of touch for longer than token_lease_seconds, so it can't tell whether this token"
                    + " was revoked. Ask another node.");
        }
    }

    private @Nullable Grant find(String token) {
        byte[] hash = Sha256.of(token);
        Admin admin = adminWith(hash);
        if (admin != null) {
            return isReplaced(admin.grant().credential()) ? null : admin.grant();
        }
        String id = idOf(token);
        // By then the copies of an earlier tenant with the same name have stopped answering.
        Token known =
                catalog.servesLookups() && !revocations.hasHeardOf(id) ? catalog.getOnceHeeded(Token.FAMILY, id) : null;
        return known != null && known.works(node) && MessageDigest.isEqual(hash, known.hash()) ? known.grant() : null;
    }

    /** Whether a grant that was recognised earlier still holds, as far as this node knows; any thread. */
    @SuppressWarnings("ReferenceEquality")
    public boolean stillHolds(Grant grant) {
        if (grant.access() == Grant.Access.ADMIN) {
            for (Admin admin : admins) {
                if (admin.grant() == grant) {
                    return !isReplaced(grant.credential());
                }
            }
            return false;
        }
        if (revocations.hasHeardOf(grant.token())) {
            return false;
        }
        Token known = catalog.get(Token.FAMILY, grant.token());
        if (known == null && !catalog.servesLookups()) {
            // Another node has vouched for it.
            return !grant.hasExpired(scheduler.wallMillis());
        }
        // A borrowed map may be older than the token. One that has passed a barrier has lost it.
        return known == null ? grant.madeBy() == null && !catalog.hasSynced() : known.works(node);
    }

    /** For a request that has waited since its token was recognised; any thread. */
    public void requireStillHolds(Grant grant) {
        if (!stillHolds(grant)) {
            throw ErrorCode.UNAUTHORIZED.because(
                    "The token expired, or was revoked or replaced, while the request was under way. Send it again with a valid one.");
        }
        requireLease(grant);
    }

    public static boolean isWellFormed(String token) {
        return !idOf(token).isEmpty();
    }

    /** Hides whatever in a text may be a token or the cluster's secret. An issued token keeps its id. */
    public static String withoutSecrets(String text) {
        return SECRET.matcher(text).replaceAll("...");
    }

    /** The name that a token was given, be it revoked since, or else its id; any thread. */
    public String nameOf(String id) {
        return nameOr(id, id);
    }

    public String nameOr(String id, String unnamed) {
        Token token = catalog.get(Token.FAMILY, id);
        return token == null ? unnamed : requireNonNullElse(token.name(), unnamed);
    }

    /**
     * A token that may have been made or resumed too lately for the mirror is refused only after a barrier. Tasks only,
     * like all that follows.
     */
    public Grant authenticate(String token) {
        String id = idOf(token);
        boolean mayBeNew = !catalog.servesLookups() || catalog.get(Token.FAMILY, id) == null || isSuspended(token);
        if (!id.isEmpty() && mayBeNew && !revocations.hasHeardOf(id)) {
            catalog.sync();
        }
        Grant grant = find(token);
        if (grant == null && adminWith(Sha256.of(token)) != null) {
            throw ErrorCode.UNAUTHORIZED.because(
                    "A rotation has ended this admin token. Put a newer one in this node's admin.token, and send that.");
        }
        if (grant == null) {
            throw ErrorCode.UNAUTHORIZED.because(
                    isSuspended(token)
                            ? "The token is suspended, since the cluster was recovered from a backup or forced to start."
                                    + " Ask the operator to run `almanac token resume`."
                            : "The token is unknown, revoked or expired. Send a valid one as a Bearer token.");
        }
        requireLease(grant);
        return grant;
    }

    /**
     * The maker and the idempotency key decide the id, and the secret is a hash of the admin token, the key and a stored salt. So a
     * retry gets the same token from any node, though none stores it, and no other maker gets it.
     *
     * @param salt fresh random text from a secure source
     */
    public Issued issue(Grant maker, TokenOrder order, String idempotencyKey, String salt) {
        String tenant = order.tenant();
        boolean isOwn = Token.isIssued(maker.token());
        String scope = isOwn ? "token id by/" + maker.token() : "token id/" + requireNonNullElse(tenant, "");
        String id = hashOf(scope + "/" + idempotencyKey, ID_CHARS);
        long now = scheduler.wallMillis();
        Grant grant = order.grant(id, maker, now);
        byte[] hash = Sha256.of(derive(id, idempotencyKey, salt));
        catalog.update(transaction -> {
            Versioned<Token> record = catalog.read(Token.FAMILY, id);
            if (record.value() == null) {
                authorize(maker, transaction);
                if (tenant != null) {
                    transaction.require(Tenant.undeleted(catalog, tenant));
                    if (isOwn) {
                        TokenRoom.make(catalog, tenant, now, retryMillis, transaction);
                    }
                }
                transaction.replace(
                        record,
                        new Token(grant, hash, false, salt, order.name(), now, false, order.seconds(), null, null));
            }
        });
        Token stored = catalog.read(Token.FAMILY, id).get();
        String token = derive(id, idempotencyKey, stored.salt());
        if (!stored.order().equals(order) || !Objects.equals(stored.grant().madeBy(), grant.madeBy())) {
            throw ErrorCode.IDEMPOTENCY_KEY_REUSED.because(
                    "This Idempotency-Key made another token. Use a new key for each token.");
        }
        if (!MessageDigest.isEqual(Sha256.of(token), stored.hash())) {
            throw ErrorCode.CONFLICT
                    .because("This Idempotency-Key made the token " + id
                            + " under an earlier admin token, so it can't be shown again."
                            + " If you have lost it, revoke it and make another under a new key.")
                    .with("id", id);
        }
        return new Issued(id, token);
    }

    /** Those that have not ended, by id. */
    public Page<Token> list(Predicate<Grant> wanted, @Nullable String cursor, int limit) {
        catalog.sync();
        Stream<Token> tokens = catalog.stream(Token.FAMILY, "", requireNonNullElse(cursor, ""))
                .map(Versioned::get)
                .filter(token -> !token.hasEnded(node) && wanted.test(token.grant()));
        return Page.of(tokens, limit, token -> token.grant().token());
    }

    /**
     * Revokes a token, and unless {@code keepIssued} those that it made. Returns the nodes that may still answer any of them.
     * Safe to repeat.
     */
    public List<String> revoke(Grant caller, @Nullable String tenant, String id, boolean keepIssued) {
        catalog.update(transaction -> {
            Versioned<Token> record = catalog.read(Token.FAMILY, id);
            Token token = record.value();
            if (token == null || !Objects.equals(token.grant().tenant(), tenant)) {
                throw notFound(id);
            }
            Token next = token.revoke(scheduler.wallMillis(), keepIssued);
            if (!token.revoked() || next.endsIssued() != token.endsIssued()) {
                if (token.revoked() || !caller.token().equals(id)) {
                    authorize(caller, transaction);
                }
                transaction.replace(record, next);
            }
        });
        List<String> ended = new ArrayList<>(List.of(id));
        if (catalog.read(Token.FAMILY, id).get().endsIssued()) {
            // It can make no more, since that swap requires its record.
            revokeWhere(madeBy(Set.of(id)));
            ended.addAll(idsWhere(madeBy(Set.of(id))));
        }
        List<String> unconfirmed = revocations.announce(ended);
        // Only now, so that the token stops even while the store is out of reach.
        scheduler.await(node.pointers().requireLatestEra());
        return unconfirmed;
    }

    /** Those of a tenant that is being deleted, for as long as that is its record. */
    public void revokeAll(Versioned<Tenant> tenant) {
        if (catalog.holds(tenant.unchanged())) {
            revokeWhere(token -> tenant.name().equals(token.grant().tenant()));
        }
    }

    /** The nodes that don't confirm that they refuse all of a tenant's revoked tokens. */
    public List<String> unconfirmedFor(String tenant) {
        return revocations.announce(
                idsWhere(token -> token.revoked() && tenant.equals(token.grant().tenant())));
    }

    private static Predicate<Token> madeBy(Set<String> makers) {
        return token ->
                token.grant().madeBy() != null && makers.contains(token.grant().madeBy());
    }

    private List<String> idsWhere(Predicate<Token> wanted) {
        return catalog.stream(Token.FAMILY, "", "")
                .filter(token -> wanted.test(token.get()))
                .map(Versioned::name)
                .toList();
    }

    private void revokeWhere(Predicate<Token> wanted) {
        revokeEach(idsWhere(wanted.and(token -> !token.revoked())));
    }

    void revokeEach(List<String> ids) {
        ids.stream().gather(Gatherers.windowFixed(TOKENS_PER_SWAP)).forEach(some -> {
            catalog.update(transaction -> some.stream()
                    .map(id -> catalog.read(Token.FAMILY, id))
                    .filter(token -> token.value() != null && !token.get().revoked())
                    .forEach(token -> transaction.replace(
                            token, token.get().revoke(scheduler.wallMillis(), /* keepIssued= */ true))));
            revocations.announce(some);
        });
    }

    /** Ends the suspension of these tokens, or with null of all, and returns how many had one. Safe to repeat. */
    public int resume(Grant caller, @Nullable List<String> ids) {
        catalog.sync();
        Stream<Versioned<Token>> named = ids == null
                ? catalog.stream(Token.FAMILY, "", "")
                : ids.stream().distinct().map(this::unrevoked);
        List<String> suspended = named.filter(token -> token.get().isSuspended())
                .map(Versioned::name)
                .toList();
        suspended.stream()
                .gather(Gatherers.windowFixed(TOKENS_PER_SWAP))
                .forEach(some -> catalog.update(transaction -> {
                    authorize(caller, transaction);
                    some.stream()
                            .map(id -> catalog.read(Token.FAMILY, id))
                            .filter(token ->
                                    token.value() != null && token.get().isSuspended())
                            .forEach(token ->
                                    transaction.replace(token, token.get().resume()));
                }));
        return suspended.size();
    }

    private @Nullable Admin adminWith(byte[] hash) {
        for (Admin admin : admins) {
            if (MessageDigest.isEqual(hash, admin.hash())) {
                return admin;
            }
        }
        return null;
    }

    private Versioned<Token> unrevoked(String id) {
        Versioned<Token> record = catalog.read(Token.FAMILY, id);
        if (record.value() == null || record.get().revoked()) {
            throw notFound(id);
        }
        return record;
    }

    private boolean isSuspended(String token) {
        Token known = catalog.get(Token.FAMILY, idOf(token));
        return known != null && known.isSuspended() && MessageDigest.isEqual(Sha256.of(token), known.hash());
    }

    private String derive(String id, String idempotencyKey, String salt) {
        String material = HexFormat.of().formatHex(admins.getFirst().hash()) + "/" + salt + "/" + idempotencyKey;
        return PREFIX + id + "_" + hashOf(material, SECRET_CHARS);
    }

    private void authorize(Grant caller, Transaction transaction) {
        transaction.require(Token.unrevoked(node, caller.credential()));
    }

    private static AlmanacException notFound(String id) {
        return ErrorCode.NOT_FOUND.because(
                "There is no token with the id " + Problem.quote(withoutSecrets(id)) + " here. List them to see.");
    }

    private static String hashOf(String text, int chars) {
        return HexFormat.of().formatHex(Sha256.of(text), 0, chars / 2);
    }

    private static String idOf(String token) {
        int end = PREFIX.length() + ID_CHARS;
        return token.startsWith(PREFIX) && token.length() > end ? token.substring(PREFIX.length(), end) : "";
    }
}
