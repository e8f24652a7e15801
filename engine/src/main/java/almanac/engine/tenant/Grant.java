package almanac.engine.tenant;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a token may do.
 *
 * @param tenant null if it covers them all
 * @param tables null if it covers all of the tenant's
 * @param expiresMillis null if it lasts until it is revoked
 * @param madeBy the id of the token that made it, unless that was the admin's
 * @param adminMark tells one admin token from the next, since all have the same id. Null for other tokens
 */
public record Grant(
        String token,
        @Nullable String tenant,
        Access access,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Set<String> tables,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long expiresMillis,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String madeBy,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String adminMark) {
    public static final Grant ADMIN = new Grant("admin", null, Access.ADMIN, null, null, null, null);

    /** Each includes those before it. */
    public enum Access {
        METRICS,
        READ,
        /** Changes rows, but not what tables there are, their columns or their settings. */
        EDIT,
        WRITE,
        /** Also makes and revokes the tenant's tokens. */
        MANAGE,
        ADMIN;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Of the admin token with that hash. */
    static Grant admin(byte[] hash) {
        String mark = ADMIN.token + "." + HexFormat.of().formatHex(hash, 0, 8);
        return new Grant(ADMIN.token, null, Access.ADMIN, null, null, null, mark);
    }

    /** The name of the {@link Token} record that can end it. */
    public String credential() {
        return adminMark != null ? adminMark : token;
    }

    /** The id of the token that has this {@link #credential}. */
    public static String tokenOf(String credential) {
        return credential.startsWith(ADMIN.token + ".") ? ADMIN.token : credential;
    }

    /** For what belongs to the tenant as a whole. A listing must also leave out the tables that it doesn't cover. */
    public void require(String ofTenant, Access wanted) {
        if (access.compareTo(wanted) < 0 || (tenant != null && !tenant.equals(ofTenant))) {
            throw ErrorCode.FORBIDDEN.because("This token lacks " + wanted.label() + " access here.");
        }
    }

    public void require(String ofTenant, String table, Access wanted) {
        require(ofTenant, wanted);
        if (!covers(table)) {
            throw ErrorCode.FORBIDDEN.because(
                    "This token is not for the table " + Problem.quote(table) + ". Use one that is.");
        }
    }

    /** @param table its name within the tenant */
    public boolean covers(String table) {
        return tables == null || tables.contains(table);
    }

    boolean hasExpired(long wallMillis) {
        return expiresMillis != null && wallMillis >= expiresMillis;
    }
}
