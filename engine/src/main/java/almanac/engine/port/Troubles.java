package almanac.engine.port;

import almanac.engine.core.AlmanacException;
import almanac.format.bytes.CorruptFileException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one place to which a node's work in the background reports its failures, since no client sees them. What keeps
 * failing is logged, and shown in the status and the metrics. A bug is logged at once. Any thread.
 *
 * <p>{@code work} is a constant, such as "fold packs". A subject says for what it failed, such as a table. Subjects come
 * and go, so their troubles end by themselves once they are no longer reported.
 */
public final class Troubles {
    /** Longer than an election, or the restart of a peer. */
    public static final long LASTING_MILLIS = 10_000;

    private static final long LAPSE_MILLIS = 120_000;
    private static final long LOG_PAUSE_MILLIS = 300_000;
    private static final int MAX_SUBJECTS = 1000;
    private static final int MAX_KINDS = 50;
    private static final int MAX_ERROR_CHARS = 300;
    private static final Logger LOG = LoggerFactory.getLogger(Troubles.class);

    /** Work that has failed so many times over so many seconds, with no success between. */
    public record Trouble(String work, String subject, long failures, long seconds, String error) {}

    private static final class Streak {
        final long firstMillis;
        long lastMillis;
        long failures;
        String error = "";

        Streak(long firstMillis) {
            this.firstMillis = firstMillis;
        }

        boolean lasts() {
            return lastMillis - firstMillis >= LASTING_MILLIS;
        }
    }

    private final LongSupplier clockMillis;
    private final Map<String, Map<String, Streak>> streaks = new LinkedHashMap<>();

    /** By the work and the kind of error, and not the subject: one cause may fail ten thousand tables. */
    private final Map<String, Map<String, Long>> warnedAtMillis = new HashMap<>();

    private final Map<String, Long> bugLoggedAtMillis = new HashMap<>();
    private long failures;

    public Troubles(LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
    }

    public boolean attempt(String work, Runnable step) {
        return attempt(work, "", step);
    }

    /** Runs a step that will be tried again, and returns whether it succeeded. Nothing that it throws gets past. */
    public boolean attempt(String work, Object subject, Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | Error e) {
            failed(work, subject, e);
            return false;
        }
        ended(work, subject);
        return true;
    }

    public synchronized void failed(String work, Object subject, Throwable failure) {
        Throwable cause = AlmanacException.unwrap(failure);
        long now = clockMillis.getAsLong();
        failures++;
        Streak streak = streakOf(work, subject.toString(), now);
        streak.lastMillis = now;
        streak.failures++;
        streak.error = describe(cause);
        String what = subject.toString().isEmpty() ? "'" + work + "'" : "'" + work + "' for " + subject;
        if (!isExpected(cause) && isDue(bugLoggedAtMillis, work + " " + cause.getClass(), now)) {
            LOG.error(cause instanceof CorruptFileException ? "{} met a damaged file" : "{} failed", what, cause);
        } else if (streak.lasts()
                && isDue(warnedAtMillis.computeIfAbsent(work, _ -> new HashMap<>()), kindOf(streak.error), now)) {
            LOG.warn("{} keeps failing: {}", what, streak.error);
        } else {
            LOG.debug("{} was put off: {}", what, streak.error);
        }
    }

    /** The work has succeeded, or is no longer needed. */
    public synchronized void ended(String work, Object subject) {
        Map<String, Streak> subjects = streaks.get(work);
        if (subjects != null && subjects.remove(subject.toString()) != null && subjects.isEmpty()) {
            streaks.remove(work);
            if (warnedAtMillis.remove(work) != null) {
                LOG.info("'{}' no longer fails", work);
            }
        }
    }

    /** What keeps failing. */
    public synchronized List<Trouble> lasting() {
        long now = clockMillis.getAsLong();
        streaks.values()
                .forEach(subjects ->
                        subjects.entrySet().removeIf(entry -> hasLapsed(entry.getKey(), entry.getValue(), now)));
        streaks.values().removeIf(Map::isEmpty);
        return streaks.entrySet().stream()
                .flatMap(work -> work.getValue().entrySet().stream()
                        .filter(subject -> subject.getValue().lasts())
                        .map(subject -> trouble(work.getKey(), subject.getKey(), subject.getValue())))
                .toList();
    }

    /** All failures since the node started, lasting or not. */
    public synchronized long failures() {
        return failures;
    }

    private Streak streakOf(String work, String subject, long now) {
        Map<String, Streak> subjects = streaks.computeIfAbsent(work, _ -> new LinkedHashMap<>());
        String key = subjects.size() < MAX_SUBJECTS || subjects.containsKey(subject) ? subject : "others";
        return subjects.compute(key, (_, was) -> was == null || hasLapsed(key, was, now) ? new Streak(now) : was);
    }

    private static boolean hasLapsed(String subject, Streak streak, long now) {
        return !subject.isEmpty() && now - streak.lastMillis > LAPSE_MILLIS;
    }

    private static Trouble trouble(String work, String subject, Streak streak) {
        return new Trouble(
                work, subject, streak.failures, (streak.lastMillis - streak.firstMillis) / 1000, streak.error);
    }

    private static boolean isDue(Map<String, Long> loggedAtMillis, String key, long now) {
        loggedAtMillis.values().removeIf(last -> now - last >= LOG_PAUSE_MILLIS);
        return loggedAtMillis.size() < MAX_KINDS && loggedAtMillis.putIfAbsent(key, now) == null;
    }

    /** Its first words, up to any name or number. */
    private static String kindOf(String error) {
        return error.split("[0-9/]", 2)[0];
    }

    private static boolean isExpected(Throwable cause) {
        return cause instanceof AlmanacException
                || cause instanceof MissingObjectException
                || cause instanceof IOException
                || cause instanceof UncheckedIOException;
    }

    /** One line, since a message may quote a tenant's text. */
    private static String describe(Throwable cause) {
        Throwable shown = cause instanceof UncheckedIOException && cause.getCause() != null ? cause.getCause() : cause;
        boolean speaksForItself = shown instanceof AlmanacException || shown instanceof MissingObjectException;
        String text = String.valueOf(speaksForItself ? shown.getMessage() : shown);
        return text.substring(0, Math.min(text.length(), MAX_ERROR_CHARS)).replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}]", " ");
    }
}
