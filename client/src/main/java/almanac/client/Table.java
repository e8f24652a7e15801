package almanac.client;

import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A handle on one table. Thread-safe and cheap to make. {@link Almanac} says how calls fail. */
public final class Table {
    private final Transport transport;
    private final SeenVersions seen;
    private final TableName name;
    private final String path;

    Table(Transport transport, SeenVersions seen, TableName name) {
        this.transport = transport;
        this.seen = seen;
        this.name = name;
        this.path = Call.tablePath(name);
    }

    public TableName name() {
        return name;
    }

    /**
     * An idempotency key for one write, to keep for a retry by another process. With the admin token it costs a request, and names the
     * tenant as it is now: a write under it is never saved in a tenant that was made again under the same name.
     */
    public String newIdempotencyKey() {
        return transport.tenantIds().newKey(name.tenant());
    }

    /** Makes an empty table, unless one of this shape exists. The columns include the key column. */
    public Commit create(String keyColumn, List<String> columns) {
        return create(keyColumn, columns, WriteOptions.DEFAULT);
    }

    public Commit create(String keyColumn, List<String> columns, WriteOptions options) {
        return commit(options.applyTo(Call.write("PUT", path).json(Map.of("key", keyColumn, "columns", columns))));
    }

    /** As {@link #create(String, List)}, for any kind of key. {@link Key} writes a key of several columns. */
    public Commit create(List<String> keyColumns, Match match, List<String> columns, WriteOptions options) {
        Map<String, Object> shape = Map.of("key", keyColumns, "match", match.toString(), "columns", columns);
        return commit(options.applyTo(Call.write("PUT", path).json(shape)));
    }

    public TableInfo info() {
        return new TableInfo(transport.send(Call.describing(name)).json());
    }

    public JsonTree setCopies(int copies) {
        return configure(Map.of("copies", copies));
    }

    /** Splits the next file into so many shards, a power of two up to 256. A tenant's token may not. */
    public JsonTree setShards(int shards) {
        return configure(Map.of("shards", shards));
    }

    /** Leaves the number of shards to the cluster, as it is at first. */
    public JsonTree setAutoShards() {
        return configure(Map.of("shards", "auto"));
    }

    /** Sets the default of {@link UploadOptions#overwriteEdits}. */
    public JsonTree setOverwriteEdits(boolean overwrite) {
        return configure(Map.of("overwrite_edits", overwrite));
    }

    /** Sets the default of {@link UploadOptions#onClash}. */
    public JsonTree setOnClash(OnClash choice) {
        return configure(Map.of("on_clash", choice.toString()));
    }

    /** Sets the default of {@link UploadOptions#allowShrink}. */
    public JsonTree setAllowShrink(boolean allow) {
        return configure(Map.of("allow_shrink", allow));
    }

    /** Sets for how long files must agree with an edit before it ends, and its place follows the file again. */
    public JsonTree setSettleHours(double hours) {
        return configure(Map.of("settle_hours", hours));
    }

    /** Sets for how long a merged row stands against replaces, whose files may be older than it. */
    public JsonTree setMergeHours(double hours) {
        return configure(Map.of("merge_hours", hours));
    }

    /** Replaces the table's rules, by column. Later writes that break one are refused with {@code rule_violation}. Present rows aren't checked. */
    public JsonTree setRules(Map<String, ColumnRule> rules) {
        Map<String, Object> byColumn = new TreeMap<>();
        rules.forEach((column, rule) -> byColumn.put(column, rule.fields()));
        return configure(Map.of("rules", byColumn));
    }

    /** Refuses a file that would take out more than this share of the keys, with {@code too_many_removed}. 100 ends that. */
    public JsonTree setMaxRemovedPercent(double percent) {
        return configure(Map.of("max_removed_percent", percent));
    }

    /** Refuses a replace that would add, change and remove more than this share of the rows, with {@code too_many_changed}. Null ends that. */
    public JsonTree setMaxChangedPercent(@Nullable Double percent) {
        return configure(Collections.singletonMap("max_changed_percent", percent));
    }

    /** The {@link WriteOptions#expiresIn} of later deletions of keys that the last file lacks. Null for never. */
    public JsonTree setDeletionsExpireIn(@Nullable Duration time) {
        return configure(Map.of("deletions_expire_in", time == null ? "never" : Edit.seconds(time)));
    }

    /** Changes several settings at once, by their names in the HTTP API, and returns them all. */
    public JsonTree configure(Map<String, ?> settings) {
        return configure(settings, WriteOptions.DEFAULT);
    }

    public JsonTree configure(Map<String, ?> settings, WriteOptions options) {
        return transport.json(options.applyTo(Call.write("PATCH", path).json(settings)), "copies");
    }

    /** Adds columns whose cells are empty. Files that are sent later must have them. */
    public Commit addColumns(List<String> columns) {
        return addColumns(columns, WriteOptions.DEFAULT);
    }

    public Commit addColumns(List<String> columns, WriteOptions options) {
        return changeColumns(new ColumnChange(columns, List.of(), Map.of()), options);
    }

    /**
     * Adds, removes and renames columns in one commit, which rewrites no row. Files that are sent later must have the new columns. Until the
     * next new file, {@link Upload#undo} of its {@link Commit#upload} takes it back, with the cells of removed columns.
     */
    public Commit changeColumns(ColumnChange change) {
        return changeColumns(change, WriteOptions.DEFAULT);
    }

    public Commit changeColumns(ColumnChange change, WriteOptions options) {
        return commit(options.applyTo(Call.write("POST", path + "/columns")
                .json(Map.of("add", change.added(), "remove", change.removed(), "rename", change.renamed()))));
    }

    /**
     * For {@code almanac sync} alone: replaces {@link TableInfo#syncNote()} without making a version. Refused with
     * {@code source_changed} unless that is still {@code previous}.
     */
    public Commit noteSync(String previous, String note) {
        return noteSync(previous, note, WriteOptions.DEFAULT);
    }

    public Commit noteSync(String previous, String note, WriteOptions options) {
        return commit(options.applyTo(
                Call.write("PUT", path + "/sync-note").json(Map.of("previous", previous, "note", note))));
    }

    public Commit drop() {
        return drop(WriteOptions.DEFAULT);
    }

    public Commit drop(WriteOptions options) {
        return commit(options.applyTo(Call.write("DELETE", path).confirming(name.table())));
    }

    /**
     * Erases the deleted rows and the history for good, of a dropped table too. It makes no version, and returns the one at which
     * it began: a row that was deleted after that needs another purge. A deleted row's key and fingerprints of its cells stay, as
     * docs/run/erasing.md describes. It takes about as long as an upload of the table, and is refused while one is open. It ends those in review.
     */
    public Commit purge() {
        return purge(WriteOptions.DEFAULT);
    }

    public Commit purge(WriteOptions options) {
        return commit(options.applyTo(Call.write("POST", path + "/purge").lengthy()));
    }

    /** Sets the whole row. Columns that are left out become empty. */
    public Commit put(String key, Map<String, String> row) {
        return put(key, row, WriteOptions.DEFAULT);
    }

    public Commit put(String key, Map<String, String> row, WriteOptions options) {
        return commit(editCall("PUT", rowPath(key)).json(row).ofOneRow(() -> Edit.put(key, row), options));
    }

    /** Sets only these columns. Refused with {@code row_not_found} if there is no such row. */
    public Commit patch(String key, Map<String, String> columns) {
        return patch(key, columns, WriteOptions.DEFAULT);
    }

    public Commit patch(String key, Map<String, String> columns, WriteOptions options) {
        return commit(editCall("PATCH", rowPath(key)).json(columns).ofOneRow(() -> Edit.patch(key, columns), options));
    }

    /** Commits even if there is no such row, so that it also holds against a running upload. */
    public Commit delete(String key) {
        return delete(key, WriteOptions.DEFAULT);
    }

    public Commit delete(String key, WriteOptions options) {
        return commit(editCall("DELETE", rowPath(key)).ofOneRow(() -> Edit.delete(key), options));
    }

    /** Ends the key's edits, so that its row follows the last file again. */
    public Commit clear(String key) {
        return edit(List.of(Edit.clear(key)));
    }

    /** Every row in which edits are held, in no useful order. */
    public Page<HeldEdit> heldEdits(Paging paging) {
        return Page.read(transport, () -> Call.get(path + "/edits").lengthy(), paging, "edits", HeldEdit::new);
    }

    /** Only the rows in which an edit was kept against a file's new value. */
    public Page<HeldEdit> clashes(Paging paging) {
        return Page.read(
                transport,
                () -> Call.get(path + "/edits").option("clashes", true).lengthy(),
                paging,
                "edits",
                HeldEdit::new);
    }

    /** Applies all of the edits, in order and in one version, or none. */
    public Commit edit(List<Edit> edits) {
        return edit(edits, WriteOptions.DEFAULT);
    }

    public Commit edit(List<Edit> edits, WriteOptions options) {
        Map<String, Object> body =
                Map.of("edits", edits.stream().map(Edit::fields).toList());
        return commit(options.applyTo(editCall("POST", path + "/edits").json(body)));
    }

    /** Replaces the table's rows with the file's, and returns at the commit. The cluster's builders share a large CSV file. */
    public UploadResult replace(Csv file) {
        return replace(file, UploadOptions.DEFAULT);
    }

    public UploadResult replace(Csv file, UploadOptions options) {
        UploadOptions begun = file.isSlowToRead() ? beginReplace(options) : options;
        if (file.mayEndUnnoticed() && options.trustsItsFile()) {
            begun = options.keyed(this::newIdempotencyKey);
            guardStream(begun);
        }
        return replaceBegun(
                file.mayEndUnnoticed() && options.hasCount() ? inWholeLines(file, options.hasBackslashEscapes()) : file,
                begun);
    }

    /** The base comes first, so a table that is made later is a conflict. A retry must get its key's outcome. */
    private void guardStream(UploadOptions keyed) {
        if (!hasOutcome(keyed)) {
            try {
                refuseStreamIfExists();
            } catch (RefusedException exists) {
                // An earlier attempt may have made the table just now.
                if (!hasOutcome(keyed)) {
                    throw exists;
                }
            }
        }
    }

    /**
     * Whether a replace under these options' idempotency key has ended. If not, this fixes its base. The options must not have
     * {@link UploadOptions#expectRows}.
     */
    public boolean hasOutcome(UploadOptions keyed) {
        return reuseOf(keyed).isPresent();
    }

    /** As {@link #hasOutcome}, for the upload that has ended or was opened under that key. A cluster of release 0.4.0 names none. */
    public Optional<Upload> uploadUnder(UploadOptions keyed) {
        return reuseOf(keyed)
                .flatMap(reuse -> reuse.detail("upload").stringValueOpt())
                .map(this::upload);
    }

    /** The cluster is sure to tell of an outcome only to a request with other options. */
    private Optional<Problem> reuseOf(UploadOptions keyed) {
        return KnownFile.offerNoFile(transport, path + "/replace", keyed.expectRows(1));
    }

    /** A stream's writer may have died inside a cell, which would then replace a whole one. Compression hides that. */
    Csv inWholeLines(Csv stream, boolean mayEscape) {
        if (stream.hidesItsLastLine()) {
            throw untrustedStream();
        }
        return stream.inWholeLines(mayEscape);
    }

    /** A stream whose writer dies ends just like a whole file, and the rows that it lacks would be removed. */
    void refuseStreamIfExists() {
        try {
            info();
        } catch (RefusedException refused) {
            if (refused.code().equals("table_not_found")) {
                return;
            }
            throw refused;
        }
        throw untrustedStream();
    }

    private RefusedException untrustedStream() {
        return new RefusedException(
                Problem.of(
                        0,
                        "invalid_request",
                        "A stream can't show that its writer got to the end, so part of a file might go into " + name
                                + ". Use Csv.ofOutput for a process, or pass expectRows with uncompressed bytes. To trust the stream, use Csv.ofWhole."));
    }

    private UploadResult replaceBegun(Csv file, UploadOptions begun) {
        Csv pinned = file.pinned();
        Optional<UploadResult> unsent = pinned.isWorthAskingAbout()
                ? KnownFile.replace(transport, path, List.of(pinned).iterator(), begun)
                : Optional.empty();
        return unsent.orElseGet(() -> send("/replace", pinned, begun));
    }

    /**
     * Fixes the base of a {@link #replace} whose file is still to be made, so that edits from now on count as newer than the
     * file. Nothing is written.
     *
     * @return the options to pass to that call, or to {@link #openUpload}. Their idempotency key holds the base
     */
    public UploadOptions beginReplace(UploadOptions options) {
        return begin("/replace", options);
    }

    /** As {@link #beginReplace}, for a {@link #merge}. */
    public UploadOptions beginMerge(UploadOptions options) {
        return begin("/merge", options);
    }

    private UploadOptions begin(String verb, UploadOptions options) {
        UploadOptions keyed = options.keyed(this::newIdempotencyKey);
        if (!options.hasBase()) {
            KnownFile.fixBase(transport, path + verb, keyed);
        }
        return keyed.begun();
    }

    /**
     * Commits a file without sending it, if the table's last file had these very parts, uncompressed, and was read with the
     * same options. Otherwise nothing is written. {@link #replace} tries this by itself for a large file. To send the
     * parts otherwise, prefer {@link Upload#commitIfSame}, which leaves both ways one base and one outcome.
     */
    public Optional<UploadResult> replaceIfSame(Iterator<Csv> parts, UploadOptions options) {
        UploadOptions keyed = options.keyed(this::newIdempotencyKey);
        return KnownFile.fixBase(transport, path + "/replace", keyed)
                ? KnownFile.replace(transport, path, parts, keyed)
                : KnownFile.retry(transport, path, parts, keyed);
    }

    /** Puts a file of only the rows that changed into the previous file. */
    public UploadResult merge(Csv file) {
        return merge(file, UploadOptions.DEFAULT);
    }

    public UploadResult merge(Csv file, UploadOptions options) {
        UploadOptions begun = file.isSlowToRead() ? beginMerge(options) : options;
        Csv guarded = file.mayEndUnnoticed() && (options.trustsItsFile() || options.hasCount())
                ? inWholeLines(file, options.hasBackslashEscapes())
                : file;
        return send("/merge", guarded.pinned(), begun);
    }

    /** As {@link #openUpload}, for a merge. */
    public Upload openMerge(UploadOptions options) {
        return openUpload(options.with("mode", "merge"));
    }

    /** Opens an upload in parts, and fixes its base. */
    public Upload openUpload(UploadOptions options) {
        Response opening = transport.send(
                options.applyTo(Call.write("POST", path + "/uploads")).expecting("upload"));
        return upload(opening);
    }

    Upload upload(Response opening) {
        return upload(
                opening.json().required("upload").asString(),
                transport.crewOf(opening),
                opening.builders().size());
    }

    /** The open uploads, and the last 20 that have ended within a day, refused ones too. The newest comes first. */
    public List<UploadSummary> uploads() {
        return Json.list(
                transport.json(Call.get(path + "/uploads"), "uploads").required("uploads"), UploadSummary::new);
    }

    /** The last merges that were begun in one request, newest first. A cluster below level 7 lists none. */
    public List<BegunMerge> begunMerges() {
        return Json.list(transport.json(Call.get(path + "/uploads"), "uploads").path("begun_merges"), BegunMerge::new);
    }

    /** A handle on an earlier upload, to resume, watch or undo it. */
    public Upload upload(String id) {
        return upload(id, null, 1);
    }

    private Upload upload(String id, @Nullable Crew crew, int builders) {
        return new Upload(transport, this, id, path + "/uploads/" + Call.segment(id), crew, builders);
    }

    /** A missing row is no error: its {@link RowReply#row()} is empty. */
    public RowReply get(String key) {
        return get(key, 0);
    }

    /** @param minVersion a version from elsewhere, such as another client's write, that the reply must not be older than */
    public RowReply get(String key, long minVersion) {
        return read(minVersion, least -> getAtLeast(key, least));
    }

    private <T extends CopyReply> T read(long minVersion, LongFunction<T> lookup) {
        long askedAtNanos = KnownTable.now();
        boolean wasDenied = seen.isDenied(name);
        T reply = seen.read(seen.floor(name, minVersion), lookup);
        if (!wasDenied || seen.admits(name, reply, askedAtNanos)) {
            return reply;
        }
        transport.confirm(name);
        return seen.read(seen.floor(name, minVersion), lookup);
    }

    private RowReply getAtLeast(String key, long minVersion) {
        try {
            Response response = transport.send(Call.get(rowPath(key))
                    .optionIfPositive("min_version", minVersion)
                    .expecting("row"));
            return new RowReply(response.json(), response.headers().firstValue("ETag"));
        } catch (RefusedException refused) {
            if (!refused.code().equals("row_not_found")) {
                throw refused;
            }
            return new RowReply(refused.problem().json(), Optional.empty());
        }
    }

    /** Looks up keys over HTTP, all at one version. */
    public LookupReply lookup(List<String> keys) {
        return lookup(keys, 0);
    }

    public LookupReply lookup(List<String> keys, long minVersion) {
        return read(minVersion, least -> {
            Map<String, Object> body = Map.of("keys", Query.sendable(keys), "min_version", least);
            return new LookupReply(transport.json(Call.query(path + "/lookup", body), "version"));
        });
    }

    /** Up to 100 keys' rows as they were at that version, in the order of the keys. This reads the store, not a copy. */
    public List<Optional<Map<String, String>>> rowsAt(long version, List<String> keys) {
        Map<String, Object> body = Map.of("version", version, "keys", Query.sendable(keys));
        return Json.list(
                transport
                        .json(Call.query(path + "/history/lookup", body).lengthy(), "rows")
                        .required("rows"),
                Json::row);
    }

    /** Every row, in no useful order, with all pages from one version. */
    public Page<Map<String, String>> rows(Paging paging) {
        return rows(Selection.ALL, paging);
    }

    /** A page takes bounded work, so it may be empty and still have a next. {@link Page#all()} goes through them all. */
    public Page<Map<String, String>> rows(Selection selection, Paging paging) {
        return Page.read(
                transport,
                () -> selection.applyTo(Call.get(path + "/rows")).lengthy(),
                paging,
                "rows",
                row -> Json.row(row).orElseThrow());
    }

    /** Commits, newest first. */
    public Page<HistoryEntry> history(Paging paging) {
        return Page.read(transport, () -> Call.get(path + "/history").lengthy(), paging, "commits", HistoryEntry::new);
    }

    /** The changes after a version, oldest first. */
    public Page<Change> changes(long afterVersion, Paging paging) {
        return changes(afterVersion, paging, Duration.ZERO);
    }

    /** @param wait how long to wait for a change if there is none yet */
    public Page<Change> changes(long afterVersion, Paging paging, Duration wait) {
        return changes(afterVersion, null, false, paging, wait);
    }

    /** One key's changes, among the uploads and restores, which may have changed it too. */
    public Page<Change> changesOf(String key, long afterVersion, Paging paging) {
        return changes(afterVersion, key, false, paging, Duration.ZERO);
    }

    /** The same, as far back as the history goes. */
    public Page<Change> changesOf(String key, Paging paging) {
        return changes(null, key, false, paging, Duration.ZERO);
    }

    /**
     * As {@link #changes}, with the rows that each upload, undo or restore changed, if they are at most 100,000 and the columns stay. They
     * may fill several pages, and a page's {@code version} passes their commit only with the last.
     */
    public Page<Change> changedRows(long afterVersion, Paging paging, Duration wait) {
        return changes(afterVersion, null, true, paging, wait);
    }

    /** The same for one key. Without a version, it goes as far back as the history. */
    public Page<Change> changedRowsOf(String key, @Nullable Long afterVersion, Paging paging) {
        return changes(afterVersion, key, true, paging, Duration.ZERO);
    }

    private Page<Change> changes(
            @Nullable Long afterVersion, @Nullable String key, boolean rows, Paging paging, Duration wait) {
        return Page.read(
                transport,
                () -> Call.get(path + "/changes")
                        .option("after", afterVersion)
                        .option("key", key)
                        .option("rows", rows ? "true" : null)
                        .optionIfPositive("wait_ms", wait.toMillis())
                        .lengthy(),
                paging,
                "changes",
                Change::new);
    }

    /** Streams the latest version. The caller closes it. */
    public Export export() {
        return export(Selection.ALL);
    }

    public Export export(long version) {
        return export(Selection.ALL.atVersion(version));
    }

    public Export export(Selection selection) {
        return export(selection, "csv");
    }

    /** As {@link #export()}, as Parquet whose columns are all strings. */
    public Export exportParquet() {
        return exportParquet(Selection.ALL);
    }

    public Export exportParquet(long version) {
        return exportParquet(Selection.ALL.atVersion(version));
    }

    public Export exportParquet(Selection selection) {
        return export(selection, "parquet");
    }

    private Export export(Selection selection, String format) {
        return export(path, selection, format, version -> ".v" + version);
    }

    /** Of the table or of an upload to it, whichever has that path. */
    Export export(String source, Selection selection, String format, LongFunction<String> label) {
        Call call =
                selection.applyTo(Call.get(source + "/export")).option("format", format.equals("csv") ? null : format);
        Response response = transport.send(
                call.header("Accept-Encoding", ExportBody.acceptedCoding()).streamed());
        long version = response.headers().firstValueAsLong("Almanac-Version").orElseThrow();
        return new Export(
                version,
                name.table() + (selection.isWhole() ? "" : ".selection") + label.apply(version) + "." + format,
                new ExportBody(response, format.equals("parquet")));
    }

    /** Commits exactly that version's rows and columns as a new version. */
    public Commit restore(long version) {
        return restore(version, UploadOptions.DEFAULT);
    }

    /** @param options a base, what to do on a conflict, and an idempotency key */
    public Commit restore(long version, UploadOptions options) {
        return commit(options.applyTo(Call.write("POST", path + "/restore")
                .json(Map.of("version", version))
                .lengthy()));
    }

    /** The snapshot, its files and the state of each copy. Needs the admin token. */
    public JsonTree inspect() {
        return transport.json(Call.get(path + "/inspect").lengthy(), "layers");
    }

    String path() {
        return path;
    }

    Commit commit(Call call) {
        return new Commit(transport.json(call, "version"));
    }

    /** A large file has a key by now, and is pinned. */
    private UploadResult send(String verb, Csv file, UploadOptions options) {
        return new CutFile(transport, this, file, options, verb.equals("/merge"))
                .send()
                .orElseGet(() -> new UploadResult(
                        transport.upload(options.applyTo(Call.write("POST", path + verb)), file, "version")));
    }

    private Call editCall(String method, String target) {
        return Call.write(method, target).editing(name);
    }

    private String rowPath(String key) {
        if (key.isEmpty()) {
            throw new IllegalArgumentException("A key can't be empty.");
        }
        return path + (Call.isPlain(key) ? "/rows/" : "/row?key=") + Call.escape(key);
    }
}
