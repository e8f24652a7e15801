package almanac.client;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The token to make: {@code TokenOptions.of(Token.Access.EDIT).withTables(List.of("prices"))}. A null leaves a field out. */
public final class TokenOptions {
    private final Map<String, Object> fields;

    private TokenOptions(Map<String, Object> fields) {
        this.fields = fields;
    }

    public static TokenOptions of(Token.Access access) {
        return new TokenOptions(Map.of("access", access.name().toLowerCase(Locale.ROOT)));
    }

    /** What listings and the history call the token, such as "nightly job". */
    public TokenOptions withName(@Nullable String name) {
        return with("name", name);
    }

    /** It is only for these tables of its tenant, up to 100. */
    public TokenOptions withTables(@Nullable List<String> tables) {
        return with("tables", tables == null ? null : List.copyOf(tables));
    }

    /** After so long it is as if revoked. */
    public TokenOptions withLifetime(@Nullable Duration lifetime) {
        return with("expires_in", lifetime == null ? null : lifetime.toSeconds());
    }

    Map<String, Object> json() {
        return fields;
    }

    private TokenOptions with(String field, @Nullable Object value) {
        Map<String, Object> next = new LinkedHashMap<>(fields);
        next.compute(field, (name, earlier) -> value);
        return new TokenOptions(next);
    }
}
