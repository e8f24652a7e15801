package almanac.server.node;

import almanac.engine.Engine;
import almanac.engine.task.Tasks;
import almanac.server.copy.CopyFolder;
import almanac.server.http.Operations;
import almanac.server.net.PeerNetwork;
import almanac.server.store.Neighbours;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.vertx.core.http.HttpServerRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A node's health, status and metrics, and its door for other nodes. */
final class NodeOperations implements Operations {
    private static final Duration[] BUCKETS = IntStream.of(1, 2, 5, 10, 15, 25, 50, 100, 250, 1000, 2000, 10_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private record Series(String route, int status) {}

    private final Engine engine;
    private final PeerNetwork network;
    private final NodeStatus status;
    private final @Nullable CopyFolder copies;
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Map<Series, Timer> timers = new ConcurrentHashMap<>();
    private final Map<String, AtomicLong> gauges = new HashMap<>();

    NodeOperations(Engine engine, PeerNetwork network, NodeStatus status, @Nullable CopyFolder copies) {
        this.copies = copies;
        this.engine = engine;
        this.network = network;
        this.status = status;
        new JvmMemoryMetrics().bindTo(registry);
        new JvmGcMetrics().bindTo(registry);
        FunctionCounter.builder("almanac_disk_written_bytes", this, _ -> ProcessFigures.writtenBytes())
                .description(MetricHelp.of("disk_written_bytes_total"))
                .register(registry);
        FunctionCounter.builder(
                        "almanac_cpu_seconds",
                        this,
                        _ -> ProcessHandle.current()
                                        .info()
                                        .totalCpuDuration()
                                        .orElseThrow()
                                        .toMillis()
                                / 1e3)
                .description(MetricHelp.of("cpu_seconds_total"))
                .register(registry);
        Gauge.builder("almanac_resident_bytes", ProcessFigures::residentBytes)
                .description(MetricHelp.of("resident_bytes"))
                .register(registry);
        if (copies != null) {
            FunctionCounter.builder("almanac_fetched_bytes", copies, CopyFolder::fetchedBytes)
                    .description(MetricHelp.of("fetched_bytes_total"))
                    .register(registry);
            Gauge.builder("almanac_mapped_bytes", copies::mappedBytes)
                    .description(MetricHelp.of("mapped_bytes"))
                    .register(registry);
        }
        Tasks.repeat(engine.node().scheduler(), "metrics", 2000, this::sample);
        Tasks.repeat(engine.node().scheduler(), "footprint", 5000, this::sampleFootprint);
    }

    void addMetrics(MultiCollector metrics) {
        registry.getPrometheusRegistry().register(metrics);
    }

    @Override
    public boolean passesHealthCheck() {
        return status.passesHealthCheck();
    }

    @Override
    public @Nullable String refusal() {
        return status.refusal();
    }

    @Override
    public CompletableFuture<Map<String, Object>> status() {
        return engine.run(status::ofCluster);
    }

    @Override
    public String metrics() {
        return registry.scrape();
    }

    @Override
    public void observe(String route, int statusCode, long nanos) {
        timers.computeIfAbsent(new Series(route, statusCode), this::timer).record(nanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public boolean handleInternal(HttpServerRequest request) {
        String path = request.path();
        if (HttpPeers.PATH.equals(path)) {
            HttpPeers.serve(request, network, engine);
            return true;
        }
        if (CallingLink.PATH.equals(path)) {
            HttpPeers.serveLink(request, network, engine);
            return true;
        }
        if (copies != null && path.startsWith(Neighbours.PATH) && network.isFromNode(request)) {
            network.forCopying(request.connection());
            Neighbours.answer(request, copies::offer);
            return true;
        }
        return status.identity().handle(request);
    }

    private Timer timer(Series series) {
        return Timer.builder("almanac.request")
                .description(MetricHelp.of("request_seconds"))
                .tags("route", series.route(), "status", Integer.toString(series.status()))
                .serviceLevelObjectives(BUCKETS)
                .register(registry);
    }

    /** Each number in the node's status is a gauge, named by its role and field. */
    private void sample() {
        NodeStatus.Report report = status.report();
        set("ready", report.ready() ? 1 : 0);
        set("slow", Boolean.TRUE.equals(report.details().get(NodeStatus.SLOW)) ? 1 : 0);
        set("free_bytes", report.freeBytes());
        set("revision", report.revision());
        report.details().forEach((role, part) -> {
            if (part instanceof Map<?, ?> fields) {
                fields.forEach((field, value) -> {
                    if (value instanceof Number number) {
                        set(role + "_" + field, number.longValue());
                    }
                });
            }
        });
    }

    private void sampleFootprint() {
        long startMillis = engine.node().nowMillis();
        Footprint footprint = engine.node().compute(() -> Footprint.of(status.folder()));
        set("folder_bytes", footprint.bytes());
        set("folder_files", footprint.files());
        set("anonymous_bytes", ProcessFigures.anonymousBytes());
        // A store with many files is counted less often.
        engine.node().scheduler().sleep(Math.min(600_000, 100 * (engine.node().nowMillis() - startMillis)));
    }

    private void set(String name, long value) {
        gauges.computeIfAbsent(name, _ -> {
                    AtomicLong holder = new AtomicLong();
                    Gauge.builder("almanac_" + name, holder::get)
                            .description(MetricHelp.of(name))
                            .register(registry);
                    return holder;
                })
                .set(value);
    }
}
