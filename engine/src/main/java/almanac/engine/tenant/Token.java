package almanac.engine.tenant;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.PointerStore;
import org.jspecify.annotations.Nullable;

/**
 * The record of an issued token, which holds only a hash of it. A revoked token keeps its record, so that neither a
 * retry nor a swap that lands late can bring it back.
 *
 * @param createdMillis null for a token of release 0.1.0
 * @param suspended true from a recovery until the operator resumes it, since the backup may predate its revocation
 */
public record Token(
        Grant grant,
        byte[] hash,
        boolean revoked,
        String salt,
        @Nullable String name,
        @Nullable Long createdMillis,
        @Nullable Boolean suspended) {
    public static final Family<Token> FAMILY = Family.of("token/", Token.class);

    /** False for the admin token, which can't be revoked. */
    public static boolean isIssued(String id) {
        return !id.equals(Grant.ADMIN.token());
    }

    /** Throws if the mirror shows a writer's token revoked. Otherwise returns the condition that it is unchanged. */
    public static PointerStore.Condition unrevoked(Catalog catalog, String id) {
        Versioned<Token> token = catalog.read(FAMILY, id);
        if (token.value() != null && token.get().revoked()) {
            throw ErrorCode.UNAUTHORIZED.because(
                    "The token " + id + ", which began this write, has been revoked. Send it again with a valid one.");
        }
        return token.unchanged();
    }

    public boolean isSuspended() {
        return !revoked && Boolean.TRUE.equals(suspended);
    }

    public boolean works() {
        return !revoked && !isSuspended();
    }

    public Token suspend() {
        return new Token(grant, hash, revoked, salt, name, createdMillis, true);
    }

    Token resume() {
        return new Token(grant, hash, revoked, salt, name, createdMillis, false);
    }

    Token revoke() {
        return new Token(grant, hash, true, salt, name, createdMillis, suspended);
    }
}
