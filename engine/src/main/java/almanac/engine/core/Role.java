package almanac.engine.core;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a node does. A node may have several roles. */
public enum Role {
    POINTER,
    STORE,
    COMMIT,
    BUILD,
    SERVE;

    @JsonValue
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
