package almanac.engine.tenant;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.catalog.Family;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Sha256;
import almanac.engine.node.Node;
import almanac.engine.port.PointerStore;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The record of an issued token, which holds only a hash of it. A revoked token keeps its record (but see {@link TokenRoom}), so that neither a
 * retry nor a swap that lands late can bring it back.
 *
 * @param createdMillis null for a token of release 0.1.0
 * @param revokedMillis null also where an earlier release revoked it
 * @param seconds as in its {@link TokenOrder}
 * @param suspended true from a recovery or a forced start until the operator resumes it, since the map may predate its revocation
 * @param keepsIssued for a revoked manager, whether the tokens that it made stay. Null if 0.3.0 revoked it: they then stay too
 */
public record Token(
        Grant grant,
        byte[] hash,
        boolean revoked,
        String salt,
        @Nullable String name,
        @Nullable Long createdMillis,
        @Nullable Boolean suspended,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long seconds,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long revokedMillis,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean keepsIssued) {
    public static final Family<Token> FAMILY = Family.of("token/", Token.class);

    /** False for the admin token. */
    public static boolean isIssued(String id) {
        return !id.equals(Grant.ADMIN.token());
    }

    /** The record that stops the writes of an admin token which was replaced. Its name is its grant's credential. */
    public static Token ofReplacedAdmin(String adminToken) {
        return new Token(
                Grant.admin(Sha256.of(adminToken)), new byte[0], true, "", null, null, false, null, null, null);
    }

    /**
     * Throws if the mirror shows a writer's token revoked, expired or suspended. Otherwise returns the condition that it is unchanged.
     * The node that took the write has looked at its wall clock. This one goes by its timer, which no jump moves.
     */
    public static PointerStore.Condition unrevoked(Node node, String credential) {
        Versioned<Token> token = node.catalog().read(FAMILY, credential);
        if (token.value() != null
                && (token.get().isStopped() || node.tokenTimers().hasRunOut(credential))) {
            throw ErrorCode.UNAUTHORIZED.because(
                    "The token " + token.get().grant().token()
                            + ", which began this write, has been revoked or suspended, or has expired. Send it again with a valid one.");
        }
        return token.unchanged();
    }

    /**
     * Whether only this node's timer says that the token has ended. That is too little to end an upload for good, since the node may
     * have started with its clock ahead. If it is right, {@link TokenExpiry} revokes the token in a moment.
     */
    public static boolean isInDoubt(Node node, String credential) {
        Token token = node.catalog().get(FAMILY, credential);
        return token != null && !token.isStopped() && node.tokenTimers().hasRunOut(credential);
    }

    private boolean isStopped() {
        return revoked || isSuspended();
    }

    public boolean isSuspended() {
        return !revoked && Boolean.TRUE.equals(suspended);
    }

    boolean works(Node node) {
        return !hasEnded(node) && !isSuspended();
    }

    boolean hasEnded(Node node) {
        return revoked
                || (grant.expiresMillis() != null
                        && grant.hasExpired(node.scheduler().wallMillis()))
                || node.tokenTimers().hasRunOut(grant.token());
    }

    /** The largest number if it has no end. */
    long endMillis() {
        return Math.min(
                requireNonNullElse(revokedMillis, Long.MAX_VALUE),
                requireNonNullElse(grant.expiresMillis(), Long.MAX_VALUE));
    }

    TokenOrder order() {
        return new TokenOrder(grant.tenant(), grant.access(), name, grant.tables(), seconds);
    }

    public Token suspend() {
        return new Token(grant, hash, revoked, salt, name, createdMillis, true, seconds, revokedMillis, keepsIssued);
    }

    Token resume() {
        return new Token(grant, hash, revoked, salt, name, createdMillis, false, seconds, revokedMillis, keepsIssued);
    }

    /** Whether the tokens that it made are to be revoked. */
    boolean endsIssued() {
        return Boolean.FALSE.equals(keepsIssued);
    }

    /** A repeat may end the tokens that the first revocation kept, and changes nothing else. */
    Token revoke(long wallMillis, boolean keepIssued) {
        if (revoked && (keepIssued || endsIssued() || grant.access() != Grant.Access.MANAGE)) {
            return this;
        }
        Boolean keeps = grant.access() == Grant.Access.MANAGE ? Boolean.valueOf(keepIssued) : null;
        Long since = revoked ? revokedMillis : Long.valueOf(wallMillis);
        return new Token(grant, hash, true, salt, name, createdMillis, suspended, seconds, since, keeps);
    }
}
