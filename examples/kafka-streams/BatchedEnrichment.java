import almanac.client.AlmanacClientException;
import almanac.client.Lookups;
import almanac.client.Query;
import almanac.client.Rows;
import almanac.client.TableName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.ProcessorSupplier;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueIterator;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.StoreBuilder;
import org.apache.kafka.streams.state.Stores;

/**
 * Enriches a stream whose keys are tenants, a batch at a time: {@code events.process(new BatchedEnrichment(...))}. Events keep their
 * order and their times, but not their headers. Those without a value pass as they are.
 *
 * <p>Events wait in a state store, since Kafka Streams may commit their offsets meanwhile. Only a transaction takes them out of it and
 * into the output in one step. So unless {@code processing.guarantee} is {@code exactly_once_v2}, none waits, and each is looked up alone.
 *
 * @param lookups one for the whole process
 * @param table its name in every tenant
 */
public record BatchedEnrichment(Lookups lookups, String table, Function<String, String> keyOf, Join join)
        implements ProcessorSupplier<String, String, String, String> {
    private static final String STORE = "events-awaiting-rows";
    private static final int BATCH_EVENTS = 1000;
    private static final Duration LONGEST_WAIT = Duration.ofMillis(50);

    public interface Join {
        /** @param row empty if there is none, or if {@code error} has the code of a failure */
        String of(String event, Optional<Map<String, String>> row, Optional<String> error);
    }

    @Override
    public Set<StoreBuilder<?>> stores() {
        return Set.of(Stores.keyValueStoreBuilder(Stores.inMemoryKeyValueStore(STORE), Serdes.Long(), Serdes.String())
                .withCachingEnabled());
    }

    @Override
    public Processor<String, String, String, String> get() {
        return new Batches();
    }

    /** The time, the key and the value, a line each. After the time come the lengths of the two, where -1 stands for null. */
    static String toText(Record<String, String> event) {
        return event.timestamp() + " " + lengthOf(event.key()) + " " + lengthOf(event.value()) + "\n" + event.key()
                + "\n" + event.value();
    }

    static Record<String, String> fromText(String text) {
        String[] lines = text.split("\n", 3);
        String[] head = lines[0].split(" ");
        long time = Long.parseLong(head[0]);
        if (head.length == 1) {
            // An earlier release of this example stored no lengths.
            return new Record<>(lines[1], lines[2], time);
        }
        int keyLength = Integer.parseInt(head[1]);
        int valueLength = Integer.parseInt(head[2]);
        int keyStart = lines[0].length() + 1;
        return new Record<>(
                keyLength < 0 ? null : text.substring(keyStart, keyStart + keyLength),
                valueLength < 0 ? null : text.substring(text.length() - valueLength),
                time);
    }

    private static int lengthOf(String text) {
        return text == null ? -1 : text.length();
    }

    private final class Batches implements Processor<String, String, String, String> {
        private final List<Record<String, String>> waiting = new ArrayList<>();

        /** Their keys in the store, which rise. */
        private final List<Long> numbers = new ArrayList<>();

        private ProcessorContext<String, String> context;
        private KeyValueStore<Long, String> store;
        private boolean mayWait;

        @Override
        public void init(ProcessorContext<String, String> given) {
            context = given;
            store = context.getStateStore(STORE);
            mayWait = StreamsConfig.EXACTLY_ONCE_V2.equals(
                    context.appConfigs().get(StreamsConfig.PROCESSING_GUARANTEE_CONFIG));
            List<KeyValue<Long, String>> saved = new ArrayList<>();
            try (KeyValueIterator<Long, String> all = store.all()) {
                all.forEachRemaining(saved::add);
            }
            for (KeyValue<Long, String> entry : saved) {
                waiting.add(fromText(entry.value));
                numbers.add(entry.key);
            }
            context.schedule(LONGEST_WAIT, PunctuationType.WALL_CLOCK_TIME, time -> flush());
        }

        @Override
        public void process(Record<String, String> event) {
            waiting.add(event);
            if (!mayWait || waiting.size() >= BATCH_EVENTS) {
                flush();
                return;
            }
            long number = numbers.isEmpty() ? 0 : numbers.get(numbers.size() - 1) + 1;
            numbers.add(number);
            store.put(number, toText(event));
        }

        private void flush() {
            Map<String, List<String>> keysByTenant = new LinkedHashMap<>();
            int[] places = new int[waiting.size()];
            for (int at = 0; at < places.length; at++) {
                Record<String, String> event = waiting.get(at);
                if (event.value() != null) {
                    List<String> keys = keysByTenant.computeIfAbsent(event.key(), tenant -> new ArrayList<>());
                    places[at] = keys.size();
                    keys.add(keyOf.apply(event.value()));
                }
            }
            Map<String, Rows> answers = lookUp(keysByTenant);
            for (int at = 0; at < places.length; at++) {
                Record<String, String> event = waiting.get(at);
                if (event.value() == null) {
                    context.forward(event);
                    continue;
                }
                Rows rows = answers.get(event.key());
                Optional<String> error =
                        rows == null ? Optional.of("invalid_request") : rows.failure().map(AlmanacClientException::code);
                Optional<Map<String, String>> row = error.isEmpty() ? rows.row(places[at]) : Optional.empty();
                context.forward(event.withValue(join.of(event.value(), row, error)));
            }
            numbers.forEach(number -> store.put(number, null));
            numbers.clear();
            waiting.clear();
        }

        /** Leaves out the names that no tenant can have. */
        private Map<String, Rows> lookUp(Map<String, List<String>> keysByTenant) {
            List<Query> queries = new ArrayList<>();
            keysByTenant.forEach((tenant, keys) -> {
                try {
                    queries.add(new Query(new TableName(tenant == null ? "" : tenant, table), keys));
                } catch (IllegalArgumentException badName) {
                    // Its events pass on with an error.
                }
            });
            List<Rows> found = lookups.getAll(queries);
            Map<String, Rows> answers = new LinkedHashMap<>();
            for (int index = 0; index < queries.size(); index++) {
                answers.put(queries.get(index).table().tenant(), found.get(index));
            }
            return answers;
        }
    }
}
