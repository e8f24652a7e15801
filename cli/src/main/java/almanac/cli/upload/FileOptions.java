package almanac.cli.upload;

import almanac.cli.terminal.AbandonHistory;
import almanac.cli.terminal.KeyOptions;
import almanac.client.OnClash;
import almanac.client.UploadOptions;
import almanac.client.UploadOptions.Duplicates;
import almanac.engine.core.FileFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The API's options of an upload. */
final class FileOptions {
    private static final Pattern API_SPELLING = Pattern.compile(
            "(?<= )(base|on_conflict|on_clash|allow_shrink|allow_large_change|review|expect_rows|rename|overwrite_edits|overwrite_merges|dry_run|duplicates|allow_empty|allow_schema_change|delimiter|charset|key|match|format"
                    + "|columns|skip_lines|comment|escape|quote|trim|report_lines|trailing_comments|range_end|range_prefix|as_edits|delete_column)=");

    @Mixin
    BaseOptions base = new BaseOptions();

    @Option(names = "--merge", description = "The file has only the rows that changed. The others stay.")
    boolean merge;

    @Option(
            names = "--delete-column",
            paramLabel = "COLUMN",
            description =
                    "With --merge: rows with true, t, yes, y, on or 1 in this column are taken out. It is not stored.")
    @Nullable
    String deleteColumn;

    @Option(
            names = "--as-edits",
            description = "The file is an export of --base, changed by hand. Save what differs as edits.")
    boolean asEdits;

    @Mixin
    KeyOptions key = new KeyOptions();

    @Option(
            names = "--format",
            paramLabel = "csv|parquet|jsonl",
            description = "Default: by the file's name or first bytes, else CSV.")
    @Nullable
    FileFormat format;

    @Option(
            names = "--overwrite-edits",
            negatable = true,
            description =
                    "The file is the whole truth: all earlier edits end, and so do the merges that it contradicts. By default they stay.")
    @Nullable
    Boolean overwriteEdits;

    @Option(
            names = "--overwrite-merges",
            description =
                    "The file is newer than all merges so far. By default their rows stay for the table's merge hours.")
    boolean overwriteMerges;

    @Mixin
    AbandonHistory abandonHistory = new AbandonHistory();

    @Option(
            names = "--on-clash",
            paramLabel = "edit|file|refuse",
            description =
                    "Who wins where the file has a new value for an edited place. Default: the table's setting, or edit.")
    @Nullable
    OnClash onClash;

    @Option(
            names = "--allow-shrink",
            negatable = true,
            description =
                    "Accept a file that has under half of the previous one's rows, looks cut, or removes too many keys.")
    @Nullable
    Boolean allowShrink;

    @Option(names = "--allow-large-change", description = "Accept a file that changes more rows than the table allows.")
    boolean allowLargeChange;

    @Option(names = "--expect-rows", paramLabel = "N", description = "Refuse a file with any other number of rows.")
    @Nullable
    Long expectRows;

    @Option(
            names = "--rename",
            paramLabel = "OLD:NEW",
            description = "The table's column takes the file's name for it, and keeps its edits. May be repeated.")
    List<String> renames = List.of();

    @Option(
            names = "--source",
            paramLabel = "TAG",
            description = "A tag for where the file came from, which `status TABLE` then shows.")
    @Nullable
    String source;

    @Option(
            names = "--if-source",
            paramLabel = "TAG",
            description = "Only if the table still has this source, or with '' none.")
    @Nullable
    String ifSource;

    @Option(names = "--dry-run", description = "Commit nothing, and report what would change.")
    boolean dryRun;

    @Option(
            names = "--review",
            description = "Stop before the commit, and report what would change. `uploads approve` then commits it.")
    boolean review;

    @Option(names = "--no-create", description = "Refuse if there is no such table.")
    boolean noCreate;

    @Option(
            names = "--duplicates",
            paramLabel = "first|last",
            description = "Which of several differing rows with one key counts. Default: refuse the file.")
    @Nullable
    Duplicates duplicates;

    @Option(names = "--allow-empty", description = "Accept a file with no rows, which empties the table.")
    boolean allowEmpty;

    @Option(names = "--allow-schema-change", description = "Accept added or missing columns.")
    boolean allowSchemaChange;

    @Option(
            names = "--delimiter",
            paramLabel = "NAME",
            description = "The separator, if the header leaves it in doubt.")
    @Nullable
    String delimiter;

    @Option(names = "--charset", paramLabel = "NAME", description = "Such as windows-1252. Default: UTF-8.")
    @Nullable
    String charset;

    @Mixin
    LayoutOptions layout = new LayoutOptions();

    /** The options that may be given once, by their names in the API. */
    Map<String, String> query() {
        Map<String, String> query = base.query();
        put(query, "match", key.match);
        put(query, "delete_column", deleteColumn);
        put(query, "as_edits", asEdits ? "true" : null);
        put(query, "overwrite_edits", overwriteEdits);
        put(query, "overwrite_merges", overwriteMerges ? "true" : null);
        put(query, "abandon_history", abandonHistory.isGiven ? "true" : null);
        put(query, "on_clash", onClash);
        put(query, "allow_shrink", allowShrink);
        put(query, "allow_large_change", allowLargeChange ? "true" : null);
        put(query, "expect_rows", expectRows);
        put(query, "source", source);
        put(query, "if_source", ifSource);
        put(query, "dry_run", dryRun ? "true" : null);
        put(query, "review", review ? "true" : null);
        put(query, "create", noCreate ? "false" : null);
        put(query, "duplicates", duplicates == null ? null : duplicates.name().toLowerCase(Locale.ROOT));
        put(query, "allow_empty", allowEmpty ? "true" : null);
        put(query, "allow_schema_change", allowSchemaChange ? "true" : null);
        put(query, "delimiter", delimiter);
        put(query, "charset", charset);
        query.putAll(layout.query());
        return query;
    }

    /** The client's form of {@code query}, with the options that may be repeated. */
    UploadOptions toClient(Map<String, String> query, String idempotencyKey) {
        UploadOptions options = BaseOptions.toClient(query, idempotencyKey).keyColumns(key.columns);
        for (String rename : renames) {
            options = options.plus("rename", rename);
        }
        return options;
    }

    private static void put(Map<String, String> query, String name, @Nullable Object value) {
        if (value != null) {
            query.put(name, value.toString());
        }
    }

    /** Rewrites a cure such as {@code allow_empty=true} so that it can be pasted into the command. */
    static String inCommandLineTerms(String message) {
        return API_SPELLING
                .matcher(message.replace(" (%23 in a URL)", "").replace("=a&key=b", "=a key=b"))
                .replaceAll(option -> "--" + option.group(1).replace('_', '-') + "=");
    }
}
