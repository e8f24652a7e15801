package almanac.engine.upload;

import almanac.engine.Ids;
import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Versioned;
import almanac.engine.port.Body;
import almanac.engine.port.Encoding;
import almanac.engine.port.Encoding.Compression;
import almanac.engine.port.ObjectStore;
import almanac.engine.storage.ObjectNames;
import almanac.format.Address;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The record of one saved part: its bytes as they were sent, in chunk objects numbered from {@code firstSequence}. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Part(
        long firstSequence,
        List<Integer> chunkBytes,
        boolean gzip,
        @Nullable Boolean zstd,
        @Nullable String charset) {
    public static final Family<Part> FAMILY = Family.of("part/", Part.class);

    static Part of(long firstSequence, List<Integer> chunkBytes, Encoding encoding) {
        Boolean zstd = encoding.compression() == Compression.ZSTD ? Boolean.TRUE : null;
        return new Part(
                firstSequence, chunkBytes, encoding.compression() == Compression.GZIP, zstd, encoding.charset());
    }

    Encoding encoding() {
        Compression unlessGzip = zstd != null ? Compression.ZSTD : Compression.NONE;
        return new Encoding(gzip ? Compression.GZIP : unlessGzip, charset);
    }

    static String name(long upload, int number) {
        return Ids.text(upload) + "/" + number;
    }

    public static long uploadOf(Versioned<Part> record) {
        return Ids.parse(record.name().substring(0, record.name().indexOf('/')));
    }

    /** An upload's parts by number. */
    public static NavigableMap<Integer, Versioned<Part>> all(Catalog catalog, long upload) {
        String start = Ids.text(upload) + "/";
        NavigableMap<Integer, Versioned<Part>> parts = new TreeMap<>();
        catalog.list(FAMILY, start)
                .forEach(part -> parts.put(Integer.valueOf(part.name().substring(start.length())), part));
        return parts;
    }

    static String chunkName(long upload, long sequence) {
        return ObjectNames.of(new Address.Stored(Address.Kind.PART, upload, sequence));
    }

    /** The part's bytes again, from the store. */
    Body body(ObjectStore store, long upload) {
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
