package almanac.client;

import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * How long HTTP calls try, and whom the client trusts. Start from {@link #DEFAULT}.
 *
 * @param deadline how long a call keeps retrying. It never cuts off an upload or an export that a live node is working on
 * @param patience how long a node may be silent before a short call is also sent to another
 * @param tls checks the certificates of https nodes, for lookups too; null for the JVM's default
 * @param actor the {@link WriteOptions#actor} of the writes that name none
 */
public record ClientOptions(
        Duration deadline,
        Duration patience,
        @Nullable SSLContext tls,
        @Nullable String actor) {
    public static final ClientOptions DEFAULT = new ClientOptions(Duration.ofSeconds(30), Duration.ofMillis(500));

    public ClientOptions {
        if (deadline.toMillis() <= 0 || patience.toMillis() <= 0) {
            throw new IllegalArgumentException("The deadline and the patience must be at least 1 ms.");
        }
    }

    public ClientOptions(Duration deadline, Duration patience) {
        this(deadline, patience, null);
    }

    public ClientOptions(Duration deadline, Duration patience, @Nullable SSLContext tls) {
        this(deadline, patience, tls, null);
    }

    public ClientOptions withActor(@Nullable String person) {
        return new ClientOptions(deadline, patience, tls, person);
    }

    /** See {@link Authorities#in}. Host names are always verified. */
    public ClientOptions withTls(SSLContext value) {
        return new ClientOptions(deadline, patience, value, actor);
    }

    public ClientOptions withDeadline(Duration value) {
        return new ClientOptions(value, patience, tls, actor);
    }

    public ClientOptions withPatience(Duration value) {
        return new ClientOptions(deadline, value, tls, actor);
    }
}
