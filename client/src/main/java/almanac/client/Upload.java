package almanac.client;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A handle on an upload. Thread-safe: send parts from as many threads as you like, and the cluster's builders share them. */
public final class Upload {
    private static final int PARTS_A_BUILDER = 10;
    private static final int LEAVING_A_BUILDER = 2;

    /** A large builder nearby takes in about as many while it saves one. */
    private static final int FEWEST_PARTS = 24;

    /** One connection seldom fills a link. */
    private static final int FEWEST_LEAVING = 8;

    private static final long LEAST_POLL_MILLIS = 10;
    private static final long POLL_MILLIS = 100;

    private final Transport transport;
    private final Table table;
    private final String id;
    private final String path;
    private final @Nullable Crew crew;
    private final int builders;

    /** Parts that all share the link end together, and the store has nothing to do until then. */
    private final Semaphore leaving;

    private volatile long expectedBytes;

    Upload(Transport transport, Table table, String id, String path, @Nullable Crew crew, int builders) {
        this.builders = builders;
        this.leaving = new Semaphore(Math.max(FEWEST_LEAVING, LEAVING_A_BUILDER * builders), /* fair= */ true);
        this.crew = crew;
        this.transport = transport;
        this.table = table;
        this.id = id;
        this.path = path;
    }

    public String id() {
        return id;
    }

    /** So many parts of some tens of megabytes keep the cluster's builders busy. A part spends most of its time waiting to be saved. */
    public int partsAtOnce() {
        return PARTS_A_BUILDER * Math.max(1, builders);
    }

    /** The same for uncompressed CSV. Only a few such parts leave at a time, so more of them don't crowd a small builder. */
    public int plainPartsAtOnce() {
        return Math.max(FEWEST_PARTS, partsAtOnce());
    }

    /** Says about how large all parts will be, uncompressed. A large new table is then live sooner. */
    public void expectBytes(long bytes) {
        expectedBytes = bytes;
    }

    /**
     * Returns once the part is durable. Numbers count from 1, and each part is a whole file: CSV has its header. Files of
     * uncompressed CSV leave a few at a time, in the order of the calls.
     */
    public JsonTree putPart(int number, Csv part) {
        return putPart(number, part, WriteOptions.DEFAULT);
    }

    /** @param options under an idempotency key, a repeat is refused unless it has the same bytes, even after the upload's end */
    public JsonTree putPart(int number, Csv part, WriteOptions options) {
        return send(number, part.mayEndUnnoticed() ? guarded(part) : part, options);
    }

    /** Sends many parts, and can resume an earlier run. */
    public Uploader uploader() {
        return new Uploader(this);
    }

    private Csv guarded(Csv stream) {
        UploadStatus status = status();
        boolean isCounted = !status.trustsItsParts() && status.state().equals("open");
        if (isCounted || status.merges()) {
            return table.inWholeLines(stream, status.hasBackslashEscapes());
        }
        if (status.trustsItsParts() && status.base() > 0) {
            table.refuseStreamIfExists();
        }
        return stream;
    }

    private JsonTree send(int number, Csv part, WriteOptions options) {
        long length = part.length();
        // A stream may wait for another, and a compressed file for the one thread that unpacks it.
        AtomicBoolean hasTurn = new AtomicBoolean(length >= 0 && part.cuttable() != null && awaitTurn());
        Runnable endTurn = () -> {
            if (hasTurn.getAndSet(false)) {
                leaving.release();
            }
        };
        Csv watched = part.reportingTo(part.progress().andThen(position -> {
            if (position == length) {
                endTurn.run();
            }
        }));
        try {
            Call call = options.applyTo(Call.write("PUT", path + "/parts/" + number))
                    .sharedBy(crew, length);
            if (expectedBytes > 0) {
                call.header("Almanac-Upload-Bytes", Long.toString(expectedBytes));
            }
            return transport.upload(call, watched, "part");
        } finally {
            endTurn.run();
        }
    }

    /** The call that follows reports an interruption. */
    private boolean awaitTurn() {
        try {
            leaving.acquire();
            return true;
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** Commits parts 1 to {@code parts}, and returns when the upload has ended or is in review. */
    public UploadResult commit(int parts) {
        return new UploadResult(transport.json(commitCall(parts).lengthy(), "version"));
    }

    /** Returns as soon as the commit is accepted. The upload then ends without the client; see {@link #await}. */
    public void startCommit(int parts) {
        startCommit(parts, WriteOptions.DEFAULT);
    }

    public void startCommit(int parts, WriteOptions options) {
        transport.json(options.applyTo(commitCall(parts)).option("wait", false), "upload");
    }

    /**
     * Commits without sending the parts, if the table's last file had these very parts, uncompressed, and was read with the
     * same options. Otherwise nothing is written, and the upload stays open for them.
     */
    public Optional<UploadResult> commitIfSame(Iterator<Csv> parts) {
        return KnownFile.commit(transport, table.path(), parts, Call.write("POST", path + "/commit"));
    }

    private Call commitCall(int parts) {
        return Call.write("POST", path + "/commit").json(Map.of("parts", parts));
    }

    public UploadStatus status() {
        return new UploadStatus(transport.json(Call.get(path), "state"));
    }

    /**
     * Waits for the upload to end or to come into review, and shows {@code progress} each status on the way.
     *
     * @throws RefusedException if it was refused or aborted
     * @throws UnavailableException if its state can't be learned. It may have committed, or may yet
     */
    public UploadResult await(Consumer<UploadStatus> progress) throws InterruptedException {
        for (long startNanos = System.nanoTime(); ; ) {
            UploadStatus status = poll();
            progress.accept(status);
            if (status.result().isPresent()) {
                return status.result().get();
            }
            if (status.state().equals("refused") || status.state().equals("aborted")) {
                throw new RefusedException(status.error()
                        .orElseGet(() ->
                                Problem.of(0, "upload_closed", "Upload " + id + " was aborted. Open a new one.")));
            }
            // So the wait adds a tenth at most to a short commit.
            Thread.sleep(Math.max(
                    LEAST_POLL_MILLIS,
                    Math.min(POLL_MILLIS, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) / 10)));
        }
    }

    /** The refusal of a question, as after its token was revoked, is not the upload's. */
    private UploadStatus poll() {
        try {
            return status();
        } catch (RefusedException refused) {
            throw new UnavailableException(refused.problem());
        }
    }

    /** For an upload in review: the rows that the table would have if it were approved now, in the order of the keys. */
    public List<Optional<Map<String, String>>> lookup(List<String> keys) {
        Call call = Call.query(path + "/lookup", Map.of("keys", Query.sendable(keys)));
        return Json.list(transport.json(call.lengthy(), "rows").required("rows"), Json::row);
    }

    /** The same for all rows. Its version is the one that they are set against. The caller closes it. */
    public Export export() {
        return export(Selection.ALL);
    }

    public Export export(Selection selection) {
        return table.export(path, selection, "csv", version -> ".review-" + id);
    }

    public Export exportParquet(Selection selection) {
        return table.export(path, selection, "parquet", version -> ".review-" + id);
    }

    /** Commits an upload that is in review. A refusal other than {@code forbidden} ends it. */
    public UploadResult approve() {
        return approve(WriteOptions.DEFAULT);
    }

    public UploadResult approve(WriteOptions options) {
        return new UploadResult(transport.json(
                options.applyTo(Call.write("POST", path + "/approve")).lengthy(), "version"));
    }

    /** It is also how an upload in review is rejected. */
    public JsonTree abort() {
        return transport.json(Call.write("DELETE", path), "state");
    }

    /** The edits that the upload rebased, kept, overwrote or settled. */
    public Page<UploadEdit> edits(Paging paging) {
        return Page.read(transport, () -> Call.get(path + "/edits").lengthy(), paging, "edits", UploadEdit::new);
    }

    /** Takes the upload back: what it overwrote returns, and edits made during and after it stay. */
    public Commit undo() {
        return undo(WriteOptions.DEFAULT);
    }

    public Commit undo(WriteOptions options) {
        return table.commit(options.applyTo(Call.write("POST", path + "/undo").lengthy()));
    }
}
