package almanac.format.codec;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The learning of some columns of a codec. The threads that need the result share the work, a column at a time. It needs no
 * second thread, and its result is the same with any number.
 */
final class Lesson {
    /** Is learnt once, by the first thread that asks. */
    private static final class Wanted {
        private final Supplier<Column> learning;
        private @Nullable Column column;

        Wanted(Supplier<Column> learning) {
            this.learning = learning;
        }

        synchronized Column get() {
            if (column == null) {
                column = learning.get();
            }
            return column;
        }
    }

    private final List<Wanted> columns = new ArrayList<>();
    private final AtomicInteger claimed = new AtomicInteger();

    Lesson(Codec before) {
        before.columns().forEach(column -> columns.add(new Wanted(() -> column)));
    }

    /** Before any thread attends. */
    void add(int field, Supplier<Column> learning) {
        columns.set(field, new Wanted(learning));
    }

    /** Learns the columns that no other thread has begun, and then takes the others' results. Any thread. */
    Codec attend() {
        for (int field; (field = claimed.getAndIncrement()) < columns.size(); ) {
            var _ = columns.get(field).get();
        }
        return new Codec(columns.stream().map(Wanted::get).toList());
    }
}
