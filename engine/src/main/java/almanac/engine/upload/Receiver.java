package almanac.engine.upload;

import almanac.engine.build.Arrivals;
import almanac.engine.build.ComparedChunks;
import almanac.engine.build.HeadStart;
import almanac.engine.build.HeldDifference;
import almanac.engine.build.Likeness;
import almanac.engine.build.Matched;
import almanac.engine.build.Outbox;
import almanac.engine.build.PartRecords;
import almanac.engine.build.Repeats;
import almanac.engine.build.RowFileJoiner;
import almanac.engine.build.RowFileWriter;
import almanac.engine.build.Staging;
import almanac.engine.build.Workshop;
import almanac.engine.catalog.Exports;
import almanac.engine.core.Cbor;
import almanac.engine.core.ColumnRules;
import almanac.engine.core.Limits;
import almanac.engine.core.Settings;
import almanac.engine.history.ObjectWriter;
import almanac.engine.node.Node;
import almanac.engine.port.LineNumbers;
import almanac.engine.port.RowParser;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.Received;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadPlan;
import almanac.engine.tenant.Quotas;
import almanac.format.bytes.Address;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.rows.Packing;
import almanac.format.rows.RowFile;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Takes in one file or part as it arrives. Its rows are packed by the threads that parse them, and each row file is saved
 * and offered to the table's copies as soon as it is full.
 */
final class Receiver {
    private static final long CHECK_MILLIS = 250;

    /** A part's lines go into its record in the pointer service. */
    private static final int MAX_PART_JUMPS = 32;

    private static final int MAX_FILE_JUMPS = 4096;
    /** A difference stays in memory up to so many times the size of a small table. */
    private static final int HELD_DIFFERENCE_FACTOR = 4;

    private final Node node;
    private final Outbox outbox;
    private final Quotas quotas;
    private final PartRecords partRecords;
    private final Upload upload;
    private final ObjectWriter objects;
    private final Arrivals arrivals;
    private final Staging staging;
    private final Likeness likeness;
    private final HeadStart headStart;
    private long checkedMillis;

    Receiver(Node node, Workshop workshop, Upload upload, ObjectWriter objects, Arrivals arrivals) {
        this.node = node;
        this.outbox = workshop.outbox();
        this.quotas = workshop.quotas();
        this.partRecords = workshop.partRecords();
        this.upload = upload;
        this.objects = objects;
        this.arrivals = arrivals;
        this.staging = arrivals.staging;
        this.likeness = arrivals.likeness;
        this.headStart = arrivals.headStart;
        this.checkedMillis = node.nowMillis();
    }

    /**
     * @param earlierBytes the records of the upload's other parts
     * @param check throws once the upload has no chance any more
     */
    Received receive(Intake intake, Schema schema, long earlierBytes, Runnable check) {
        boolean getsRecord = upload.savesParts() && upload.progress().state() == Upload.State.OPEN;
        if (getsRecord) {
            partRecords.requireRoom(upload.table().tenant(), quotas.storageBytes(upload.table()));
        }
        long[] roomBytes = {quotas.roomFor(upload.table()) - earlierBytes};
        Packing packing = arrivals.packing(schema, node.table(upload.table()).hash());
        RowParser.Reading<RowFile.Frames> reading = intake.read(
                upload,
                schema,
                rules(schema),
                () -> new Matched.Handler(likeness.packingFor(schema, packing).packer()));
        long heldBytes = (long) HELD_DIFFERENCE_FACTOR * node.sizes().keyedBytes();
        HeldDifference held =
                upload.savesParts() ? null : arrivals.holdDifference(node, outbox, packing.hash(), heldBytes);
        Repeats repeats = held == null ? new Repeats() : held.repeats();
        LineNumbers lines = LineNumbers.NONE;
        long rows = 0;
        try (RowFileWriter files = writer()) {
            ComparedChunks compared = new ComparedChunks(node.scheduler(), outbox, matched -> {
                repeats.add(node.scheduler(), matched);
                roomBytes[0] -= matched.fresh().recordBytes();
                if (roomBytes[0] < 0) {
                    throw quotas.noRoom(upload.table());
                }
                // The rows of a difference go to the store as a run, and need not go there first as they are.
                files.holdBack(likeness.isComparing() ? heldBytes : node.sizes().keyedBytes());
                if (held != null) {
                    held.sort(matched);
                    held.nameGone(matched);
                }
                files.add(matched.fresh());
            });
            for (var next = next(reading, files, check); next.isPresent(); next = next(reading, files, check)) {
                RowParser.Chunk<RowFile.Frames> chunk = next.get();
                lines = lines.then(rows, chunk.lines(), upload.savesParts() ? MAX_PART_JUMPS : MAX_FILE_JUMPS);
                rows += chunk.rows();
                Limits.checkUpload(rows, /* bytes= */ 0);
                compared.add(
                        likeness.consider(chunk.value(), schema, packing),
                        chunk.value().packedBytes());
                headStart.carryOn(likeness.isComparing(), arrivals.rows() + rows);
            }
            compared.finish();
            repeats.finish(node.scheduler());
            List<FileRef> saved = files.finish();
            arrivals.hold(outbox, saved);
            FileRef repeated = repeats.isEmpty()
                    ? null
                    : held != null
                            ? held.token(likeness.comparedSet())
                            : node.compute(() -> repeats.toFile(likeness.comparedSet()));
            if (repeated != null && upload.savesParts() && repeated.length() > Part.INLINE_BYTES) {
                repeated = objects.save(Address.Kind.PART, repeated);
            }
            RowParser.Totals totals = node.await(reading.end());
            Received received = new Received(
                    saved,
                    rows,
                    lines,
                    upload.level() < Exports.LEVEL ? totals.withRows(null) : totals,
                    repeated,
                    LastFiles.fingerprint(intake.dialect()));
            if (getsRecord) {
                partRecords.expect(upload.table().tenant(), received);
            }
            return received;
        }
    }

    /** The record of a part that it has received. */
    Part recordOf(Schema schema, Received received) {
        FileRef columns = FileRef.seal(schema.toFile());
        FileRef stored = columns.length() <= Part.INLINE_BYTES ? columns : objects.save(Address.Kind.PART, columns);
        return Part.of(new Part.Parsed(stored, Cbor.fingerprint(schema), received));
    }

    /** A file that comes in one request is kept in memory for as long as it may yet turn out small. */
    RowFileWriter writer() {
        Settings.Sizes sizes = node.sizes();
        long seed = node.table(upload.table()).snapshot().seed();
        return new RowFileWriter(
                node.scheduler(),
                outbox,
                objects,
                sizes.rowFileBytes(),
                upload.savesParts() ? 0 : sizes.keyedBytes(),
                file -> {
                    boolean mayBeJoined = upload.savesParts() && RowFileJoiner.isSmall(file, sizes);
                    if (upload.plan().replacesFile() && !likeness.isComparing() && !mayBeJoined) {
                        staging.offer(file, seed);
                    }
                });
    }

    /** Of an export that is saved as edits, only the changed cells are new. They are checked as they become edits. */
    private ColumnRules rules(Schema schema) {
        return upload.plan() instanceof UploadPlan.AsEdits
                ? ColumnRules.NONE
                : upload.columns().rulesFor(node.table(upload.table()), schema);
    }

    private <T> Optional<RowParser.Chunk<T>> next(RowParser.Reading<T> reading, RowFileWriter files, Runnable check) {
        CompletableFuture<Optional<RowParser.Chunk<T>>> next = reading.next();
        boolean arrived;
        do {
            arrived = node.scheduler().awaitDone(next, CHECK_MILLIS);
            if (node.nowMillis() - checkedMillis >= CHECK_MILLIS) {
                check.run();
                checkedMillis = node.nowMillis();
            }
            files.saveWhatIsDue();
        } while (!arrived);
        return node.await(next);
    }
}
