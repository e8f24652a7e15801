package almanac.engine.access;

import almanac.engine.ErrorCode;
import almanac.engine.Node;
import almanac.engine.Page;
import almanac.engine.Problem;
import almanac.engine.Sha256;
import almanac.engine.TableName;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Versioned;
import almanac.engine.commit.Request;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes tenants, and issues, checks and revokes tokens. Only a hash of each token is stored. */
public final class Tenants {
    private static final String PREFIX = "alm_";
    private static final int ID_CHARS = 16;
    private static final int SECRET_CHARS = 48;
    private static final Grant ADMIN = new Grant("admin", null, Grant.Access.ADMIN);

    record Tenant(long createdMillis) {
        static final Family<Tenant> FAMILY = Family.of("tenant/", Tenant.class);
    }

    /** A revoked token keeps its record, so that neither a retry nor a swap that lands late can bring it back. */
    record Token(Grant grant, byte[] hash, boolean revoked, String salt) {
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

    /**
     * The idempotency key decides the id, and the secret is a hash of the admin token, the key and a stored salt. So a
     * retry gets the same token from any node, though none stores it. A token without a tenant covers them all.
     *
     * @param salt fresh random text from a secure source
     */
    public Issued issue(@Nullable String tenant, Grant.Access access, String idempotencyKey, String salt) {
        if (tenant != null) {
            require(tenant);
        }
        String id = hashOf("token id/" + Objects.requireNonNullElse(tenant, "") + "/" + idempotencyKey, ID_CHARS);
        Grant grant = new Grant(id, tenant, access);
        node.catalog().update(transaction -> {
            Versioned<Token> record = node.catalog().read(Token.FAMILY, id);
            if (record.value() == null) {
                transaction.replace(record, new Token(grant, Sha256.of(derive(id, idempotencyKey, salt)), false, salt));
            }
        });
        Token stored = node.catalog().read(Token.FAMILY, id).get();
        String token = derive(id, idempotencyKey, stored.salt());
        if (!stored.grant().equals(grant) || !MessageDigest.isEqual(Sha256.of(token), stored.hash())) {
            throw Request.keyReused();
        }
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
                transaction.replace(record, new Token(token.grant(), token.hash(), true, token.salt()));
            }
        });
    }

    private String derive(String id, String idempotencyKey, String salt) {
        String material = HexFormat.of().formatHex(adminHash) + "/" + salt + "/" + idempotencyKey;
        return PREFIX + id + "_" + hashOf(material, SECRET_CHARS);
    }

    private static String hashOf(String text, int chars) {
        return HexFormat.of().formatHex(Sha256.of(text), 0, chars / 2);
    }

    private static String idOf(String token) {
        int end = PREFIX.length() + ID_CHARS;
        return token.startsWith(PREFIX) && token.length() > end ? token.substring(PREFIX.length(), end) : "";
    }
}
