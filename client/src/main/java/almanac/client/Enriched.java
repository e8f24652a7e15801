package almanac.client;

import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An event with the answers to its {@linkplain EnrichmentPlan plan's} lookups, each of which is asked for by its name. It holds on to its
 * whole batch, so copy what you need and let it go. Immutable.
 *
 * <p>A missing table has no rows. After any other {@link #failure()}, asking for that lookup's row or version throws the failure, so that
 * no answer is taken for an empty one.
 */
public final class Enriched<E> {
    private final E event;
    private final Answers answers;
    private final int index;

    Enriched(E event, Answers answers, int index) {
        this.event = event;
        this.answers = answers;
        this.index = index;
    }

    public E event() {
        return event;
    }

    /** One cell, by its column's name in any letter case. Null if there is no such table, row or column, since one tenant's tables need not be like another's. */
    public @Nullable String value(String lookup, String column) {
        return answers.value(answers.slotOf(lookup, index), column);
    }

    /** A whole row, with its columns in the table's order. */
    public Optional<Map<String, String>> row(String lookup) {
        return answer(lookup).row(0);
    }

    /** The version of the table that answered. It is 0 if the table is missing, or the key was null. */
    public long version(String lookup) {
        return answers.version(answers.slotOf(lookup, index));
    }

    /** A lookup's whole answer, with its labels or its own failure. Its one key has the index 0. */
    public Rows answer(String lookup) {
        return answers.rows(answers.slotOf(lookup, index));
    }

    /** Why the first lookup that has no answer has none, such as {@code unavailable}. A missing table is an answer. */
    public Optional<AlmanacClientException> failure() {
        return answers.failure(index);
    }
}
