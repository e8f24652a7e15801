package almanac.engine.protocol;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.Cbor;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.rebase.Relisting;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Run;
import almanac.format.snapshot.Commit;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How a write ended. Outcomes are saved with the change itself, in the same snapshot. */
// Outcomes are stored, so their tags never change.
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Outcome {
    @JsonTypeName("Committed")
    record Committed(long version) implements Outcome {}

    /**
     * A purge's end. An earlier build stored it as {@link Committed}.
     *
     * @param through the version from which the table was written anew. Rows that were deleted after it are not erased
     * @param oldestVersion the one at which the history now begins
     */
    @JsonTypeName("Erased")
    record Erased(long through, long oldestVersion) implements Outcome {}

    @JsonTypeName("Refused")
    record Refused(Problem problem) implements Outcome {}

    /** An upload was opened. If it came in one request, this binds only its base and its moment, and its end takes this one's place. */
    @JsonTypeName("Opened")
    record Opened(
            long upload,
            long base,
            boolean resumable,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            OpenedAt at) implements Outcome {
        /** Only what binds a key needs its moment. */
        public Opened(long upload, long base, boolean resumable) {
            this(upload, base, resumable, null);
        }
    }

    /**
     * @param attempt tells it from a twin under the same key
     * @param sum from 0.1.0, the length and CRC of its bytes as they were sent
     * @param digest from 0.2.0, their SHA-256
     * @param unzipped from later releases, its digest as a file
     */
    @JsonTypeName("PartSaved")
    record PartSaved(
            long attempt,
            long rows,
            long sum,
            @Nullable String digest,
            @Nullable String unzipped) implements Outcome {}

    /** A part was refused for what it holds. */
    @JsonTypeName("PartRefused")
    record PartRefused(Problem problem, BytesRead read) implements Outcome {}

    /** The start of a body as it was sent, or all of it, by its length and CRC-32C. It only chooses between two refusals. */
    record BytesRead(
            long length,
            long crc,
            Rest rest,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String digest) {
        /** Only the client that cuts a file states its digest. */
        public BytesRead(long length, long crc, Rest rest) {
            this(length, crc, rest, null);
        }

        public BytesRead withoutDigest() {
            return new BytesRead(length, crc, rest);
        }

        public enum Rest {
            UNREAD,
            NONE,
            /** The body itself failed there, as zstd data does that stops early. */
            BROKEN
        }
    }

    /**
     * An upload's end, or its coming into review.
     *
     * @param digest of the file, if it came in one request and was read to its end, or if the client that cut it stated one
     * @param report the runs of {@link Fate}s, whose cells are in {@code schema}
     * @param relisting null if those runs are the whole report
     * @param read of a file that came in one request, when its builder refused it
     * @param mergedReport the runs of the fates of merged rows
     */
    @JsonTypeName("Ended")
    record Ended(
            long upload,
            Upload.State state,
            long base,
            @Nullable UploadResult result,
            @Nullable Problem problem,
            @Nullable String digest,
            @Nullable Schema schema,
            List<Run> report,
            @Nullable Relisting relisting,
            @Nullable BytesRead read,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Run> mergedReport)
            implements Outcome {
        /** An earlier release listed no merged rows. */
        public Ended {
            mergedReport = Objects.requireNonNullElse(mergedReport, List.of());
        }

        /** Without a relisting. */
        public Ended(
                long upload,
                Upload.State state,
                long base,
                @Nullable UploadResult result,
                @Nullable Problem problem,
                @Nullable String digest,
                @Nullable Schema schema,
                List<Run> report) {
            this(upload, state, base, result, problem, digest, schema, report, null, null, List.of());
        }

        public static Ended without(Upload upload, Upload.State state, Problem problem, @Nullable String digest) {
            return new Ended(upload.id(), state, upload.base(), null, problem, digest, null, List.of());
        }

        public Ended after(@Nullable BytesRead bytes) {
            return new Ended(
                    upload, state, base, result, problem, digest, schema, report, relisting, bytes, mergedReport);
        }

        Ended ofWhole(BytesRead file) {
            return new Ended(
                    upload,
                    state,
                    base,
                    result,
                    problem,
                    file.digest(),
                    schema,
                    report,
                    relisting,
                    file.withoutDigest(),
                    mergedReport);
        }

        public long reportBytes() {
            return Run.bytes(report) + Run.bytes(mergedReport);
        }

        /** As a reply needs it. */
        public Ended withoutReport() {
            return new Ended(upload, state, base, result, problem, digest, null, List.of(), null, read, List.of());
        }

        public FileRef toFile() {
            return FileRef.seal(new Encoder().bytes(Cbor.encode(this)));
        }

        public static Ended ofFile(byte[] file) {
            return (Ended) Cbor.decode(new Decoder(file).bytes(), 0, Outcome.class);
        }

        /** For a retry. Said again as it was, a full disk or a failure would tell the client to keep retrying. */
        public Ended lastWord() {
            if (problem != null && !problem.code().isRefusal()) {
                throw ErrorCode.UPLOAD_CLOSED.because(
                        "The upload has ended and wrote nothing, so start a new one. The cause was: "
                                + problem.message());
            }
            return this;
        }

        public Ended withoutRows() {
            return new Ended(
                    upload,
                    state,
                    base,
                    result == null ? null : result.withoutSamples(),
                    problem == null ? null : problem.withoutTexts(),
                    digest,
                    null,
                    List.of(),
                    null,
                    read,
                    List.of());
        }

        public Ended moveReport(UnaryOperator<FileRef> move) {
            List<Run> moved = report.stream().map(run -> run.map(move)).toList();
            List<Run> merged = mergedReport.stream().map(run -> run.map(move)).toList();
            return new Ended(upload, state, base, result, problem, digest, schema, moved, relisting, read, merged);
        }

        /** The result, or else the problem thrown. */
        public UploadResult orThrow() {
            if (result == null) {
                throw new AlmanacException(requireNonNull(problem));
            }
            return result;
        }
    }

    /** The last uploads that have ended, newest first. It is stored under a key of its own, and is no write's outcome. */
    @JsonTypeName("Recent")
    record Recent(List<Item> uploads) implements Outcome {
        public static final Recent NONE = new Recent(List.of());

        private static final int MOST = 20;

        /** @param action null if release 0.3.0 listed it */
        public record Item(long upload, long millis, String token, Commit.@Nullable Action action) {}

        public Recent and(Item newest) {
            return new Recent(Stream.concat(Stream.of(newest), uploads.stream())
                    .limit(MOST)
                    .toList());
        }
    }

    /**
     * The last merges that have taken their place in the order under an idempotency key, newest first. Until its file comes, such a
     * merge has no other record. Like {@link Recent}, this is stored under a key of its own.
     */
    @JsonTypeName("BegunMerges")
    record BegunMerges(List<Begun> merges) implements Outcome {
        public static final BegunMerges NONE = new BegunMerges(List.of());
        public static final int LEVEL = 7;

        private static final int MOST = 20;

        /**
         * @param key as in its request
         * @param version the table's at that moment
         */
        public record Begun(byte[] key, long version) {}

        public BegunMerges and(Begun newest) {
            return new BegunMerges(Stream.concat(Stream.of(newest), merges.stream())
                    .limit(MOST)
                    .toList());
        }
    }

    /** The outcomes of the first writes of an {@link Operation.EditEach}, and usually of all. The others are to be sent again. */
    @JsonTypeName("Each")
    record Each(List<Outcome> first) implements Outcome {}

    /** Upkeep was done, or was no longer needed. */
    @JsonTypeName("Done")
    record Done() implements Outcome {}

    /** An upload's builder has left too many edits to rebase while others wait. Nothing was done. */
    @JsonTypeName("Behind")
    record Behind() implements Outcome {}

    /** A record that the write relied on has changed, so it will never be applied. */
    @JsonTypeName("Fenced")
    record Fenced() implements Outcome {}
}
