package almanac.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The options of an upload or a restore. Immutable: start from {@link #DEFAULT}. */
public final class UploadOptions {
    public static final UploadOptions DEFAULT = new UploadOptions(Map.of(), WriteOptions.DEFAULT, false);

    /** What to do about edits that are committed after the base. */
    public enum OnConflict {
        REBASE,
        REFUSE
    }

    /** Which of several differing rows with one key counts. */
    public enum Duplicates {
        FIRST,
        LAST
    }

    private final Map<String, List<String>> query;
    private final WriteOptions write;

    /** Whether the key is known to hold a base. */
    private final boolean isBegun;

    private UploadOptions(Map<String, List<String>> query, WriteOptions write, boolean isBegun) {
        this.query = query;
        this.write = write;
        this.isBegun = isBegun;
    }

    public UploadOptions idempotencyKey(String key) {
        return new UploadOptions(query, write.idempotencyKey(key), false);
    }

    /** As {@link WriteOptions#actor}. */
    public UploadOptions actor(String person) {
        return new UploadOptions(query, write.actor(person), isBegun);
    }

    /** The key column of a new table. The default is the first. */
    public UploadOptions keyColumn(String column) {
        return with("key", column);
    }

    /** The key columns of a new table, in the key's order. */
    public UploadOptions keyColumns(List<String> columns) {
        return withAll("key", List.copyOf(columns));
    }

    /** How a new table's keys match. The default is exactly. */
    public UploadOptions match(Match match) {
        return with("match", match);
    }

    /**
     * For {@link Match#CIDR}: the key is a range's first address, and this column has its last. Each of the range's prefixes
     * becomes a row. With {@code none}, keys without a length are single addresses.
     */
    public UploadOptions rangeEnd(String column) {
        return with("range_end", column);
    }

    /** For {@link Match#CIDR}: this column has each key's length or netmask. */
    public UploadOptions rangePrefix(String column) {
        return with("range_prefix", column);
    }

    /** The version that the file was made from. Later edits then refuse the upload, unless told to rebase. */
    public UploadOptions base(long version) {
        return with("base", version);
    }

    public UploadOptions onConflict(OnConflict choice) {
        return with("on_conflict", choice.name().toLowerCase(Locale.ROOT));
    }

    /** Whether the file is the whole truth as of the base, so that it replaces earlier edits and merges. */
    public UploadOptions overwriteEdits(boolean overwrite) {
        return with("overwrite_edits", overwrite);
    }

    /** Whether a replace ends the merges up to its base where it contradicts them. By default they stand for the table's {@code merge_hours}. */
    public UploadOptions overwriteMerges(boolean overwrite) {
        return with("overwrite_merges", overwrite);
    }

    /** As {@link WriteOptions#abandonHistory}, for an upload that overwrites a damaged table's edits, or makes a dropped one anew. */
    public UploadOptions abandonHistory(boolean abandon) {
        return new UploadOptions(query, write.abandonHistory(abandon), isBegun);
    }

    /** Who wins where the file has a new value for a place that an earlier edit holds. The default is the table's. */
    public UploadOptions onClash(OnClash choice) {
        return with("on_clash", choice);
    }

    /** Whether to accept a file that has under half of the previous one's rows, looks cut, or takes out more keys than the table allows. */
    public UploadOptions allowShrink(boolean allow) {
        return with("allow_shrink", allow);
    }

    /** Whether to accept a file that changes more rows than the table's {@code max_changed_percent} allows. */
    public UploadOptions allowLargeChange(boolean allow) {
        return with("allow_large_change", allow);
    }

    /** Refuses a file with any other number of rows. */
    public UploadOptions expectRows(long rows) {
        return with("expect_rows", rows);
    }

    /** A tag for where the file came from, which the table shows from this upload's commit until another upload gives one. */
    public UploadOptions source(String tag) {
        return with("source", tag);
    }

    /** Refuses the upload with {@code source_changed} unless the table has this {@link TableActivity#source()} at the commit. Empty stands for none, or no table. */
    public UploadOptions ifSource(String tag) {
        return with("if_source", tag);
    }

    /** The table's column takes the name that it has in the file, and keeps its edits. Call it for each such column. */
    public UploadOptions rename(String column, String newName) {
        return plus("rename", column + ":" + newName);
    }

    /** For a merge: a row with {@code true}, {@code t}, {@code yes}, {@code y} or {@code 1} in this column is taken out. A value that says neither yes nor no is refused. The column is not stored. */
    public UploadOptions deleteColumn(String column) {
        return with("delete_column", column);
    }

    /** The file is an export of that version, changed by hand. What differs is saved as edits. */
    public UploadOptions asEditsOf(long version) {
        return base(version).with("as_edits", true);
    }

    /** Whether to only report what would change. */
    public UploadOptions dryRun(boolean dryRun) {
        return with("dry_run", dryRun);
    }

    /** Whether a replace stops where it would commit, with a dry run's counts, until {@link Upload#approve} or {@link Upload#abort}. */
    public UploadOptions review(boolean review) {
        return with("review", review);
    }

    /** Whether to make the table if there is none, which is the default. */
    public UploadOptions create(boolean create) {
        return with("create", create);
    }

    public UploadOptions duplicates(Duplicates choice) {
        return with("duplicates", choice.name().toLowerCase(Locale.ROOT));
    }

    public UploadOptions allowEmpty(boolean allow) {
        return with("allow_empty", allow);
    }

    public UploadOptions allowSchemaChange(boolean allow) {
        return with("allow_schema_change", allow);
    }

    public UploadOptions delimiter(String delimiter) {
        return with("delimiter", delimiter);
    }

    public UploadOptions charset(String charset) {
        return with("charset", charset);
    }

    /** The file has no header, and these are its columns. */
    public UploadOptions columns(List<String> names) {
        return with(
                "columns",
                names.stream()
                        .map(name -> '"' + name.replace("\"", "\"\"") + '"')
                        .collect(Collectors.joining(",")));
    }

    /** The number of lines above the header. 0 says that the first line is the header, whatever it looks like. */
    public UploadOptions skipLines(int lines) {
        return with("skip_lines", lines);
    }

    /** Leaves out the lines that start with {@code mark}, such as {@code #}. */
    public UploadOptions comment(String mark) {
        return with("comment", mark);
    }

    /** Whether a backslash escapes a quote, a separator, a line break or another backslash. */
    public UploadOptions backslashEscapes(boolean escapes) {
        return with("escape", escapes ? "backslash" : "none");
    }

    /** Whether quotes are plain text, rather than enclosing cells. */
    public UploadOptions quotesAreText(boolean text) {
        return with("quote", text ? "none" : "double");
    }

    /** Whether spaces around cells are padding, rather than part of the values. */
    public UploadOptions trim(boolean trim) {
        return with("trim", trim);
    }

    /** Whether a repeated header, dashes under it and a count of rows are left out, rather than being rows. */
    public UploadOptions skipReportLines(boolean skip) {
        return with("report_lines", skip ? "skip" : "keep");
    }

    /** Whether the comments' mark, after a space and outside quotes, starts a comment or is text. */
    public UploadOptions skipTrailingComments(boolean skip) {
        return with("trailing_comments", skip ? "skip" : "keep");
    }

    /** Sets an option by its name in the HTTP API. */
    public UploadOptions with(String option, Object value) {
        return withAll(option, List.of(value.toString()));
    }

    /** Adds a value to an option that may be repeated. */
    public UploadOptions plus(String option, Object value) {
        List<String> values = new ArrayList<>(query.getOrDefault(option, List.of()));
        values.add(value.toString());
        return withAll(option, values);
    }

    private UploadOptions withAll(String option, List<String> values) {
        Map<String, List<String>> more = new TreeMap<>(query);
        more.put(option, values);
        return new UploadOptions(more, write, isBegun);
    }

    boolean hasBackslashEscapes() {
        return List.of("backslash").equals(query.get("escape"));
    }

    boolean hasBase() {
        return isBegun || query.containsKey("base");
    }

    UploadOptions begun() {
        return new UploadOptions(query, write, true);
    }

    /** Whether a file that was cut short would be committed. */
    boolean trustsItsFile() {
        return !hasCount() && !List.of("true").equals(query.get("dry_run"));
    }

    boolean hasCount() {
        return query.containsKey("expect_rows");
    }

    /** With a key of their own unless they have one, for an upload that takes more than one call. */
    UploadOptions keyed(Supplier<String> newKey) {
        return write.hasKey() ? this : idempotencyKey(newKey.get());
    }

    Call applyTo(Call call) {
        query.forEach((option, values) -> values.forEach(value -> call.option(option, value)));
        return write.applyTo(call);
    }
}
