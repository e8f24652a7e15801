import almanac.flink.FlinkEnrichment;
import java.util.Map;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;

/** A Flink cluster whose job enriches in two tasks, and prints each event. It never restarts. Argument: Almanac's URL. */
public final class InFlink {
    public static void main(String[] arguments) throws Exception {
        String url = arguments[0];
        var job = StreamExecutionEnvironment.createLocalEnvironment(2, Configuration.fromMap(Map.of(
                "restart-strategy.type", "none", "execution.checkpointing.interval", "1 s", "rest.bind-address", "127.0.0.1")));
        FlinkEnrichment.of(() -> Events.connect(url), almanac -> Events.open(almanac, "flink-folder"))
                .enrich(job.fromSequence(0, 1L << 40).setParallelism(1).map(Events::next).setParallelism(1).rebalance(),
                        Events.PLAN, Events::join, Types.STRING)
                .map(event -> {
                    Events.print(event);
                    return 0;
                })
                .sinkTo(new DiscardingSink<>());
        job.execute();
    }
}
