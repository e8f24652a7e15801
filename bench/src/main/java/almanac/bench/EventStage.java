package almanac.bench;

import almanac.bench.EventTables.Event;
import java.util.List;
import java.util.function.Consumer;

/** A way to enrich the events of {@code bench enrich}, from tables in the process. Thread-safe. */
interface EventStage {
    /** Reads all four cells of each event as strings, and checks them. {@code onWrong} gets a description of each wrong or failed answer. */
    void enrich(List<Event> events, Consumer<String> onWrong);

    /** The keys so far that were answered stale, or over the network. */
    default long missedKeys() {
        return 0;
    }
}
