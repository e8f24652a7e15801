package almanac.sync;

import almanac.client.AlmanacClientException;
import almanac.client.RefusedException;
import almanac.client.Table;
import almanac.client.UploadResult;
import almanac.sync.Pass.Result;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;

/**
 * Keeps one table current. All that it must remember is in the table's source tag: a random word, a digest of the source's address,
 * and the stamp of what was sent. The tag is read before the source, and the upload commits only if the table still has it. So
 * whoever commits has read the source after the last commit, however many run or are killed. One thread at a time.
 */
final class Feed {
    /** Each lost race means that another process has brought the table forward. */
    private static final int MAX_RACES = 3;

    /** The table's rules or settings may change, so a refused file is sent again, but not at every pass. */
    private static final Duration REFUSAL_LASTS = Duration.ofHours(1);

    private static final Set<String> PASSING_REFUSALS = Set.of(
            "conflict",
            "upload_closed",
            "unauthorized",
            "forbidden",
            "table_not_found",
            "tenant_not_found",
            "digest_mismatch");

    private record Refusal(String stamp, String message, long atNanos) {}

    private final Source source;
    private final Origin origin;
    private final Table table;
    private final Spool spool;
    private final Labels labels;
    private final String address;
    private @Nullable Refusal refusal;

    Feed(Source source, Origin origin, Table table, Spool spool, Labels labels) {
        this.source = source;
        this.origin = origin;
        this.table = table;
        this.spool = spool;
        this.labels = labels;
        address = Digests.of(source.identity());
    }

    Duration every() {
        return source.every();
    }

    Pass pass() throws InterruptedException {
        for (int races = 1; ; races++) {
            try (Spool.Batch files = spool.new Batch()) {
                return attempt(files);
            } catch (Origin.Unsettled unsettled) {
                return ended(Result.WAITING, unsettled);
            } catch (AlmanacClientException failure) {
                boolean hasLost = failure.code().matches("source_changed|conflict");
                if (!hasLost || races == MAX_RACES) {
                    return ended(Result.FAILED, failure);
                }
            } catch (IOException | SdkException | IllegalArgumentException failure) {
                return ended(Result.FAILED, failure);
            }
        }
    }

    private Pass attempt(Spool.Batch files) throws IOException, InterruptedException {
        String tag = tag();
        String[] words = tag.split(" ", 3);
        String sent = words.length == 3 && words[1].equals(address) ? words[2] : null;
        Refusal refused =
                refusal != null && System.nanoTime() - refusal.atNanos < REFUSAL_LASTS.toNanos() ? refusal : null;
        Origin.Found found = origin.look(refused == null ? sent : refused.stamp, files);
        if (found == null && refused != null && !refused.stamp.equals(sent)) {
            return new Pass(source.table(), Result.FAILED, refused.message);
        }
        refusal = null;
        if (found == null || found.stamp().equals(sent)) {
            return new Pass(source.table(), Result.UNCHANGED, "the source is unchanged");
        }
        String nextTag = UUID.randomUUID() + " " + address + " " + found.stamp();
        try {
            UploadResult result = new Delivery(
                            table,
                            source.merges(),
                            source.options().source(nextTag).ifSource(tag),
                            labels)
                    .send(found);
            return new Pass(
                    source.table(), Result.UPLOADED, "upload " + result.upload() + " made version " + result.version());
        } catch (RefusedException e) {
            if (!e.code().equals("source_changed") && !PASSING_REFUSALS.contains(e.code())) {
                refusal = new Refusal(found.stamp(), messageOf(e), System.nanoTime());
            }
            throw e;
        }
    }

    /** Empty if it has none, or there is no table. */
    private String tag() {
        try {
            return table.info().source().orElse("");
        } catch (RefusedException refused) {
            if (refused.code().equals("table_not_found")) {
                return "";
            }
            throw refused;
        }
    }

    private Pass ended(Result result, Exception cause) {
        return new Pass(source.table(), result, messageOf(cause));
    }

    private static String messageOf(Exception cause) {
        return Objects.requireNonNullElse(
                cause.getMessage(),
                "the source can't be reached (" + cause.getClass().getSimpleName() + ")");
    }
}
