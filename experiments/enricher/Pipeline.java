import almanac.client.*;
import almanac.kafka.KafkaEnrichment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;
import org.apache.kafka.streams.*;
import org.apache.kafka.streams.kstream.*;

/** The parts of `outage`, on the tables that `bench enrich --seed SEED --cluster` leaves. Arguments: the part, the broker, and the part's own. */
public final class Pipeline {
    static final Serde<String> TEXT = Serdes.String();
    static final int TENANTS = 3000;
    static final long SEED = Long.parseLong(System.getenv("SEED"));
    static final String PREFIX = "e" + Long.toString(SEED & 0xFFF, 36) + "-";

    public static void main(String[] arguments) throws Exception {
        Properties settings = new Properties();
        settings.put("bootstrap.servers", arguments[1]);
        switch (arguments[0]) {
            case "produce" -> produce(settings, Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
            case "enrich" -> enrich(settings, arguments[2], Path.of(arguments[3]));
            default -> check(settings, Long.parseLong(arguments[2]));
        }
    }

    /** A number, a tenant, a host, a product and an address. */
    static String event(long number) {
        SplittableRandom random = new SplittableRandom(number);
        return number + " " + PREFIX + random.nextInt(TENANTS) + " web-" + random.nextInt(200) + " sku-" + random.nextInt(300) + " 10." + random.nextInt(32) + ".1.2";
    }

    static String expected(String[] words) {
        int tenant = Integer.parseInt(words[1].substring(PREFIX.length())), host = Integer.parseInt(words[2].substring(4));
        return "person" + (SEED + host + tenant) % 20 + "@t" + tenant + ".example " + words[3] + " site-" + words[4].split("\\.")[1] + " null";
    }

    static void produce(Properties settings, int perSecond, int seconds) {
        try (var producer = new KafkaProducer<>(settings, TEXT.serializer(), TEXT.serializer())) {
            producer.partitionsFor("events");
            long start = System.nanoTime();
            for (long number = 0; number < (long) perSecond * seconds; number++) {
                LockSupport.parkNanos(number % 100 == 0 ? start + number * 1_000_000_000 / perSecond - System.nanoTime() : 0);
                producer.send(new ProducerRecord<>("events", event(number)));
            }
        }
    }

    /** With every default, and no call of keepLocal. No tenant has the table "owners". */
    static void enrich(Properties settings, String url, Path folder) {
        settings.putAll(Map.of("application.id", "pipeline", "group.instance.id", "only", "commit.interval.ms", "1000", "state.dir", folder + "-state"));
        Enricher<String[]> enricher = Almanac.connect(url, System.getenv("ALMANAC_TOKEN")).openLookups(LookupOptions.LOCAL.withLocalFolder(folder))
                .enricher(EnrichmentPlan.<String[]>byTenant(words -> words[1]).lookUp("hosts", words -> words[2]).lookUp("skus", words -> words[3])
                        .lookUp("nets", words -> words[4]).lookUp("owners", words -> words[2]).thenLookUp("teams", event -> event.value("hosts", "team")));
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream("events", Consumed.with(TEXT, TEXT)).mapValues(event -> event.split(" "))
                .processValues(KafkaEnrichment.ofValues(enricher, event -> event.event()[0] + "|" + (event.failure().isPresent() ? "failed|"
                        : (event.answer("hosts").stale() ? "stale|" : "fresh|") + event.value("teams", "oncall") + " " + event.value("skus", "sku") + " "
                                + event.value("nets", "site") + " " + event.value("owners", "name"))))
                .to("enriched", Produced.with(TEXT, TEXT));
        new KafkaStreams(builder.build(), settings).start();
    }

    static void check(Properties settings, long events) {
        settings.put("auto.offset.reset", "earliest");
        Map<String, Long> counts = new TreeMap<>();
        long next = 0, worstMillis = 0, printAt = System.currentTimeMillis() + 5000;
        try (var consumer = new KafkaConsumer<>(settings, TEXT.deserializer(), TEXT.deserializer())) {
            consumer.assign(List.of(new TopicPartition("enriched", 0)));
            while (next < events) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    String[] parts = record.value().split("\\|", -1);
                    long number = Long.parseLong(parts[0]);
                    boolean isRight = number <= next && (parts[1].equals("failed") || parts[2].equals(expected(event(number).split(" "))));
                    counts.merge(!isRight ? "WRONG" : number < next ? "again" : parts[1], 1L, Long::sum);
                    next = Math.max(next, number + 1);
                    worstMillis = Math.max(worstMillis, System.currentTimeMillis() - record.timestamp());
                }
                if (System.currentTimeMillis() > printAt || next == events) {
                    System.out.printf("%tT %s, the slowest took %d ms%n", new Date(), counts, worstMillis);
                    counts.clear();
                    worstMillis = 0;
                    printAt += 5000;
                }
            }
        }
    }
}
