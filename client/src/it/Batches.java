import almanac.client.Almanac;
import almanac.client.LookupOptions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.TopologyTestDriver;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Produced;
import org.apache.kafka.streams.processor.api.Record;

/** Runs the Kafka Streams example in that library's test driver, against a cluster that has examples/hosts.csv. */
public final class Batches {
    /** A tenant, a host, and what it should come out with. */
    private static final List<List<String>> EVENTS = List.of(
            List.of("acme", "web-1", "storefront"),
            List.of("globex", "web-1", "table_not_found"),
            List.of("acme", "laptop-9", "none"),
            List.of("No Tenant", "db-1", "invalid_request"),
            List.of("acme", "db-1", "payments"));

    public static void main(String[] arguments) {
        play(arguments, "exactly_once_v2", 1000);
        play(arguments, "at_least_once", 1203);
        for (String key : Arrays.asList(null, "null", "", "a\nb")) {
            for (String value : Arrays.asList(null, "null", "", "c\nd")) {
                Record<String, String> event = new Record<>(key, value, 7);
                require(BatchedEnrichment.fromText(BatchedEnrichment.toText(event)).equals(event), "a stored event stays the same");
            }
        }
    }

    /** @param leaveAtOnce of the 1,203 events. One that waits outside a transaction may be lost in a crash */
    private static void play(String[] arguments, String guarantee, int leaveAtOnce) {
        Serde<String> text = Serdes.String();
        Properties settings = new Properties();
        settings.putAll(Map.of("application.id", "example", "state.dir", arguments[1] + "/state", "processing.guarantee", guarantee));
        try (Almanac almanac = Almanac.connect(arguments[0], System.getenv("ALMANAC_TOKEN"))) {
            StreamsBuilder builder = new StreamsBuilder();
            builder.stream("events", Consumed.with(text, text))
                    .process(new BatchedEnrichment(
                            almanac.openLookups(LookupOptions.DEFAULT.withDeadline(Duration.ofSeconds(20))),
                            "hosts",
                            event -> event.split(" ")[1],
                            (event, row, error) -> event + " " + error.orElse(row.map(found -> found.get("team")).orElse("none"))))
                    .to("enriched", Produced.with(text, text));
            try (TopologyTestDriver driver = new TopologyTestDriver(builder.build(), settings, Instant.EPOCH)) {
                var input = driver.createInputTopic("events", text.serializer(), text.serializer());
                var output = driver.createOutputTopic("enriched", text.deserializer(), text.deserializer());
                List<String> expected = new ArrayList<>();
                for (int number = 0; number < 1203; number++) {
                    List<String> event = EVENTS.get(number % EVENTS.size());
                    input.pipeInput(event.get(0), number + " " + event.get(1));
                    expected.add(number + " " + event.get(1) + " " + event.get(2));
                }
                require(output.getQueueSize() == leaveAtOnce, "events wait only in a transaction, and only for a full batch");
                input.pipeInput("acme", (String) null);
                expected.add(null);
                driver.advanceWallClockTime(Duration.ofMillis(50));
                require(output.readValuesToList().equals(expected), "all leave in order, each with its own row");
            }
        }
    }

    private static void require(boolean holds, String promise) {
        if (!holds) {
            throw new AssertionError(promise);
        }
    }
}
