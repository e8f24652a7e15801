package almanac.server.node;

import static java.util.Map.entry;

import java.util.Map;

/** The help text of each of a node's own metrics, by its name after {@code almanac_}. */
public final class MetricHelp {
    public static final Map<String, String> TEXTS = Map.ofEntries(
            entry("request_seconds", "HTTP requests, by route and status; for an edit, the time of its commit"),
            entry("ready", "1 if the node has caught up, its folders work, and it is not stopping"),
            entry("slow", "1 while the node is far slower than its like, and leaves its work to them"),
            entry("free_bytes", "Room on the disk of the node's folder"),
            entry("revision", "How far the node's mirror of the map has come"),
            entry("folder_bytes", "What the node's folder holds"),
            entry("folder_files", "Files in the node's folder"),
            entry("anonymous_bytes", "Resident memory outside mapped files and a ZGC heap"),
            entry("resident_bytes", "All resident memory"),
            entry("mapped_bytes", "Size of the table files that the node maps"),
            entry("disk_written_bytes_total", "Written to disks since the start, by the kernel's count"),
            entry("cpu_seconds_total", "Processor time since the start"),
            entry("fetched_bytes_total", "Read of objects from the store or from other copies, as they travelled"),
            entry("identity_refusing", "1 if the node has met a wrong disk, cluster.json or release"),
            entry("background_failing", "Pieces of background work that keep failing now"),
            entry("background_failures", "Failed attempts at background work since the start; a few are normal"),
            entry("budget_bytes", "The memory that requests may hold"),
            entry("budget_used_bytes", "The memory that requests hold"),
            entry("backup_age_seconds", "Age of the latest backup that holds every table; absent before the first"),
            entry("erasure_pending_tables", "Purged or deleted tables whose bytes the store or a node may still have"),
            entry("tls_seconds_left", "Until the first of the node's certificates, or its authority's, expires"),
            entry("serve_copies", "Tables of which the node has a copy"),
            entry("serve_hot_copies", "Copies that are wholly in memory"),
            entry("serve_cold_copies", "Copies that are read from the disk, in whole or in part"),
            entry("serve_dormant_copies", "Idle small copies that are on the disk until they are asked for or changed"),
            entry("serve_held_bytes", "Of busy copies, held in the node's own memory because not all copies fit"),
            entry("serve_row_cache_bytes", "Of the heap, for the busiest rows of copies on the disk"),
            entry(
                    "serve_row_cache_hits",
                    "Keys of copies on the disk that were found in the cache of rows, since the start"),
            entry("serve_row_cache_misses", "Those that had to be read from their files"),
            entry("serve_on_disk_bytes", "Of copies that are read from the disk"),
            entry("serve_lag_ms", "Since the least fresh copy was known to be current; past 5000 it is stale"),
            entry("commit_compaction_debt_runs", "Runs that wait for compaction, over this committer's tables"),
            entry("build_running_uploads", "Uploads that this builder is working on"),
            entry("store_repair_backlog", "Objects of which this store node lacks a sound replica"),
            entry("store_corrupt_objects_found", "Corrupt replicas found since the start"),
            entry("store_free_bytes", "Room for objects"),
            entry("store_bytes", "Size of the store's files on this node"),
            entry("store_objects", "Objects on this node"),
            entry("store_files", "Files that hold this node's objects"),
            entry("pointer_era", "Changes with each cold start of the pointer service"),
            entry("pointer_term", "The Raft term; it rises with each election"),
            entry("pointer_index", "The last Raft entry that this member has applied"),
            entry("pointer_revision", "The revision of this member's map"));

    private MetricHelp() {}

    /** Empty if it has none, which a test of the running cluster catches. */
    static String of(String name) {
        return TEXTS.getOrDefault(name, "");
    }
}
