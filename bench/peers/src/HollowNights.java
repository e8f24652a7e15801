import com.netflix.hollow.api.consumer.HollowConsumer;
import com.netflix.hollow.api.consumer.fs.HollowFilesystemBlobRetriever;
import com.netflix.hollow.api.producer.HollowProducer;
import com.netflix.hollow.api.producer.fs.HollowFilesystemPublisher;
import com.netflix.hollow.core.index.HollowPrimaryKeyIndex;
import com.netflix.hollow.core.read.engine.object.HollowObjectTypeReadState;
import com.netflix.hollow.core.schema.HollowObjectSchema;
import com.netflix.hollow.core.schema.HollowObjectSchema.FieldType;
import com.netflix.hollow.core.write.HollowObjectWriteRecord;
import com.netflix.hollow.core.write.HollowWriteStateEngine;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.logging.LogManager;

/**
 * Netflix's Hollow, from each night's CSV file to a consumer that answers by key. Arguments: the first file, an empty folder,
 * and the nights' files.
 *
 * <p>It gets every advantage that it offers: cells as bit-packed numbers, records written by all cores with no object mapper,
 * no integrity check, no snapshot after the first, and an index that follows deltas. The consumer shares the producer's
 * process and is told of a version at once. Nothing is synced.
 */
final class HollowNights {
    private static final String TYPE = "Price";

    private record Row(long sku, int cents, int team) {
        /** Of a line such as {@code 123456789012,123.45,team67}. */
        static Row at(byte[] lines, int start) {
            int price = start + Csv.VALUE_OFFSET;
            return new Row(
                    number(lines, start, Csv.KEY_BYTES),
                    (int) (100 * number(lines, price, 3) + number(lines, price + 4, 2)),
                    (int) number(lines, price + 11, 2));
        }

        private static long number(byte[] text, int from, int digits) {
            long number = 0;
            for (int at = from; at < from + digits; at++) {
                number = 10 * number + text[at] - '0';
            }
            return number;
        }
    }

    public static void main(String[] arguments) throws Exception {
        System.setProperty(HollowPrimaryKeyIndex.class.getName() + ".allowDeltaUpdate", "true");
        LogManager.getLogManager().reset();
        Path blobs = Files.createDirectories(Path.of(arguments[1], "blobs"));
        HollowObjectSchema schema = new HollowObjectSchema(TYPE, 3, "sku");
        schema.addField("sku", FieldType.LONG);
        schema.addField("cents", FieldType.INT);
        schema.addField("team", FieldType.INT);
        HollowProducer producer = HollowProducer.withPublisher(new HollowFilesystemPublisher(blobs))
                .withBlobStagingDir(Files.createDirectories(Path.of(arguments[1], "staging")).toFile())
                .withNumStatesBetweenSnapshots(1_000_000)
                .noIntegrityCheck()
                .build();
        producer.initializeDataModel(schema);
        HollowConsumer consumer =
                HollowConsumer.withBlobRetriever(new HollowFilesystemBlobRetriever(blobs)).build();

        long startNanos = System.nanoTime();
        long version = publish(producer, schema, Csv.map(arguments[0]));
        consumer.triggerRefreshTo(version);
        HollowPrimaryKeyIndex index = new HollowPrimaryKeyIndex(consumer.getStateEngine(), TYPE, "sku");
        index.listenForDeltaUpdates();
        System.out.printf(
                "night 0: live in %.2f s, from a snapshot of %,d bytes%n",
                Peer.secondsSince(startNanos), Files.size(blobs.resolve("snapshot-" + version)));

        double[] seconds = new double[arguments.length - 2];
        long allBytes = 0;
        for (int night = 1; night <= seconds.length; night++) {
            long previous = version;
            startNanos = System.nanoTime();
            Csv csv = Csv.map(arguments[night + 1]);
            version = publish(producer, schema, csv);
            double published = Peer.secondsSince(startNanos);
            consumer.triggerRefreshTo(version);
            check(index, Row.at(csv.bytes(0, 0, Csv.LINE_BYTES), 0));
            seconds[night - 1] = Peer.secondsSince(startNanos);
            long bytes = version == previous ? 0 : Files.size(blobs.resolve("delta-" + previous + "-" + version));
            allBytes += bytes;
            System.out.printf(
                    "night %d: published at %.2f s, live at %.2f s, from a delta of %,d bytes%n",
                    night, published, seconds[night - 1], bytes);
            checkAll(index, csv);
        }
        Arrays.sort(seconds);
        Peer.print("night_copy_fetched_bytes", (double) allBytes / seconds.length);
        Peer.print("replace_live_seconds", (seconds[(seconds.length - 1) / 2] + seconds[seconds.length / 2]) / 2);
    }

    private static long publish(HollowProducer producer, HollowObjectSchema schema, Csv csv) {
        return producer.runCycle(state -> {
            HollowWriteStateEngine engine = state.getStateEngine();
            Peer.parallel(Peer.CORES, csv.chunks(), chunk -> {
                byte[] lines = csv.chunk(chunk);
                HollowObjectWriteRecord record = new HollowObjectWriteRecord(schema);
                for (int start = 0; start < lines.length; start += Csv.LINE_BYTES) {
                    Row row = Row.at(lines, start);
                    record.reset();
                    record.setLong("sku", row.sku());
                    record.setInt("cents", row.cents());
                    record.setInt("team", row.team());
                    engine.add(TYPE, record);
                }
            });
        });
    }

    private static void checkAll(HollowPrimaryKeyIndex index, Csv csv) throws Exception {
        Peer.check(index.getTypeState().getPopulatedOrdinals().cardinality() == csv.rows(), "the rows are too many or too few");
        Peer.parallel(Peer.CORES, csv.chunks(), chunk -> {
            byte[] lines = csv.chunk(chunk);
            for (int start = 0; start < lines.length; start += Csv.LINE_BYTES) {
                check(index, Row.at(lines, start));
            }
        });
    }

    private static void check(HollowPrimaryKeyIndex index, Row row) {
        HollowObjectTypeReadState rows = index.getTypeState();
        int ordinal = index.getMatchingOrdinal(row.sku());
        Peer.check(
                ordinal >= 0 && rows.readInt(ordinal, 1) == row.cents() && rows.readInt(ordinal, 2) == row.team(),
                "a row is missing or wrong");
    }
}
