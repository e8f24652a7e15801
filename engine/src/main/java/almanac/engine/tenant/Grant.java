package almanac.engine.tenant;

import almanac.engine.core.ErrorCode;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What a token may do. {@code tenant} is null if it covers them all. */
public record Grant(String token, @Nullable String tenant, Access access) {
    public static final Grant ADMIN = new Grant("admin", null, Access.ADMIN);

    /** Each includes those before it. */
    public enum Access {
        METRICS,
        READ,
        WRITE,
        ADMIN
    }

    public boolean allows(String ofTenant, Access wanted) {
        return access.compareTo(wanted) >= 0 && (tenant == null || tenant.equals(ofTenant));
    }

    public void require(String ofTenant, Access wanted) {
        if (!allows(ofTenant, wanted)) {
            throw ErrorCode.FORBIDDEN.because(
                    "This token lacks " + wanted.name().toLowerCase(Locale.ROOT) + " access here.");
        }
    }
}
