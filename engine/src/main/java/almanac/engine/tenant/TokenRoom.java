package almanac.engine.tenant;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.ErrorCode;
import java.util.Comparator;
import java.util.List;

/** Bounds the records of the tokens that a tenant makes for itself, since every node holds them in memory. */
final class TokenRoom {
    static final int MAX_TOKENS = 1000;

    /** By then every node knows that it has ended, and no swap that made it is still on its way. */
    static final long KEPT_MILLIS = 86_400_000;

    private TokenRoom() {}

    /** Deletes the record that ended first if one more needs its place, or throws if none may go yet. */
    static void make(Catalog catalog, String tenant, long wallMillis, long retryMillis, Transaction transaction) {
        List<Versioned<Token>> own = catalog.stream(Token.FAMILY, "", "")
                .filter(token -> token.get().grant().madeBy() != null
                        && tenant.equals(token.get().grant().tenant()))
                .toList();
        if (own.size() < MAX_TOKENS) {
            return;
        }
        long keptMillis = Math.max(KEPT_MILLIS, retryMillis);
        Versioned<Token> first = own.stream()
                .min(Comparator.comparingLong(token -> token.get().endMillis()))
                .filter(token -> token.get().endMillis() < wallMillis - keptMillis)
                .orElseThrow(() -> ErrorCode.STORAGE_FULL.because("A tenant may make " + MAX_TOKENS
                        + " tokens, counting those that ended within " + keptMillis / 3_600_000
                        + " hours. Revoke some, and make tokens less often."));
        transaction.delete(first.unchanged());
    }
}
