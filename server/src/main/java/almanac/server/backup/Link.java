package almanac.server.backup;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One file of a <em>chain</em>, which one process of {@code backup --follow} writes. A <em>step</em> holds what changed since
 * the point with the number before. A full backup holds the whole point with its number, so later steps can start from it.
 */
record Link(long wallMillis, String chain, long number, boolean isFull) {
    static final String STEPS = "steps/";
    static final String STEP = ".step";
    static final String FULL = ".backup";
    static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

    /** Within a chain. Of two that hold the same point, the full one is the later. */
    static final Comparator<Link> ORDER = Comparator.comparingLong(Link::number).thenComparing(Link::isFull);

    private static final Pattern NAME =
            Pattern.compile("(" + STEPS + ")?([0-9T.]{19}Z)-([0-9a-f]{8})-([0-9]{1,18})\\..*");

    /** Empty for any other file, such as a backup that was taken by itself. */
    static Optional<Link> named(String name) {
        Matcher parts = NAME.matcher(name);
        try {
            return Optional.of(parts)
                    .filter(Matcher::matches)
                    .map(_ -> new Link(
                            TIME.parse(parts.group(2), Instant::from).toEpochMilli(),
                            parts.group(3),
                            Long.parseLong(parts.group(4)),
                            parts.group(1) == null))
                    .filter(link -> link.name().equals(name));
        } catch (DateTimeParseException _) {
            return Optional.empty();
        }
    }

    String name() {
        String stem = TIME.format(Instant.ofEpochMilli(wallMillis)) + "-" + chain + "-" + number;
        return isFull ? stem + FULL : STEPS + stem + STEP;
    }

    Link asFull() {
        return new Link(wallMillis, chain, number, true);
    }

    /** Those that are {@link #madeOf} files which are all there. */
    static List<Link> recoverable(Collection<Link> all) {
        List<Link> whole = new ArrayList<>();
        Map<String, Long> reached = new HashMap<>();
        for (Link link : all.stream().sorted(ORDER).toList()) {
            if (link.isFull || Objects.equals(reached.get(link.chain), link.number - 1)) {
                reached.put(link.chain, link.number);
                whole.add(link);
            }
        }
        return whole;
    }

    /** The files that make up this point: a full backup, and the steps after it. Empty if one of them is missing. */
    List<Link> madeOf(Collection<Link> all) {
        List<Link> parts = new ArrayList<>();
        for (Link link : all.stream()
                .filter(link -> link.chain.equals(chain) && link.number <= number)
                .sorted(ORDER.reversed())
                .toList()) {
            if (link.number != number - parts.size()) {
                break;
            }
            parts.add(link);
            if (link.isFull) {
                return parts.reversed();
            }
        }
        return List.of();
    }
}
