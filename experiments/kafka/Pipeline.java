import almanac.client.Almanac;
import almanac.client.LookupOptions;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Produced;

/** The three parts of {@code run}: produce|enrich|check BROKER EVENTS [URL FOLDER]. */
public final class Pipeline {
    private static final Serde<String> TEXT = Serdes.String();
    private static final int HOSTS = 100_000;
    private static long enriched;

    public static void main(String[] arguments) throws Exception {
        Properties settings = new Properties();
        settings.put("bootstrap.servers", arguments[1]);
        int events = Integer.parseInt(arguments[2]);
        switch (arguments[0]) {
            case "produce" -> produce(settings, events);
            case "enrich" -> enrich(settings, arguments[3], arguments[4]);
            default -> check(settings, events);
        }
    }

    /** A fifth are in no table. */
    private static long hostOf(long event) {
        return event * 7919 % (HOSTS * 5 / 4);
    }

    private static void produce(Properties settings, int events) {
        try (var producer = new KafkaProducer<>(settings, TEXT.serializer(), TEXT.serializer())) {
            for (int event = 0; event < events; event++) {
                producer.send(new ProducerRecord<>("events", "t" + event % 7, event + " host-" + hostOf(event)));
            }
        }
    }

    private static void enrich(Properties settings, String url, String folder) {
        settings.putAll(Map.of(
                "application.id", "enrich", "state.dir", folder, "commit.interval.ms", 300, "group.instance.id", "one"));
        var lookups = Almanac.connect(url, System.getenv("ALMANAC_TOKEN"))
                .openLookups(LookupOptions.DEFAULT.withDeadline(Duration.ofSeconds(20)));
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream("events", Consumed.with(TEXT, TEXT))
                .process(new BatchedEnrichment(lookups, "hosts", event -> event.substring(event.indexOf(' ') + 1), (event, row, error) -> {
                    if (++enriched % 2_000_000 == 0) {
                        Duration used = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
                        System.out.println(enriched + " events after " + used.toMillis() + " ms of CPU");
                    }
                    return event + " " + error.orElse(row.map(found -> found.get("team")).orElse("none"));
                }))
                .to("enriched", Produced.with(TEXT, TEXT));
        new KafkaStreams(builder.build(), settings).start();
    }

    private static void check(Properties settings, int events) {
        settings.putAll(Map.of("group.id", "check", "auto.offset.reset", "earliest"));
        BitSet seen = new BitSet();
        long read = 0, distinct = 0, wrong = 0;
        try (var consumer = new KafkaConsumer<>(settings, TEXT.deserializer(), TEXT.deserializer())) {
            consumer.subscribe(List.of("enriched"));
            while (distinct < events) {
                var records = consumer.poll(Duration.ofMinutes(1));
                if (records.isEmpty()) {
                    break;
                }
                for (var record : records) {
                    int event = Integer.parseInt(record.value().split(" ")[0]);
                    long host = hostOf(event);
                    String team = host < HOSTS ? "t" + event % 7 + "-" + host : "none";
                    wrong += record.value().equals(event + " host-" + host + " " + team) ? 0 : 1;
                    distinct += seen.get(event) ? 0 : 1;
                    seen.set(event);
                    read++;
                }
            }
        }
        System.out.println((events - distinct) + " missing, " + (read - distinct) + " repeated, " + wrong + " wrong");
    }
}
