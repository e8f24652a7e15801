package almanac.engine.tenant;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.ErrorCode;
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
 * @param suspended true from a recovery until the operator resumes it, since the backup may predate its revocation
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
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long revokedMillis) {
    public static final Family<Token> FAMILY = Family.of("token/", Token.class);

    /** False for the admin token, which can't be revoked. */
    public static boolean isIssued(String id) {
        return !id.equals(Grant.ADMIN.token());
    }

    /** Throws if the mirror shows a writer's token revoked or expired. Otherwise returns the condition that it is unchanged. */
    public static PointerStore.Condition unrevoked(Catalog catalog, String id, long wallMillis) {
        Versioned<Token> token = catalog.read(FAMILY, id);
        if (token.value() != null && token.get().hasEnded(wallMillis)) {
            throw ErrorCode.UNAUTHORIZED.because("The token " + id
                    + ", which began this write, has been revoked or has expired. Send it again with a valid one.");
        }
        return token.unchanged();
    }

    public boolean isSuspended() {
        return !revoked && Boolean.TRUE.equals(suspended);
    }

    boolean works(long wallMillis) {
        return !hasEnded(wallMillis) && !isSuspended();
    }

    boolean hasEnded(long wallMillis) {
        return revoked || grant.hasExpired(wallMillis);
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
        return new Token(grant, hash, revoked, salt, name, createdMillis, true, seconds, revokedMillis);
    }

    Token resume() {
        return new Token(grant, hash, revoked, salt, name, createdMillis, false, seconds, revokedMillis);
    }

    Token revoke(long wallMillis) {
        return new Token(grant, hash, true, salt, name, createdMillis, suspended, seconds, wallMillis);
    }
}
