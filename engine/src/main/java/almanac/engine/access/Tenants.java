package almanac.engine.access;

import almanac.engine.ErrorCode;
import almanac.engine.Ids;
import almanac.engine.Node;
import almanac.engine.Page;
import almanac.engine.Problem;
import almanac.engine.Sha256;
import almanac.engine.TableName;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import java.security.MessageDigest;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes tenants, and issues, checks and revokes tokens. Only a hash of each token is stored. */
public final class Tenants {
    private static final String PREFIX = "alm_";
    private static final int ID_CHARS = 16;
    private static final Grant ADMIN = new Grant("admin", null, Grant.Access.ADMIN);

    record Tenant(long createdMillis) {
        static final Family<Tenant> FAMILY = Family.of("tenant/", Tenant.class);
    }

    /** A revoked token keeps its record, so that a swap of its making that lands late can't bring it back. */
    record Token(Grant grant, byte[] hash, boolean revoked) {
        static final Family<Token> FAMILY = Family.of("token/", Token.class);
    }

    public record Issued(String id, String token) {}

    private final Node node;
    private final byte[] adminHash;

    public Tenants(Node node, String adminToken) {
        this.node = node;
        this.adminHash = Sha256.of(adminToken);
    }

    /** What the mirror knows of a token; any thread. Null means that {@link #authenticate} must decide. */
    public @Nullable Grant recognize(String token) {
        byte[] hash = Sha256.of(token);
        if (MessageDigest.isEqual(hash, adminHash)) {
            return ADMIN;
        }
        Token known = node.catalog().hasSynced() ? node.catalog().get(Token.FAMILY, idOf(token)) : null;
        return known != null && !known.revoked() && MessageDigest.isEqual(hash, known.hash()) ? known.grant() : null;
    }

    /** Whether a grant that was recognised earlier still holds; any thread. */
    public boolean stillHolds(Grant grant) {
        Token known = grant.equals(ADMIN) ? null : node.catalog().get(Token.FAMILY, grant.token());
        return known == null || !known.revoked();
    }

    /** A token that may be too new for the mirror is refused only after a barrier. Tasks only, like all that follows. */
    public Grant authenticate(String token) {
        String id = idOf(token);
        if (!id.isEmpty() && (!node.catalog().hasSynced() || node.catalog().get(Token.FAMILY, id) == null)) {
            node.catalog().sync();
        }
        Grant grant = recognize(token);
        if (grant == null) {
            throw ErrorCode.UNAUTHORIZED.because(
                    "The token is unknown or revoked. Send a valid one as a Bearer token.");
        }
        return grant;
    }

    public void create(String tenant) {
        TableName.check("tenant", tenant);
        node.catalog().update(transaction -> {
            Versioned<Tenant> record = node.catalog().read(Tenant.FAMILY, tenant);
            if (record.value() == null) {
                transaction.replace(record, new Tenant(node.scheduler().wallMillis()));
            }
        });
    }

    public Page<String> list(@Nullable String cursor, int limit) {
        node.catalog().sync();
        Stream<String> names = node.catalog().stream(Tenant.FAMILY, "", cursor == null ? "" : cursor)
                .map(Versioned::name);
        return Page.of(names, limit, name -> name);
    }

    /** Whether the mirror has the tenant; any thread. */
    public boolean isKnown(String tenant) {
        return node.catalog().has(Tenant.FAMILY.key(tenant));
    }

    public void require(String tenant) {
        if (node.catalog().get(Tenant.FAMILY, tenant) == null) {
            node.catalog().sync();
            if (node.catalog().get(Tenant.FAMILY, tenant) == null) {
                throw ErrorCode.TENANT_NOT_FOUND.because(
                        "There is no tenant " + Problem.quote(tenant) + ". Make it first.");
            }
        }
    }

    /** {@code secret} is fresh random text from a secure source. A token without a tenant covers them all. */
    public Issued issue(@Nullable String tenant, Grant.Access access, String secret) {
        if (tenant != null) {
            require(tenant);
        }
        String id = Ids.text(Ids.next(node.scheduler()));
        String token = PREFIX + id + "_" + secret;
        Token record = new Token(new Grant(id, tenant, access), Sha256.of(token), false);
        // A conflict on a new random id can only be this same swap, landed at an earlier try.
        node.catalog().swap(new Transaction().replace(node.catalog().read(Token.FAMILY, id), record));
        return new Issued(id, token);
    }

    public void revoke(@Nullable String tenant, String id) {
        node.catalog().update(transaction -> {
            Versioned<Token> record = node.catalog().read(Token.FAMILY, id);
            Token token = record.value();
            if (token == null || !Objects.equals(token.grant().tenant(), tenant)) {
                throw ErrorCode.NOT_FOUND.because("There is no token with that id here.");
            }
            if (!token.revoked()) {
                transaction.replace(record, new Token(token.grant(), token.hash(), true));
            }
        });
    }

    private static String idOf(String token) {
        int end = PREFIX.length() + ID_CHARS;
        return token.startsWith(PREFIX) && token.length() > end ? token.substring(PREFIX.length(), end) : "";
    }
}
