package almanac.engine.upload;

import almanac.engine.AlmanacException;
import almanac.engine.Node;
import almanac.engine.port.Body;
import almanac.engine.port.RowSorter;
import almanac.format.KeyHash;
import almanac.format.Schema;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One file on its way into the sorter. Nothing is read until it is asked for. */
final class Intake implements AutoCloseable {
    private final Node node;
    private final Supplier<CompletableFuture<RowSorter.Source>> opener;
    private @Nullable CompletableFuture<RowSorter.Source> source;
    private @Nullable CompletableFuture<RowSorter.Spill> spill;
    private @Nullable CompletableFuture<String> digest;

    Intake(Node node, RowSorter sorter, Body body, RowSorter.Dialect dialect, int part) {
        this.node = node;
        this.opener = () -> sorter.open(body, dialect, part);
    }

    List<String> header() {
        return node.await(source()).header();
    }

    /** The spill is closed with this intake. */
    CompletableFuture<RowSorter.Spill> spill(Schema schema, KeyHash hash) {
        spill = node.await(source()).spill(schema, hash);
        digest = spill.thenApply(RowSorter.Spill::digest);
        return spill;
    }

    /** Reads to the end. A file that can't be read as CSV has the empty digest, which no committed file has. */
    String digest() {
        try {
            return node.await(digesting());
        } catch (AlmanacException e) {
            if (!e.code().isRefusal()) {
                throw e;
            }
            return "";
        }
    }

    /** Empty if the file is slow or unreadable. Throws if it was cut short, since no refusal may then bind its key. */
    Optional<String> digestWithin(long millis) {
        return node.scheduler().awaitDone(digesting(), millis)
                ? Optional.of(digest()).filter(found -> !found.isEmpty())
                : Optional.empty();
    }

    @Override
    public void close() {
        if (source != null) {
            source.thenAccept(RowSorter.Source::close);
        }
        if (spill != null) {
            spill.thenAccept(RowSorter.Spill::close);
            spill = null;
        }
    }

    private CompletableFuture<String> digesting() {
        if (digest == null) {
            digest = source().thenCompose(RowSorter.Source::skip);
        }
        return digest;
    }

    private CompletableFuture<RowSorter.Source> source() {
        if (source == null) {
            source = opener.get();
        }
        return source;
    }
}
