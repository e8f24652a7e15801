package almanac.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sends a large CSV file in parts, in place of one request and under that request's key. It decides nothing: a file that doesn't get
 * through this way goes in one request after all, which has the same base and gets whatever outcome the key has.
 */
final class CutFile {
    /** A smaller file stays in one builder's memory, which is quicker. */
    static final long LEAST_BYTES = 32 << 20;

    private static final int FEWEST_PARTS = 8;
    private static final long LEAST_PART_BYTES = 8 << 20;
    private static final long MOST_PART_BYTES = 32 << 20;

    private final Transport transport;
    private final Table table;
    private final Csv file;
    private final UploadOptions options;
    private final boolean merges;
    private long sentBytes;

    CutFile(Transport transport, Table table, Csv file, UploadOptions options, boolean merges) {
        this.transport = transport;
        this.table = table;
        this.file = file;
        this.options = options;
        this.merges = merges;
    }

    /** Empty if the file must go in one request. */
    Optional<UploadResult> send() {
        Content.Seekable whole = file.length() < LEAST_BYTES ? null : file.cuttable();
        if (whole == null) {
            return Optional.empty();
        }
        String digest;
        try {
            digest = FileDigest.ofParts(whole, Collections.emptyIterator());
        } catch (IOException unreadable) {
            return Optional.empty();
        }
        Call call = opening(whole, digest);
        try {
            Optional<Response> opening = open(call, Cuts.read(whole, 0));
            if (opening.isEmpty() || opening.get().json().has("version")) {
                return opening.map(outcome -> new UploadResult(outcome.json()));
            }
            Upload upload = table.upload(opening.get());
            upload.expectBytes(whole.length());
            try {
                return Optional.of(commit(upload, partsOf(whole, opening.get().json())));
            } catch (RefusedException | IOException leadsNowhere) {
                abort(upload);
                return open(opening(whole, digest), new byte[0]).map(outcome -> new UploadResult(outcome.json()));
            }
        } catch (IOException unreadable) {
            return Optional.empty();
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw leftOpen(call, Problem.interrupted());
        } catch (OutcomeUnknownException unknown) {
            throw leftOpen(call, unknown.problem());
        }
    }

    private static void abort(Upload upload) {
        try {
            upload.abort();
        } catch (AlmanacClientException failure) {
            // It has ended, or the cluster will abort it in time.
        }
    }

    private Call opening(Content whole, String digest) {
        return options.applyTo(Call.write("POST", table.path() + "/cuts"))
                .option("mode", merges ? "merge" : null)
                .option("bytes", whole.length())
                .option("crc32c", Integer.toUnsignedLong(whole.crc32c().orElseThrow()))
                .option("digest", digest);
    }

    /** An open upload, the key's outcome, or neither. With no start, it only asks for that outcome. */
    private Optional<Response> open(Call call, byte[] start) {
        try {
            return Optional.of(
                    transport.send(Csv.of(start).applyUnpackedTo(call).expecting("upload")));
        } catch (RefusedException refused) {
            if (refused.problem().detail("settled").asBoolean(false)) {
                throw refused;
            }
        } catch (OutcomeUnknownException unknown) {
            // A proxy that turns this route down may still pass the file on.
            if (!unknown.code().matches("http_[34].*")) {
                throw unknown;
            }
        }
        return Optional.empty();
    }

    private OutcomeUnknownException leftOpen(Call opening, Problem problem) {
        transport.tenantIds().leftOpen(opening);
        return new OutcomeUnknownException(problem, Objects.requireNonNull(opening.idempotencyKey()));
    }

    private List<Csv> partsOf(Content.Seekable whole, JsonTree plan) throws IOException {
        long partBytes = Math.max(LEAST_PART_BYTES, Math.min(MOST_PART_BYTES, whole.length() / FEWEST_PARTS));
        List<Csv> parts = new ArrayList<>();
        long start = 0;
        for (long from = plan.required("rows_from").asLong(); start < whole.length(); from = start) {
            // Rounding keeps the last part from being a sliver.
            long cut = whole.length() - from < partBytes * 5 / 4 ? -1 : Cuts.after(whole, from + partBytes);
            long to = cut < 0 ? whole.length() : cut;
            Content part = Cuts.part(
                    plan.required(parts.isEmpty() ? "first_top" : "top")
                            .asString()
                            .getBytes(UTF_8),
                    whole,
                    from,
                    to);
            parts.add(counting(part, to - start));
            start = to;
        }
        return parts;
    }

    /** A part's bytes count once, however many tries it takes, and as so many of the file's. */
    private Csv counting(Content part, long fileBytes) {
        AtomicLong counted = new AtomicLong();
        return Csv.ofContent(part).reportingTo(position -> {
            long now = Math.max(0, fileBytes - (part.length() - position));
            report(now - counted.getAndAccumulate(now, Math::max));
        });
    }

    private synchronized void report(long moreBytes) {
        if (moreBytes > 0) {
            sentBytes += moreBytes;
            file.progress().accept(sentBytes);
        }
    }

    private UploadResult commit(Upload upload, List<Csv> parts) throws IOException, InterruptedException {
        Optional<UploadResult> unsent = merges ? Optional.empty() : upload.commitIfSame(parts.iterator());
        if (unsent.isPresent()) {
            return unsent.get();
        }
        upload.uploader()
                .ofOneFile()
                .atOnce(upload.plainPartsAtOnce())
                .send(parts.stream().<Uploader.Part>map(part -> () -> part).toList());
        return upload.commit(parts.size());
    }
}
