import almanac.client.Almanac;
import almanac.client.LookupOptions;
import almanac.flink.FlinkEnrichment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.state.CheckpointListener;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.checkpoint.ListCheckpointed;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.ProcessFunction;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.util.Collector;

/** Runs the stage twice in one job, on Flink's own cluster, and fails the job once after a checkpoint. Argument: Almanac's URL. */
@SuppressWarnings("deprecation")
public final class OnFlink {
    private static final int EVENTS = Integer.getInteger("events", 200_000);
    private static final AtomicInteger CLIENTS = new AtomicInteger();
    private static volatile boolean hasFailed;
    private static volatile long checked;
    private static volatile String broken;

    public static void main(String[] arguments) throws Exception {
        StreamExecutionEnvironment job = StreamExecutionEnvironment.createLocalEnvironment(1, Configuration.fromMap(Map.of(
                "restart-strategy.type", "fixed-delay",
                "restart-strategy.fixed-delay.attempts", "1",
                "restart-strategy.fixed-delay.delay", "0 s",
                "execution.checkpointing.interval", "100 ms",
                "pipeline.auto-watermark-interval", "7 ms",
                "pipeline.object-reuse", "true",
                "rest.bind-address", "127.0.0.1")));
        String url = arguments[0];
        FlinkEnrichment almanac = FlinkEnrichment.of(
                () -> {
                    CLIENTS.incrementAndGet();
                    return Almanac.connect(url, System.getenv("ALMANAC_TOKEN"));
                },
                client -> client.openLookups(LookupOptions.LOCAL.withDeadline(Duration.ofSeconds(60))));
        DataStream<String> events = job.fromSequence(0, EVENTS - 1)
                .assignTimestampsAndWatermarks(WatermarkStrategy.<Long>forMonotonousTimestamps().withTimestampAssigner((number, none) -> number))
                .map(OnFlink::slowUntilFailure);
        for (int stage = 0; stage < 2; stage++) {
            events = almanac.enrich(events, Hosts.PLAN, Hosts::withTeam, Types.STRING);
        }
        events.process(new Check()).sinkTo(new DiscardingSink<>());
        long millis = job.execute().getNetRuntime();
        Hosts.require(broken == null, broken);
        Hosts.require(hasFailed && checked == EVENTS, "all events arrive through a failure, not only " + checked);
        Hosts.require(CLIENTS.get() == 1, "operators share a client, also after a restart, and don't make " + CLIENTS);
        System.err.printf("%.0f events a second%n", EVENTS * 1e3 / millis);
    }

    /** So that the events outlast the wait for a checkpoint. */
    private static String slowUntilFailure(long number) {
        if (!hasFailed) {
            LockSupport.parkNanos(1_000_000);
        }
        return Hosts.event(number);
    }

    /** Its count goes back with the job, so an event that waited past a checkpoint would be missed. */
    private static final class Check extends ProcessFunction<String, String> implements ListCheckpointed<Long>, CheckpointListener {
        private long next;
        private long saved;

        @Override
        public void processElement(String event, Context context, Collector<String> out) {
            if (broken == null && (!event.equals(Hosts.enriched(next)) || context.timestamp() != next || context.timerService().currentWatermark() >= next)) {
                broken = "event " + next + " comes next, with its row and time and before its watermark: " + event;
            }
            checked = ++next;
        }

        @Override
        public List<Long> snapshotState(long checkpoint, long time) {
            saved = next;
            return List.of(next);
        }

        @Override
        public void restoreState(List<Long> state) {
            next = state.get(0);
        }

        @Override
        public void notifyCheckpointComplete(long checkpoint) {
            if (!hasFailed && saved > 100) {
                hasFailed = true;
                throw new IllegalStateException("The planned failure");
            }
        }
    }
}
