package almanac.cli.upload;

import almanac.client.UploadOptions;
import almanac.client.UploadOptions.OnConflict;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How an upload or a restore meets other writes. */
public final class BaseOptions {
    @Option(names = "--base", paramLabel = "VERSION", description = "The version that this was made from.")
    @Nullable
    Long version;

    @Option(
            names = "--on-conflict",
            paramLabel = "rebase|refuse",
            description = "Keep edits made after the base on top, or refuse because of them."
                    + " Default: rebase, but refuse with --base.")
    @Nullable
    OnConflict onConflict;

    /** The options that were given, by their names in the API. */
    public Map<String, String> query() {
        Map<String, String> query = new TreeMap<>();
        if (version != null) {
            query.put("base", version.toString());
        }
        if (onConflict != null) {
            query.put("on_conflict", onConflict.name().toLowerCase(Locale.ROOT));
        }
        return query;
    }

    /** The client's form of options that are named as in the API. */
    public static UploadOptions toClient(Map<String, String> query, String idempotencyKey) {
        UploadOptions options = UploadOptions.DEFAULT.idempotencyKey(idempotencyKey);
        for (Map.Entry<String, String> option : query.entrySet()) {
            options = options.with(option.getKey(), option.getValue());
        }
        return options;
    }
}
