package almanac.sync;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * The objects of a source at one look, by which two looks are compared.
 *
 * @param prefix what the keys start with. For a single object it is that one's key
 * @param parts as {@link Export#parts}
 * @param marker as {@link Export#marker}
 * @param now by the bucket's clock
 */
record Listing(String prefix, List<S3Object> parts, Optional<S3Object> marker, Selection selection, Instant now) {
    private static final Pattern PART_NUMBER = Pattern.compile("\\D*(\\d{1,15})(?!\\d)");

    /**
     * A listing as a {@link Stamp}'s hint has it.
     *
     * @param files a digest of the files' keys, sizes, tags and times
     * @param marker the same of the marker, and of the {@link Selection}, since counts of parts compare only under one
     * @param parts how many there are, or 0 if that is unknown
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
        String ofMarker = identityOf(marker.stream().toList());
        return new Summary(
                identityOf(files()),
                selection.equals(Selection.ALL) ? ofMarker : Digests.of(ofMarker + selection.excluded()),
                parts.size(),
                firstNumber());
    }

    /** An object appears whole, so one of no bytes was written so. */
    List<S3Object> files() {
        return parts.stream().filter(object -> object.size() > 0).toList();
    }

    /** Whether nothing was written or deleted between the two looks. */
    boolean isSameAs(Listing other) {
        return summary().equals(other.summary()) && identityOf(parts).equals(identityOf(other.parts));
    }

    /** Of its latest part. */
    Optional<Duration> age() {
        return parts.stream()
                .map(part -> Duration.between(part.lastModified(), now))
                .min(Comparator.naturalOrder());
    }

    /** The least number in the parts' names, such as 0 for {@code part-00000.csv}. -1 unless each has one, and no two the same. */
    private long firstNumber() {
        long[] numbers = parts.stream()
                .map(part -> PART_NUMBER.matcher(part.key().substring(prefix.length())))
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

    private static String identityOf(List<S3Object> objects) {
        return Digests.of(objects.stream()
                .map(object -> object.eTag() + " " + object.size() + " " + object.lastModified() + " " + object.key())
                .collect(Collectors.joining("\n")));
    }
}
