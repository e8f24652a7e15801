import almanac.client.Almanac;
import almanac.client.Enricher;
import almanac.client.EnrichmentPlan;
import almanac.client.LookupOptions;
import almanac.client.Lookups;
import almanac.kafka.KafkaEnrichment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Produced;
import org.apache.kafka.streams.processor.api.FixedKeyRecord;

/** Runs the stage twice in one topology, on a real broker. Arguments: the cluster's URL, a new folder, and the first of two free ports. */
public final class OnKafka {
    private static final int EVENTS = Integer.getInteger("events", 20_000);
    private static final Serde<String> TEXT = Serdes.String();
    private static final long FIRST_MILLIS = System.currentTimeMillis() - EVENTS;

    public static void main(String[] arguments) {
        try {
            Path folder = Files.createDirectory(Path.of(arguments[1]));
            Properties settings = new Properties();
            settings.putAll(Map.of(
                    "bootstrap.servers", startBroker(folder, Integer.parseInt(arguments[2])),
                    "application.id", "enrichment",
                    "state.dir", folder + "/state"));
            produce(settings);
            Lookups lookups = Almanac.connect(arguments[0], System.getenv("ALMANAC_TOKEN"))
                    .openLookups(LookupOptions.LOCAL.withDeadline(Duration.ofSeconds(60)));
            new KafkaStreams(topology(lookups).build(), settings).start();
            consume(settings);
        } catch (Throwable failure) {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        }
        Runtime.getRuntime().halt(0);
    }

    private static StreamsBuilder topology(Lookups lookups) {
        Enricher<FixedKeyRecord<String, String>> byKey =
                lookups.enricher(EnrichmentPlan.<FixedKeyRecord<String, String>>byTenant(FixedKeyRecord::key)
                        .lookUp("hosts", event -> Hosts.word(event.value(), 2)));
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream("events", Consumed.with(TEXT, TEXT))
                .processValues(KafkaEnrichment.ofValues(lookups.enricher(Hosts.PLAN), Hosts::withTeam))
                .processValues(KafkaEnrichment.ofRecords(byKey, event -> event.event().value() + " " + Hosts.teamOf(event)))
                .to("enriched", Produced.with(TEXT, TEXT));
        return builder;
    }

    private static String startBroker(Path folder, int port) throws Exception {
        String broker = "127.0.0.1:" + port;
        String controller = "127.0.0.1:" + (port + 1);
        String file = Files.write(folder.resolve("broker.properties"), List.of(
                        "process.roles=broker,controller",
                        "node.id=1",
                        "controller.quorum.voters=1@" + controller,
                        "controller.listener.names=CONTROLLER",
                        "listeners=PLAINTEXT://" + broker + ",CONTROLLER://" + controller,
                        "log.dirs=" + folder + "/log",
                        "log.cleaner.dedupe.buffer.size=2097152",
                        "offsets.topic.replication.factor=1",
                        "offsets.topic.num.partitions=1",
                        "group.initial.rebalance.delay.ms=0"))
                .toString();
        kafka.tools.StorageTool.execute(new String[] {"format", "-t", "AAAAAAAAAAAAAAAAAAAAAw", "-c", file}, System.err);
        new kafka.server.KafkaRaftServer(
                        kafka.server.KafkaConfig.fromProps(org.apache.kafka.common.utils.Utils.loadProps(file)),
                        org.apache.kafka.common.utils.Time.SYSTEM)
                .startup();
        return broker;
    }

    private static void produce(Properties settings) {
        try (var producer = new KafkaProducer<>(settings, TEXT.serializer(), TEXT.serializer())) {
            for (int number = 0; number < EVENTS; number++) {
                String event = Hosts.event(number);
                var sent = new ProducerRecord<>("events", 0, FIRST_MILLIS + number, Hosts.word(event, 1), hasValue(number) ? event : null);
                sent.headers().add("number", Integer.toString(number).getBytes());
                producer.send(sent);
                // The first waits for the topic to be made.
                if (number == 0) {
                    producer.flush();
                }
            }
        }
    }

    /** At least once, so an event may come again, but none may be missing. */
    private static void consume(Properties settings) {
        settings.put("auto.offset.reset", "earliest");
        long endNanos = System.nanoTime() + Duration.ofMinutes(5).toNanos();
        long firstNanos = 0;
        try (var consumer = new KafkaConsumer<>(settings, TEXT.deserializer(), TEXT.deserializer())) {
            consumer.assign(List.of(new TopicPartition("enriched", 0)));
            for (int next = 0; next < EVENTS; ) {
                Hosts.require(System.nanoTime() - endNanos < 0, "all events arrive, not only " + next);
                for (ConsumerRecord<String, String> event : consumer.poll(Duration.ofSeconds(1))) {
                    int number = Integer.parseInt(new String(event.headers().lastHeader("number").value()));
                    Hosts.require(number <= next, "events keep their order: " + event);
                    Hosts.require(Objects.equals(event.value(), hasValue(number) ? Hosts.enriched(number) : null), "each has its own row: " + event);
                    Hosts.require(event.key().equals(Hosts.word(Hosts.event(number), 1)), "keys stay: " + event);
                    Hosts.require(event.timestamp() == FIRST_MILLIS + number, "times stay: " + event);
                    firstNanos = next == 0 ? System.nanoTime() : firstNanos;
                    next = Math.max(next, number + 1);
                }
            }
        }
        System.err.printf("%.0f events a second%n", EVENTS * 1e9 / (System.nanoTime() - firstNanos));
    }

    private static boolean hasValue(int number) {
        return number % 101 != 100;
    }
}
