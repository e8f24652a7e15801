package almanac.server.config;

import almanac.engine.cluster.RemoteZones;
import almanac.engine.core.Limit;
import java.util.List;
import java.util.function.Predicate;

/** Every name that {@code settings} in cluster.json may hold. The code that reads a setting applies its default. */
public final class KnownSettings {
    /** The values that a setting takes, in words and as a test. */
    public record Values(String words, Predicate<String> include) {}

    /** {@code byDefault} and {@code meaning} are Markdown, for the reference of settings. */
    public record Setting(String name, Values values, String byDefault, String meaning) {}

    public static final List<String> SHARD_COUNTS = List.of("auto", "1", "2", "4", "8", "16", "32", "64", "128", "256");

    private static final Values UP_TO_TEN_YEARS = number(1, 10L * 366 * 24 * 60 * 60);
    private static final Values SWITCH = new Values("true or false", List.of("true", "false")::contains);

    /** The code that reads such a setting checks its form. */
    private static final Values TEXT = new Values("text", _ -> true);

    public static final List<Setting> ALL = List.of(
            new Setting("history_seconds", UP_TO_TEN_YEARS, "86400", "How long a version stays in the history."),
            new Setting(
                    "history_uploads",
                    number(0, 1000),
                    "3",
                    "How many earlier files are kept. Merges and repeats don't count."),
            new Setting(
                    "undo_seconds",
                    UP_TO_TEN_YEARS,
                    "7 times `history_seconds`",
                    "How long the version before a replace is kept, so that it can be undone."),
            new Setting("idempotency_seconds", UP_TO_TEN_YEARS, "86400", "How long a write's outcome is kept."),
            new Setting("upload_idle_seconds", UP_TO_TEN_YEARS, "86400", "When an idle upload in parts is aborted."),
            new Setting("default_copies", number(1, 1000), "3", "How many copies a new table gets."),
            new Setting(
                    "remote_zones",
                    new Values("names of zones, separated by commas", KnownSettings::namesZones),
                    "None",
                    "The zones that are far away and only serve. No commit waits for them."),
            new Setting(
                    "remote_copies",
                    number(1, 1000),
                    "2",
                    "How many copies of each table a remote zone has, beyond the table's `copies`."),
            new Setting(
                    "default_shards",
                    new Values("auto, or a power of two from 1 to 256", SHARD_COUNTS::contains),
                    "auto",
                    "The setting `shards` of a new table."),
            new Setting(
                    "tenant_max_copies",
                    number(2, 1000),
                    "5",
                    "The most copies that a tenant's token may give a table."),
            new Setting(
                    "on_clash",
                    new Values("edit, file or refuse", List.of("edit", "file", "refuse")::contains),
                    "edit",
                    "Who wins a clash in a table that has no setting of its own."),
            tenantLimit(Limit.EDITS_PER_SECOND, "The edits that one node takes from a tenant."),
            tenantLimit(Limit.KEYS_PER_SECOND, "The keys that one node looks up for a tenant."),
            tenantLimit(Limit.STORAGE_BYTES, "The size of a tenant's tables, with the history of their edits."),
            tenantLimit(Limit.TABLES, "How many tables a tenant may have."),
            new Setting(ClusterConfig.TLS, SWITCH, "false", "Encrypts every port. Stop all nodes to change it."),
            new Setting("tls_certificate", TEXT, "`tls/hosts/HOST.pem`", "The node's certificate and its chain."),
            new Setting("tls_key", TEXT, "`tls/hosts/HOST.key`", "The certificate's key, as unencrypted PKCS #8."),
            new Setting("tls_ca", TEXT, "`tls/ca.pem`", "The authorities that nodes trust."),
            new Setting("allow_plaintext_network", SWITCH, "false", "Lets a node listen beyond loopback without TLS."),
            new Setting("s3_endpoint", TEXT, "None", "The URL of the S3 server that replaces the store nodes."),
            new Setting("s3_region", TEXT, "None", "The bucket's region."),
            new Setting("s3_bucket", TEXT, "None", "The bucket, which must exist."),
            new Setting("s3_prefix", TEXT, "None", "This cluster's folder in a bucket that several use."),
            new Setting(
                    "s3_credentials",
                    new Values("environment or sdk", List.of("environment", "sdk")::contains),
                    "environment",
                    "With `sdk`, keys come from the AWS SDK's usual providers, such as a profile or a role, and are renewed."),
            new Setting(
                    "follow_max_bytes",
                    number(0, 1L << 40),
                    "268435456",
                    "The size of the largest table that can be followed, and so kept in a client's process."),
            new Setting("stall_seconds", number(1, 86_400), "60", "The longest pause in a request's body."),
            new Setting(
                    "archive_classes_seconds",
                    number(0, 86_400),
                    "600",
                    "After this long, or up to twice as long, a node archives its classes so that it starts sooner, if 1 GB of memory is free. 0 is never."),
            new Setting(
                    "token_lease_seconds",
                    number(0, 1L << 31),
                    "3600",
                    "A node that has not been known to be current for so long refuses tenants' own tokens with 503, since it may have missed a revocation. 0 is never."),
            new Setting(
                    "stop_notice_seconds",
                    number(0, 3600),
                    "10",
                    "How long a node that is stopped or removed keeps answering after it has told its load balancer that it is unready."),
            new Setting(
                    "budget_megabytes",
                    number(32, 1 << 20),
                    "A third of the heap, or a quarter on a builder; less as tables fill the heap",
                    "The memory that requests may hold on each node."),
            new Setting(
                    "cache_megabytes",
                    number(1, 1 << 20),
                    "1/32 of the heap, or 1/16 on a node that only commits, and 1/8 on one that only builds",
                    "Each node's cache of small files."),
            new Setting(
                    "build_threads",
                    number(1, 1024),
                    "5/8 of the cores; fewer on a host with a serving node",
                    "A builder's threads for parsing, comparing and packing."),
            new Setting(
                    "copy_threads",
                    number(1, 1024),
                    "2 to 16, by the cores",
                    "A node's threads for fetching and indexing files."),
            new Setting(
                    "commit_threads",
                    number(1, 64),
                    "1 to 8, by the cores",
                    "The threads among which a committer divides its tables."),
            new Setting(
                    "event_loops",
                    number(1, 256),
                    "1 to 4, by the cores; up to 8 on a committer",
                    "Threads for HTTP, and as many again for RESP."),
            new Setting(
                    "compress_data_files",
                    SWITCH,
                    "true with S3 or several hosts",
                    "Compresses small tables in the store, as large ones always are. Both forms stay readable."),
            new Setting(
                    "delete_mib_per_second",
                    number(0, 1 << 20),
                    "8",
                    "How fast a node deletes large files, since freeing gigabytes at once can stall a virtual machine."
                            + " It goes faster when room is short. 0 deletes at once."),
            new Setting(
                    "pointer_voters",
                    number(1, 9),
                    "The largest odd number up to 5",
                    "How many of the pointer nodes vote. The others are spares."),
            new Setting(
                    "replace_after_seconds",
                    number(0, 366 * 86_400),
                    "600",
                    "A pointer or store node that is away for so long is replaced. 0 leaves that to a person."),
            new Setting(
                    "pointer_election_millis",
                    number(10, 60_000),
                    "300",
                    "How long a silent leader keeps its place. Raise it on a slow network."),
            new Setting(
                    "pointer_snapshot_bytes",
                    number(1, 1L << 40),
                    "1/32 of the heap, up to 32 MiB",
                    "How much Raft log is written before the map is saved whole."),
            new Setting(
                    "pointer_feed_bytes",
                    number(1, 1L << 40),
                    "1/32 of the heap, up to 64 MiB",
                    "Memory for the map's recent changes. A node that is further behind fetches the whole map."),
            new Setting(
                    "pointer_leader_feed_rate",
                    number(0, 1L << 40),
                    "150000",
                    "The changes that the leader sends out in a second before followers take that work over."),
            new Setting(
                    "store_capacity_bytes",
                    number(1, Long.MAX_VALUE),
                    "The whole disk",
                    "The most that one store node may use."),
            new Setting(
                    "store_log_file_bytes",
                    number(1, 1 << 30),
                    "33554432",
                    "The size at which a log of small objects is closed."),
            new Setting(
                    "store_sync_slice_mib",
                    number(1, 1024),
                    "2",
                    "How much of an upload goes to the disk at once. More speeds uploads up, and slows edits down."),
            new Setting(
                    "store_bulk_syncs",
                    number(1, 64),
                    "2, or 1 where store nodes share a host",
                    "How many such slices are written at once."),
            new Setting(
                    "store_scrub_mib_per_second",
                    number(1, 1 << 20),
                    "16",
                    "How fast a store node rereads its disk to find damage."),
            new Setting(
                    "store_scrub_pause_millis",
                    number(1, Integer.MAX_VALUE),
                    "3600000",
                    "The pause between two such passes."),
            new Setting(
                    "store_repair_millis",
                    number(1, 60_000),
                    "1000",
                    "How often a store node asks each other one for objects that it lacks."));

    private KnownSettings() {}

    /** Throws {@link IllegalArgumentException}, so that a typo can't leave a default in force unnoticed. */
    static void check(String name, String value) {
        Values values = ALL.stream()
                .filter(setting -> setting.name().equals(name))
                .findAny()
                .orElseThrow(
                        () -> new IllegalArgumentException("there is no setting '" + name + "'. Use one of " + names()))
                .values();
        if (!values.include().test(String.valueOf(value))) {
            throw new IllegalArgumentException(
                    "the setting %s must be %s, not '%s'".formatted(name, values.words(), value));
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

    private static List<String> names() {
        return ALL.stream().map(Setting::name).sorted().toList();
    }

    private static boolean namesZones(String value) {
        return RemoteZones.parse(value, RemoteZones.DEFAULT_COPIES).names().stream()
                .allMatch(NodeConfig.ZONE.asMatchPredicate());
    }

    private static Setting tenantLimit(Limit limit, String meaning) {
        return new Setting(
                limit.setting(), number(limit.least(), Long.MAX_VALUE), Long.toString(limit.standard()), meaning);
    }

    private static Values number(long least, long most) {
        return new Values("a whole number from " + least + (most == Long.MAX_VALUE ? "" : " to " + most), value -> {
            try {
                long number = Long.parseLong(value);
                return number >= least && number <= most;
            } catch (NumberFormatException _) {
                return false;
            }
        });
    }
}
