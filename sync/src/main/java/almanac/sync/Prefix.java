package almanac.sync;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * A prefix in a bucket, as a folder.
 *
 * @param objects by the rest of their keys
 * @param now by the bucket's clock
 */
record Prefix(Bucket bucket, String prefix, SortedMap<String, S3Object> objects, Instant now) implements Folder {
    Listing listingOf(Export export, Selection selection) {
        return new Listing(
                prefix,
                export.parts().stream().map(this::objectOf).toList(),
                export.marker().map(this::objectOf),
                selection,
                now);
    }

    @Override
    public List<Entry> entries() {
        return objects.keySet().stream().flatMap(name -> find(name).stream()).toList();
    }

    /** A key that ends in a slash only stands for a folder. */
    @Override
    public Optional<Entry> find(String name) {
        return Optional.ofNullable(objects.get(name))
                .filter(object -> !object.key().endsWith("/"))
                .map(object -> new Entry(name, object.size(), object.lastModified()));
    }

    @Override
    public byte[] read(Entry file) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bucket.copy(objectOf(file), bytes);
        return bytes.toByteArray();
    }

    @Override
    public List<String> addresses() {
        Stream<String> buckets = Stream.of("s3", "s3a", "s3n", "gs").map(scheme -> scheme + "://" + bucket.name());
        return Stream.concat(buckets, Stream.of(""))
                .map(start -> start + "/" + prefix)
                .toList();
    }

    @Override
    public boolean mayBeCopy() {
        return false;
    }

    @Override
    public int depth() {
        return (int) prefix.chars().filter(letter -> letter == '/').count();
    }

    @Override
    public boolean hasPath(int levelsUp, String start, Predicate<String> isWanted) {
        if (levelsUp == 0) {
            return objects.subMap(start, start + Character.MAX_VALUE).keySet().stream()
                    .anyMatch(isWanted);
        }
        String above = above(levelsUp);
        return bucket.hasKey(above + start, key -> isWanted.test(key.substring(above.length())));
    }

    @Override
    public boolean mayLook(int levelsUp) {
        return bucket.mayList(above(levelsUp));
    }

    private String above(int levelsUp) {
        return prefix.replaceFirst("([^/]*/){" + levelsUp + "}$", "");
    }

    private S3Object objectOf(Entry file) {
        return Objects.requireNonNull(objects.get(file.name()));
    }
}
