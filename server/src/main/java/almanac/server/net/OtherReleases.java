package almanac.server.net;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The hosts whose calls were turned away for their {@link Versions} in the last minute. Any thread. */
final class OtherReleases {
    private static final Logger LOG = LoggerFactory.getLogger(OtherReleases.class);

    private final Cache<String, Boolean> hosts = Caffeine.newBuilder()
            .maximumSize(1000)
            .expireAfterWrite(Duration.ofMinutes(1))
            .build();

    void note(String host, Versions own, @Nullable String versions) {
        if (hosts.asMap().putIfAbsent(host, true) == null) {
            LOG.warn("{}.", own.mismatch("A node or command on " + host, versions));
        }
    }

    List<String> hosts() {
        return hosts.asMap().keySet().stream().sorted().toList();
    }
}
