package almanac.engine.upload;

import almanac.engine.admit.Budget;
import almanac.engine.admit.OpenAttempt;
import almanac.engine.admit.Precedence;
import almanac.engine.build.Arrivals;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.core.Request;
import almanac.engine.core.TableName;
import almanac.engine.history.ObjectWriter;
import almanac.engine.node.Node;
import almanac.engine.port.Body;
import almanac.engine.port.DigestKind;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.RowParser;
import almanac.engine.protocol.EditRights;
import almanac.engine.protocol.KeyedWrites;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.Received;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadOptions;
import almanac.engine.protocol.UploadResult;
import almanac.engine.protocol.Writes;
import almanac.format.cells.Schema;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The client's side of an upload in parts: opening it, saving parts, and asking for the commit. */
public final class PartUploads {

    private record Open(String kind, UploadOptions options) {}

    private record Put(long upload, int part) {}

    private record Finish(long upload, int parts) {}

    private record Repeat(long upload, String digest) {}

    private record Abort(long aborted) {}

    /** The digest of a part that was read through, and its key's outcome, which may be a twin's. */
    private record Attempt(String digest, Outcome outcome) {}

    private final Node node;
    private final KeyedWrites keyed;
    private final UploadLog log;
    private final RowParser parser;

    private final Resumer resumer;
    private final Reviews reviews;

    public PartUploads(Node node, Writes writes, UploadLog log, RowParser parser, BooleanSupplier isDiskSound) {
        this.node = node;
        this.keyed = new KeyedWrites(node, writes::send);
        this.log = log;
        this.parser = parser;

        this.resumer = new Resumer(node, log, parser, isDiskSound);
        this.reviews = new Reviews(node, log, keyed, parser, resumer);
    }

    public Reviews reviews() {
        return reviews;
    }

    public void start() {

        resumer.start();
        reviews.start();
        new LastFiles(node).start();
    }

    public Outcome.Opened open(TableName table, Caller caller, UploadOptions options) {
        Upload draft = log.draft(table, Upload.Kind.IN_PARTS, Request.of(caller, new Open("open", options)), options);
        if (log.openings().open(draft, null) instanceof Outcome.Opened opened) {
            return opened;
        }
        throw Request.keyReused();
    }

    public CutFiles cutFiles() {
        return new CutFiles(node, log, keyed);
    }

    /** Returns the part's number of rows once it is saved. */
    public long putPart(TableName table, Caller caller, long id, int number, Body body, Encoding encoding) {
        return putPart(table, caller, id, number, body, encoding, 0);
    }

    /** @param uploadBytes about how much text all the parts have, or 0 if the client hasn't said */
    public long putPart(
            TableName table, Caller caller, long id, int number, Body body, Encoding encoding, long uploadBytes) {
        if (number < 1 || number > Limits.UPLOAD_PARTS) {
            throw ErrorCode.INVALID_REQUEST.because("Parts are numbered from 1 to " + Limits.UPLOAD_PARTS + ".");
        }
        Request request = Request.of(caller, new Put(id, number), encoding);
        CountedBody counted = new CountedBody(node.scheduler(), body);
        return log.inSlot(table, () -> {
            Outcome outcome = earlierOrAdmit(table, request, id);
            try {
                if (outcome == null) {
                    Attempt attempt =
                            savePart(table, request, caller.isKeyOwn(), id, number, counted, encoding, uploadBytes);
                    outcome = attempt.outcome();
                    if (outcome instanceof Outcome.PartSaved saved
                            && attempt.digest().equals(saved.unzipped())) {
                        return saved.rows();
                    }
                }
            } catch (AlmanacException e) {
                if (caller.isKeyOwn() && counted.mayYetExplain(e.problem())) {
                    counted.skipRest();
                }
                outcome = e.code().isRefusal() && caller.isKeyOwn()
                        ? refuse(table, request, e.problem(), counted.soFar())
                        : null;
                if (outcome == null) {
                    throw e.code() == ErrorCode.STORAGE_FULL ? withKeptRoom(e, id) : e;
                }
                if (outcome instanceof Outcome.PartSaved && counted.soFar().length() > 0) {
                    // Too much has been read to tell whether the twin had these bytes. The next try can.
                    throw Upload.overtaken();
                }
            }
            if (outcome instanceof Outcome.PartRefused(Problem problem, Outcome.BytesRead read)
                    && counted.repeats(read)) {
                throw new AlmanacException(problem);
            }
            if (outcome instanceof Outcome.PartSaved saved
                    && counted.soFar().length() == 0
                    && repeats(saved, counted, encoding)) {
                return saved.rows();
            }
            throw Request.keyReused();
        });
    }

    /** The upload stays open, since room may be made and the part sent again. */
    private AlmanacException withKeptRoom(AlmanacException refusal, long id) {
        long bytes = Part.all(node.catalog(), id).values().stream()
                .mapToLong(part -> part.get().recordBytes())
                .sum();
        Problem problem = refusal.problem();
        return bytes == 0 || !Upload.isRecorded(node.catalog(), id)
                ? refusal
                : new AlmanacException(new Problem(
                        problem.code(),
                        problem.message() + (problem.message().endsWith(".") ? "" : ".") + " Upload " + Ids.text(id)
                                + " stays open, and the store keeps its " + bytes
                                + " bytes of rows until it is aborted. Abort it, unless you will send the rest.",
                        problem.details()));
    }

    /** The request's earlier outcome, or null if it has none and its token may take part in the upload. */
    private @Nullable Outcome earlierOrAdmit(TableName table, Request request, long id) {
        Outcome outcome = keyed.earlier(table, request);
        if (outcome == null) {
            EditRights.admit(node, request.credential(), table, id);
        }
        return outcome;
    }

    /** Whether a body that nobody has read has the bytes of a saved part. */
    private boolean repeats(Outcome.PartSaved saved, CountedBody body, Encoding encoding) {
        String stored = saved.unzipped() != null ? saved.unzipped() : saved.digest();
        if (stored == null) {
            body.skipRest();
            return saved.sum()
                    == (body.soFar().length() << Integer.SIZE | body.soFar().crc());
        }
        Encoding.Compression undone = saved.unzipped() != null ? encoding.compression() : Encoding.Compression.NONE;
        try {
            return node.await(parser.digest(body, undone, DigestKind.of(stored)))
                    .equals(stored);
        } catch (AlmanacException e) {
            if (!e.code().isRefusal()) {
                throw e;
            }
            body.requireUndamaged();
            return false;
        }
    }

    /**
     * Returns null if the refusal is this request's own. A twin under the same key may have ended while its body came. What
     * the part is blamed for rests on the table's key and columns, or on part 1, so that is kept as the key's outcome.
     * A body that is broken in itself is saved under no columns, so it leaves the key free.
     */
    private @Nullable Outcome refuse(TableName table, Request request, Problem problem, Outcome.BytesRead read) {
        Outcome earlier = keyed.earlier(table, request);
        if (earlier != null || !Upload.mayRestOnFile(problem) || read.rest() == Outcome.BytesRead.Rest.BROKEN) {
            return earlier;
        }
        Outcome outcome = keyed.once(table, request, _ -> new Outcome.PartRefused(problem, read));
        return outcome instanceof Outcome.PartRefused first
                        && first.read().equals(read)
                        && first.problem().code() == problem.code()
                ? null
                : outcome;
    }

    private Attempt savePart(
            TableName table,
            Request request,
            boolean isKeyOwn,
            long id,
            int number,
            CountedBody body,
            Encoding encoding,
            long uploadBytes) {
        Versioned<Upload> record = openRecord(table, id);
        Upload upload = record.get();
        Table current = checkedTable(record);
        log.checkRoom(upload);
        ObjectWriter objects = ObjectWriter.atRandom(node, id).of(table);
        Arrivals arrivals = log.arrivals(record);
        arrivals.noteSaved(node, id);
        arrivals.staging.expect(uploadBytes);
        try (Precedence.Place _ = body.take(log.placeOf(upload, arrivals.textBytes()));
                Intake intake =
                        new Intake(node, parser, body, upload.dialect(encoding), number, log.quotaBytes(table))) {
            boolean guessesKey = guessesKey(upload, current, number);
            Schema schema = likelySchema(upload, current, intake.header(upload), number);

            Receiver receiver = log.receiver(record, objects);
            Received received;
            try {
                received = receiver.receive(
                        intake, schema, arrivals.bytesBeside(number), () -> checkedTable(openRecord(table, id)));
            } catch (AlmanacException e) {
                if (isKeyOwn
                        && e.code().isRefusal()
                        && keyed.earlier(table, request) instanceof Outcome.PartSaved twins) {
                    return new Attempt(intake.digest().orElseThrow(() -> e), twins);
                }
                boolean isOfRow = e.code() == ErrorCode.INVALID_CSV || e.code() == ErrorCode.INVALID_FILE;
                throw guessesKey && isOfRow ? e.with("needs_part", 1) : e;
            }
            Part part = receiver.recordOf(schema, received);
            String digest = received.totals().digest();
            Outcome mine = new Outcome.PartSaved(Ids.next(node.scheduler()), received.rows(), 0, null, digest);
            String name = Part.name(id, number);
            Function<Transaction, Outcome> plan = transaction -> {
                transaction
                        .require(openRecord(table, id).unchanged())
                        .replace(node.catalog().read(Part.FAMILY, name), part);
                return mine;
            };
            Outcome outcome = isKeyOwn
                    ? keyed.once(table, request, plan)
                    : keyed.withoutKey(
                            request, plan, () -> part.isSameAs(node.catalog().get(Part.FAMILY, name)));
            if (outcome.equals(mine)) {
                arrivals.note(number, part);
            }
            return new Attempt(digest, outcome);
        }
    }

    /** Freezes the parts. From then on the upload ends without the client, whatever crashes. */
    public void commit(TableName table, Caller caller, long id, int parts) {
        accept(table, caller, id, parts);
    }

    /** As {@link #commit}, and waits for the upload's end. */
    public UploadResult commitAndWait(TableName table, Caller caller, long id, int parts) {
        Outcome.Ended end = accept(table, caller, id, parts);
        return end != null ? end.orThrow() : awaitResult(table, id);
    }

    /**
     * Commits an upload that has no parts as the table's last file, if that has this digest. Otherwise the upload stays open
     * for its parts, so it has one base and one outcome whichever way it ends.
     */
    public UploadResult commitSame(TableName table, Caller caller, long id, String digest, Encoding encoding) {
        Request request = Request.of(caller, new Repeat(id, digest), encoding);
        Outcome outcome = earlierOrAdmit(table, request, id);
        if (outcome == null) {
            Outcome.Ended end = log.record(table, id).value() == null
                    ? log.end(table, id)
                    : log.inSlot(table, () -> repeat(openRecord(table, id), caller, digest, encoding));
            outcome = remember(table, request, end);
        }
        Outcome.Ended end = ((Outcome.Ended) outcome).lastWord();
        if (end.result() != null && !digest.equals(end.digest())) {
            throw ErrorCode.UPLOAD_CLOSED.because("The upload has ended with its parts, or with another digest.");
        }
        return end.orThrow();
    }

    private Outcome.Ended repeat(Versioned<Upload> record, Caller caller, String digest, Encoding encoding) {
        Upload upload = record.get().at(Upload.Progress.repeating(node.id(), caller.credential()));
        if (!Part.all(node.catalog(), upload.id()).isEmpty()) {
            throw ErrorCode.FILE_UNKNOWN.because("The upload has parts already. Send the rest, and commit them.");
        }
        // Before the attempt, whose refusal would end the upload.
        Table table = checkedTable(record);
        Contents.Digest file = new LastFiles(node).prove(upload, table, digest, encoding);
        log.checkRoom(upload);
        Outcome outcome =
                log.run(new Versioned<>(Upload.FAMILY, record.name(), record.generation(), upload), workflow -> {
                    try {
                        workflow.setDigest(digest);
                        return workflow.commit(file);
                    } catch (AlmanacException e) {
                        if (!e.code().isRefusal()) {
                            throw e;
                        }
                        return workflow.fail(e.problem());
                    } catch (MissingObjectException _) {
                        throw Upload.overtaken();
                    }
                });
        if (outcome instanceof Outcome.Ended end) {
            return end;
        }
        throw Upload.overtaken();
    }

    /** Aborts an upload unless it has ended, and returns its end. */
    public Outcome.Ended abort(TableName table, Caller caller, long id) {
        Request request = Request.of(caller, new Abort(id));
        Outcome outcome = earlierOrAdmit(table, request, id);
        if (outcome == null) {
            outcome = remember(table, request, log.abort(table, id));
        }
        return (Outcome.Ended) outcome;
    }

    /** Gives the request's key an end that the upload has already. */
    private Outcome remember(TableName table, Request request, Outcome.Ended end) {
        try {
            return keyed.once(table, request, _ -> end.withoutReport());
        } catch (AlmanacException e) {
            throw Budget.isOverload(e) ? OpenAttempt.before(e) : e;
        }
    }

    /** Returns the upload's end, if it has one already. */
    private Outcome.@Nullable Ended accept(TableName table, Caller caller, long id, int parts) {
        if (parts < 1 || parts > Limits.UPLOAD_PARTS) {
            throw ErrorCode.INVALID_REQUEST.because("An upload has 1 to " + Limits.UPLOAD_PARTS + " parts.");
        }
        Request request = Request.of(caller, new Finish(id, parts));
        node.catalog().sync();
        keyed.checkUnlessRetried(table, request, () -> EditRights.admit(node, request.credential(), table, id));
        Outcome outcome = keyed.once(table, request, transaction -> freeze(table, caller, id, parts, transaction));
        if (outcome instanceof Outcome.Ended ended) {
            return ended.lastWord();
        }
        UploadStatus status = log.status(table, id);
        if (status.state() == Upload.State.OPEN) {
            // Release 0.1.0 bound the key of a commit that it went on to refuse.
            throw Request.keyReused();
        }
        resumer.resumeWhatIsDue();
        Outcome.Ended end = status.end();
        return end == null ? null : end.lastWord();
    }

    /** The end is kept with the key, since the upload may be forgotten first. */
    private Outcome freeze(TableName table, Caller caller, long id, int parts, Transaction transaction) {
        Versioned<Upload> record = log.record(table, id);
        Upload upload = record.value();
        if (upload == null) {
            return log.end(table, id).withoutReport();
        }
        if (upload.resumable() && upload.progress().state() == Upload.State.OPEN) {
            checkParts(id, parts);
            transaction.replace(record, upload.at(Upload.Progress.frozen(node.id(), parts, caller.credential())));
        } else if (upload.progress().parts() != parts) {
            throw ErrorCode.UPLOAD_CLOSED.because("The upload is being committed with other parts.");
        }
        return new Outcome.Opened(id, upload.base(), true);
    }

    /** Waits until an upload whose commit was accepted has ended, or is in review. */
    public UploadResult awaitResult(TableName table, long id) {
        return log.awaitEnd(table, id).orThrow();
    }

    /** Unless it is named, a new table's key is part 1's first column, and a part that comes before has only its own. */
    private boolean guessesKey(Upload upload, Table current, int number) {
        return number > 1
                && !current.exists()
                && upload.options().keyChoice().columns() == null
                && node.catalog().get(Part.FAMILY, Part.name(upload.id(), 1)) == null;
    }

    /** The final order of a new table's columns is that of part 1. A part that guessed otherwise is written again. */
    private Schema likelySchema(Upload upload, Table current, List<String> header, int number) {
        Part first = number == 1 ? null : node.catalog().get(Part.FAMILY, Part.name(upload.id(), 1));
        Schema known =
                first == null || first.parsed() == null ? null : first.parsed().schema(node.scheduler(), node.files());
        return upload.columns()
                .schemaFor(current, known != null && known.hasColumns(header) ? known.columns() : header);
    }

    /** Ends the upload as soon as it is known to be refused. */
    private Table checkedTable(Versioned<Upload> record) {
        Upload upload = record.get();
        Table current = node.table(upload.table());
        try {
            upload.checks().check(current);
            return current;
        } catch (AlmanacException e) {
            log.run(record, workflow -> workflow.fail(e.problem()));
            throw e;
        }
    }

    private Versioned<Upload> openRecord(TableName table, long id) {
        Versioned<Upload> record = log.record(table, id);
        Upload upload = record.value();
        if (upload == null) {
            Problem problem = log.end(table, id).problem();
            if (problem != null && problem.code().isRefusal()) {
                throw new AlmanacException(problem);
            }
        }
        if (upload == null || !upload.resumable() || upload.progress().state() != Upload.State.OPEN) {
            throw ErrorCode.UPLOAD_CLOSED.because("The upload takes no more parts. Start a new one.");
        }
        return log.withOrigin(record);
    }

    private void checkParts(long id, int parts) {
        NavigableMap<Integer, Versioned<Part>> saved = Part.all(node.catalog(), id);
        for (int number = 1; number <= parts; number++) {
            if (!saved.containsKey(number)) {
                throw ErrorCode.MISSING_PART
                        .because("Part " + number + " hasn't been saved. Send it, then commit again.")
                        .with("part", number);
            }
        }
        if (saved.size() > parts) {
            throw ErrorCode.INVALID_REQUEST.because("Part " + saved.lastKey() + " was sent, but the commit names only "
                    + parts + ". Commit them all, or start a new upload.");
        }
    }
}
