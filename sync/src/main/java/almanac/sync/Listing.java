package almanac.sync;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * What a bucket shows of a source at one look.
 *
 * @param prefix what the keys start with. For a single object it is that one's key
 * @param objects by key
 * @param now by the bucket's clock
 */
record Listing(String prefix, List<S3Object> objects, Instant now) {
    static final String MARKER = "_SUCCESS";

    private static final Pattern PART_NUMBER = Pattern.compile("\\D*(\\d{1,15})(?!\\d)");
    private static final Pattern PART_COUNT = Pattern.compile("(?<!\\d)0\\d+-of-(0\\d{1,8})(?!\\d)");

    /**
     * A listing as a {@link Stamp}'s hint has it.
     *
     * @param files a digest of the files' keys, sizes, tags and times
     * @param marker the same of the marker
     * @param parts as {@link #partCount}, or 0 if that is unknown
     * @param firstNumber as {@link #firstNumber}
     */
    record Summary(String files, String marker, int parts, long firstNumber) {
        static Summary parse(String hint) {
            String[] words = hint.split(" ", -1);
            return switch (words.length) {
                case 2 -> new Summary(words[0], words[1], 0, -1);
                case 4 -> new Summary(words[0], words[1], Integer.parseInt(words[2]), Long.parseLong(words[3]));
                default -> new Summary("", "", 0, -1);
            };
        }

        String text() {
            return files + " " + marker + " " + parts + " " + firstNumber;
        }
    }

    Summary summary() {
        return new Summary(identityOf(files()), identityOf(marker().stream().toList()), partCount(), firstNumber());
    }

    /** Names that start with a dot or an underscore are an export's notes. */
    boolean isPart(String key) {
        return !nameOf(key).matches("(?s)(.*/)?[._].*") && !key.endsWith("/");
    }

    /** An empty one counts, since it shows that its writer is at work. */
    List<S3Object> parts() {
        return objects.stream().filter(object -> isPart(object.key())).toList();
    }

    List<S3Object> files() {
        return parts().stream().filter(object -> object.size() > 0).toList();
    }

    Optional<S3Object> marker() {
        return objects.stream()
                .filter(object -> nameOf(object.key()).equals(MARKER))
                .findFirst();
    }

    boolean hasFolder(String name) {
        return objects.stream().anyMatch(object -> nameOf(object.key()).startsWith(name + "/"));
    }

    boolean hasFilesInFolders() {
        return files().stream().anyMatch(file -> nameOf(file.key()).contains("/"));
    }

    /** Whether a file with one of these paths' names is gone, or the parts are fewer than names such as {@code 0001-of-0004} say. */
    boolean lacksAnyOf(List<String> paths) {
        Set<String> names =
                objects.stream().map(object -> lastName(object.key())).collect(Collectors.toSet());
        List<S3Object> parts = parts();
        return !paths.stream().map(Listing::lastName).allMatch(names::contains)
                || parts.stream()
                        .map(part -> PART_COUNT.matcher(nameOf(part.key())))
                        .anyMatch(count -> count.find() && Long.parseLong(count.group(1)) > parts.size());
    }

    private static String lastName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    /** Whether nothing was written or deleted between the two looks. */
    boolean isSameAs(Listing other) {
        return summary().equals(other.summary()) && identityOf(parts()).equals(identityOf(other.parts()));
    }

    /** Of its latest part. */
    Optional<Duration> age() {
        return parts().stream()
                .map(part -> Duration.between(part.lastModified(), now))
                .min(Comparator.naturalOrder());
    }

    /** A README is none of the export's files, so its deletion is no sign that the export is being deleted. */
    private int partCount() {
        return (int) parts().stream()
                .filter(part -> !nameOf(part.key()).matches("(?i)readme(\\.(txt|md|html))?"))
                .count();
    }

    /** The least number in the parts' names, such as 0 for {@code part-00000.csv}. -1 unless each has one, and no two the same. */
    private long firstNumber() {
        List<S3Object> parts = parts();
        long[] numbers = parts.stream()
                .map(part -> PART_NUMBER.matcher(nameOf(part.key())))
                .filter(Matcher::lookingAt)
                .mapToLong(found -> Long.parseLong(found.group(1)))
                .distinct()
                .sorted()
                .toArray();
        // Random names have digits too, but these are far apart.
        boolean isSeries = numbers.length == parts.size()
                && IntStream.range(0, numbers.length).allMatch(at -> numbers[at] - numbers[0] < 2L * numbers.length);
        return isSeries && numbers.length > 0 ? numbers[0] : -1;
    }

    private String nameOf(String key) {
        return key.substring(prefix.length());
    }

    private static String identityOf(List<S3Object> objects) {
        return Digests.of(objects.stream()
                .map(object -> object.eTag() + " " + object.size() + " " + object.lastModified() + " " + object.key())
                .collect(Collectors.joining("\n")));
    }
}
