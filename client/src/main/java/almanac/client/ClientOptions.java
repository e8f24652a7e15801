package almanac.client;

import java.time.Duration;

/**
 * How long HTTP calls try. Start from {@link #DEFAULT}.
 *
 * @param deadline how long a call keeps retrying. It never cuts off an upload or an export that a live node is working on
 * @param patience how long a node may be silent before a short call is also sent to another
 */
public record ClientOptions(Duration deadline, Duration patience) {
    public static final ClientOptions DEFAULT = new ClientOptions(Duration.ofSeconds(30), Duration.ofMillis(500));

    public ClientOptions {
        if (deadline.toMillis() <= 0 || patience.toMillis() <= 0) {
            throw new IllegalArgumentException("The deadline and the patience must be at least 1 ms.");
        }
    }

    public ClientOptions withDeadline(Duration value) {
        return new ClientOptions(value, patience);
    }

    public ClientOptions withPatience(Duration value) {
        return new ClientOptions(deadline, value);
    }
}
