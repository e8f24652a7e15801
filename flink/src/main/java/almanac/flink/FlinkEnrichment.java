package almanac.flink;

import almanac.client.Almanac;
import almanac.client.Enriched;
import almanac.client.EnrichmentPlan;
import almanac.client.LookupOptions;
import almanac.client.Lookups;
import java.io.Serializable;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;

/**
 * Enriches a job's streams. Make one for the job: all its operators in a task manager then share one client and one set of local tables,
 * which outlast the restart of a task.
 *
 * <pre>{@code
 * FlinkEnrichment almanac = FlinkEnrichment.of(() -> Almanac.connect(URLS, System.getenv("ALMANAC_TOKEN")));
 * DataStream<Event> enriched = almanac.enrich(events, plan, Event::withRows, Types.POJO(Event.class));
 * }</pre>
 *
 * <p>Events are looked up in batches, and keep their order and times. None waits past a watermark or a checkpoint, so there is no state.
 */
public final class FlinkEnrichment implements Serializable {
    private static final long serialVersionUID = 1;

    /** Runs in each task manager, so that a token needn't be part of the job. It runs again if the token is refused, so read that here. */
    @FunctionalInterface
    public interface Connect extends Serializable {
        Almanac connect() throws Exception;
    }

    @FunctionalInterface
    public interface Open extends Serializable {
        Lookups open(Almanac almanac) throws Exception;
    }

    /** Makes the event that goes on. If it throws, the task fails. */
    @FunctionalInterface
    public interface Join<E, R> extends Serializable {
        R of(Enriched<E> event) throws Exception;
    }

    /** A client lasts as long as its job's classes do in the task manager. */
    private record Owner(UUID enrichment, ClassLoader classes) {}

    private static final Map<Owner, SharedClient> SHARED = new ConcurrentHashMap<>();

    private final UUID id = UUID.randomUUID();
    private final Connect connect;
    private final Open open;

    private FlinkEnrichment(Connect connect, Open open) {
        this.connect = connect;
        this.open = open;
    }

    /** With the options {@link LookupOptions#LOCAL}. */
    public static FlinkEnrichment of(Connect connect) {
        return of(connect, client -> client.openLookups(LookupOptions.LOCAL));
    }

    /** @param open chooses the options, such as a folder, and may call {@link Lookups#keepLocal} */
    public static FlinkEnrichment of(Connect connect, Open open) {
        return new FlinkEnrichment(connect, open);
    }

    public <E, R> SingleOutputStreamOperator<R> enrich(
            DataStream<E> events, EnrichmentPlan<E> plan, Join<E, R> join, TypeInformation<R> resultType) {
        return events.transform("Almanac", resultType, new EnrichmentOperator<>(this, plan, join));
    }

    SharedClient clientIn(RuntimeContext task) {
        return SHARED.computeIfAbsent(new Owner(id, task.getUserCodeClassLoader()), owner -> {
            SharedClient client = new SharedClient(connect, open);
            task.registerUserCodeClassLoaderReleaseHookIfAbsent("almanac-" + UUID.randomUUID(), () -> {
                SHARED.remove(owner);
                client.close();
            });
            return client;
        });
    }
}
