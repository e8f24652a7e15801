package almanac.engine.tenant;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.tenant.Grant.Access;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The token that someone asks for.
 *
 * @param tenant null for all tenants
 * @param tables null for all tables
 * @param seconds how long it is to last, or null for as long as it may
 */
public record TokenOrder(
        @Nullable String tenant,
        Access access,
        @Nullable String name,
        @Nullable Set<String> tables,
        @Nullable Long seconds) {
    private static final int NAME_CHARS = 100;
    private static final int MAX_TABLES = 100;
    private static final long MAX_SECONDS = 100L * 365 * 86_400;

    public TokenOrder(@Nullable String tenant, Access access) {
        this(tenant, access, null, null, null);
    }

    public TokenOrder {
        if (name != null
                && (name.isBlank() || name.length() > NAME_CHARS || name.chars().anyMatch(Character::isISOControl))) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "A token's name is one line of 1 to " + NAME_CHARS + " characters.");
        }
        if (seconds != null && (seconds < 1 || seconds > MAX_SECONDS)) {
            throw ErrorCode.INVALID_REQUEST.because("expires_in is from 1 to " + MAX_SECONDS + " seconds.");
        }
        if (tables != null && (tenant == null || access == Access.MANAGE)) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "Only a tenant's read, edit or write token can be for some tables. Leave tables out.");
        }
    }

    public static Set<String> tablesOf(List<String> names) {
        if (names.isEmpty() || names.size() > MAX_TABLES) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "Name 1 to " + MAX_TABLES + " tables, or leave tables out for all of them.");
        }
        names.forEach(name -> TableName.check("table", name));
        return Set.copyOf(names);
    }

    /** It ends no later than its maker's token. */
    Grant grant(String id, Grant maker, long wallMillis) {
        if (access == Access.MANAGE && maker.access() != Access.ADMIN) {
            throw ErrorCode.FORBIDDEN.because("Only the admin token makes a token with manage access.");
        }
        Long expires = maker.expiresMillis();
        if (seconds != null) {
            expires = Math.min(wallMillis + 1000 * seconds, Objects.requireNonNullElse(expires, Long.MAX_VALUE));
        }
        return new Grant(
                id, tenant, access, tables, expires, Token.isIssued(maker.token()) ? maker.token() : null, null);
    }
}
