package almanac.engine.simulation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that a twin's client was told. The second twin's fails at the first reply that isn't the first one's. */
final class Transcript {
    private static final int SHOWN_WRITES = 25;

    private final List<@Nullable Object> replies = new ArrayList<>();
    private final List<String> writes = new ArrayList<>();
    private final @Nullable Transcript first;
    private final List<Difference> differences;

    private Transcript(@Nullable Transcript first, List<Difference> differences) {
        this.first = first;
        this.differences = differences;
    }

    static Transcript first() {
        return new Transcript(null, List.of());
    }

    Transcript again(List<Difference> with) {
        return new Transcript(this, with);
    }

    /** A null stands for what the API lets a reply leave out, and equals anything. */
    void read(String request, @Nullable Object reply) {
        Object expected = first == null ? null : first.replies.get(replies.size());
        replies.add(reply);
        if (expected != null && reply != null && !expected.equals(reply)) {
            throw failure("The twins differ in: %s%nThe plain one has %s%nThe other has %s"
                    .formatted(request, without(expected, reply), without(reply, expected)));
        }
    }

    AssertionError failure(String what) {
        List<String> last = writes.subList(Math.max(0, writes.size() - SHOWN_WRITES), writes.size());
        return new AssertionError(
                "%s%nThis twin has %s. Its last writes:%n%s".formatted(what, differences, String.join("\n", last)));
    }

    void wrote(String request, Object reply) {
        read(request, reply);
        writes.add(request + " -> " + reply);
    }

    /** Of two listings, only the items that differ are shown. */
    private static Object without(Object reply, Object other) {
        return reply instanceof List<?> items && other instanceof Collection<?> others
                ? items.size() + " items, with "
                        + items.stream().filter(item -> !others.contains(item)).toList()
                : reply;
    }
}
