package almanac.engine.protocol;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.Cbor;
import almanac.engine.core.Encoding;
import almanac.engine.core.Encoding.Compression;
import almanac.engine.port.Body;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.StoredFiles;
import almanac.format.bytes.Address;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The record of one saved part. One that 0.1.0 saved has not been {@code parsed}: it is the bytes as they were sent, in
 * chunk objects numbered from {@code firstSequence}.
 */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public record Part(
        @Nullable Parsed parsed,
        long firstSequence,
        @Nullable List<Integer> chunkBytes,
        boolean gzip) {
    public static final Family<Part> FAMILY = Family.of("part/", Part.class).decodedForEachRead();
    /** The same records, each as its stored length. It is only read. */
    public static final Family<Integer> SIZES =
            new Family<>(FAMILY.prefix(), Integer.class, Cbor::encode, bytes -> bytes.length, false);

    /** A file up to this size stays in the record. */
    public static final int INLINE_BYTES = 512;

    /**
     * @param schemaFile the columns in which its rows are. A long header is an object of its own
     * @param schemaPrint their fingerprint
     */
    public record Parsed(FileRef schemaFile, long schemaPrint, Received received) {
        public Schema schema(Scheduler scheduler, StoredFiles files) {
            return Schema.ofFile(scheduler.await(files.read(schemaFile, ObjectStore.Lane.BULK)));
        }
    }

    public static Part of(Parsed parsed) {
        return new Part(parsed, 0, null, false);
    }

    /** By content, which {@code equals} doesn't compare for inline files. */
    public boolean isSameAs(@Nullable Part other) {
        return other != null
                && Arrays.equals(FAMILY.encoder().apply(this), FAMILY.encoder().apply(other));
    }

    public long recordBytes() {
        return parsed == null ? 0 : parsed.received().recordBytes();
    }

    public Encoding encoding() {
        return new Encoding(gzip ? Compression.GZIP : Compression.NONE, null);
    }

    public static String name(long upload, int number) {
        return Ids.text(upload) + "/" + number;
    }

    public static long uploadOf(Versioned<?> record) {
        return Ids.parse(record.name().substring(0, record.name().indexOf('/')));
    }

    /** An upload's parts by number. */
    public static NavigableMap<Integer, Versioned<Part>> all(Catalog catalog, long upload) {
        return all(catalog, FAMILY, upload);
    }

    /** The same, for those who need only their numbers or generations. */
    public static NavigableMap<Integer, Versioned<Integer>> sizes(Catalog catalog, long upload) {
        return all(catalog, SIZES, upload);
    }

    private static <T> NavigableMap<Integer, Versioned<T>> all(Catalog catalog, Family<T> family, long upload) {
        String start = Ids.text(upload) + "/";
        NavigableMap<Integer, Versioned<T>> parts = new TreeMap<>();
        catalog.list(family, start)
                .forEach(part -> parts.put(Integer.valueOf(part.name().substring(start.length())), part));
        return parts;
    }

    static String chunkName(long upload, long sequence) {
        return ObjectNames.of(new Address.Stored(Address.Kind.PART, upload, sequence));
    }

    /** The bytes of a part that has not been parsed, from the store. */
    public Body body(ObjectStore store, long upload) {
        List<Integer> chunkBytes = requireNonNull(this.chunkBytes);
        AtomicInteger next = new AtomicInteger();
        return () -> {
            int chunk = next.getAndIncrement();
            return chunk >= chunkBytes.size()
                    ? CompletableFuture.completedFuture(new byte[0])
                    : store.get(
                            chunkName(upload, firstSequence + chunk), 0, chunkBytes.get(chunk), ObjectStore.Lane.BULK);
        };
    }
}
