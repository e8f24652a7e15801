package almanac.server.config;

import almanac.engine.core.Limit;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Every name that {@code settings} in cluster.json may hold. Each default lies with the code that reads the setting. */
public final class KnownSettings {
    private static final long TEN_YEARS_SECONDS = 10L * 366 * 24 * 60 * 60;

    private static final String ON_CLASH = "on_clash";

    private record Range(long least, long most) {}

    private static final Map<String, Range> NUMBERS = withTenantLimits(Map.ofEntries(
            number("history_seconds", 1, TEN_YEARS_SECONDS),
            number("history_uploads", 0, 1000),
            number("idempotency_seconds", 1, TEN_YEARS_SECONDS),
            number("upload_idle_seconds", 1, TEN_YEARS_SECONDS),
            number("stall_seconds", 1, 86_400),
            number("stop_notice_seconds", 0, 3600),
            number("cache_megabytes", 1, 1 << 20),
            number("budget_megabytes", 32, 1 << 20),
            number("default_copies", 1, 1000),
            number("delete_mib_per_second", 0, 1 << 20),
            number("build_threads", 1, 1024),
            number("copy_threads", 1, 1024),
            number("event_loops", 1, 256),
            number("pointer_election_millis", 10, 60_000),
            number("pointer_snapshot_bytes", 1, 1L << 40),
            number("pointer_feed_bytes", 1, 1L << 40),
            number("pointer_leader_feed_rate", 0, 1L << 40),
            number("store_capacity_bytes", 1, Long.MAX_VALUE),
            number("store_log_file_bytes", 1, 1 << 30),
            number("store_sync_slice_mib", 1, 1024),
            number("store_bulk_syncs", 1, 64),
            number("store_scrub_mib_per_second", 1, 1 << 20),
            number("store_scrub_pause_millis", 1, Integer.MAX_VALUE),
            number("store_repair_millis", 1, 60_000)));

    /** The code that reads these checks their form. */
    private static final Set<String> TEXTS =
            Set.of("s3_endpoint", "s3_region", "s3_bucket", "s3_prefix", "tls_certificate", "tls_key", "tls_ca");

    private static final Set<String> SWITCHES =
            Set.of(ClusterConfig.TLS, "allow_plaintext_network", "compress_data_files");

    private KnownSettings() {}

    /** Throws {@link IllegalArgumentException}, so that a typo can't leave a default in force unnoticed. */
    static void check(String name, String value) {
        Range range = NUMBERS.get(name);
        if (name.equals(ON_CLASH)) {
            if (!Set.of("edit", "file", "refuse").contains(value)) {
                throw new IllegalArgumentException("the setting " + name + " must be edit, file or refuse");
            }
            return;
        }
        if (range == null && !TEXTS.contains(name) && !SWITCHES.contains(name)) {
            throw new IllegalArgumentException("there is no setting '" + name + "'. Use one of " + names());
        }
        if (SWITCHES.contains(name) && !"true".equals(value) && !"false".equals(value)) {
            throw new IllegalArgumentException("the setting " + name + " must be true or false");
        }
        if (range != null && !isWithin(value, range)) {
            throw new IllegalArgumentException("the setting %s must be a whole number from %d to %d, not '%s'"
                    .formatted(name, range.least(), range.most(), value));
        }
    }

    /** An earlier release may have taken a setting that this one doesn't. */
    public static boolean accepts(String name, String value) {
        try {
            check(name, value);
            return true;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    static Set<String> names() {
        Set<String> names = new TreeSet<>(NUMBERS.keySet());
        names.add(ON_CLASH);
        names.addAll(TEXTS);
        names.addAll(SWITCHES);
        return names;
    }

    private static Map<String, Range> withTenantLimits(Map<String, Range> others) {
        Map<String, Range> all = new HashMap<>(others);
        for (Limit limit : Limit.values()) {
            all.put(limit.setting(), new Range(limit.least(), Long.MAX_VALUE));
        }
        return all;
    }

    private static boolean isWithin(String value, Range range) {
        try {
            long number = Long.parseLong(value);
            return number >= range.least() && number <= range.most();
        } catch (NumberFormatException e) {
            return false;
        }
    }

    private static Map.Entry<String, Range> number(String name, long least, long most) {
        return Map.entry(name, new Range(least, most));
    }
}
