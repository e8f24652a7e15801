import almanac.client.Almanac;
import almanac.kafka.KafkaEnrichment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Produced;

/** Arguments: the broker, and Almanac's URL to run the topology. Without that, it sends events and prints those that come out. */
public final class InKafka {
    public static void main(String[] arguments) throws Exception {
        var text = Serdes.String();
        Properties settings = new Properties();
        settings.putAll(Map.of("bootstrap.servers", arguments[0], "auto.offset.reset", "earliest"));
        if (arguments.length == 1) {
            var producer = new KafkaProducer<>(settings, text.serializer(), text.serializer());
            new Thread(() -> {
                for (long number = 0; ; number++) {
                    producer.send(new ProducerRecord<>("events", Events.next(number)));
                }
            }).start();
            var consumer = new KafkaConsumer<>(settings, text.deserializer(), text.deserializer());
            consumer.assign(List.of(new TopicPartition("enriched", 0)));
            while (true) {
                consumer.poll(Duration.ofSeconds(1)).forEach(event -> Events.print(event.value()));
            }
        }
        settings.putAll(Map.of("application.id", "enrichment", "state.dir", "state-" + ProcessHandle.current().pid(),
                // Otherwise Kafka itself pauses for a session's timeout at each restart.
                "consumer.heartbeat.interval.ms", "500", "consumer.internal.leave.group.on.close", "true"));
        Almanac almanac = Events.connect(arguments[1]);
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream("events", Consumed.with(text, text))
                .processValues(KafkaEnrichment.ofValues(Events.open(almanac, "kafka-folder").enricher(Events.PLAN), Events::join))
                .to("enriched", Produced.with(text, text));
        KafkaStreams streams = new KafkaStreams(builder.build(), settings);
        streams.setStateListener((now, before) -> System.out.println(now));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            streams.close();
            almanac.close();
        }));
        streams.start();
    }
}
