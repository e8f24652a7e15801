package almanac.flink;

import static java.util.Objects.requireNonNull;

import almanac.client.Enriched;
import almanac.client.EnrichmentPlan;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.BoundedOneInput;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.watermarkstatus.WatermarkStatus;
import org.jspecify.annotations.Nullable;

/** Gathers events into a batch, and sends it on before anything that mustn't overtake them. On its task's thread. */
@SuppressWarnings("NullAway.Init") // Flink calls open first.
final class EnrichmentOperator<E, R> extends AbstractStreamOperator<R>
        implements OneInputStreamOperator<E, R>, BoundedOneInput {
    private static final long serialVersionUID = 1;
    private static final int BATCH_EVENTS = 1000;
    private static final long LONGEST_WAIT_MILLIS = 10;

    private final FlinkEnrichment enrichment;
    private final EnrichmentPlan<E> plan;
    private final FlinkEnrichment.Join<E, R> join;

    private transient SharedClient.Stage<E> enricher;
    private transient List<StreamRecord<E>> waiting;
    private transient boolean hasTimer;

    /** Null unless the job reuses its events' objects, so that one which waits must be copied. */
    private transient @Nullable TypeSerializer<E> copier;

    EnrichmentOperator(FlinkEnrichment enrichment, EnrichmentPlan<E> plan, FlinkEnrichment.Join<E, R> join) {
        this.enrichment = enrichment;
        this.plan = plan;
        this.join = join;
    }

    @Override
    public void open() throws Exception {
        super.open();
        SharedClient client = enrichment.clientIn(getRuntimeContext());
        enricher = client.new Stage<>(plan);
        waiting = new ArrayList<>();
        copier = getExecutionConfig().isObjectReuseEnabled()
                ? requireNonNull(getOperatorConfig().getTypeSerializerIn(0, getUserCodeClassloader()))
                : null;
        new LocalGauges(client).addTo(getMetricGroup().addGroup("almanac"));
    }

    @Override
    public void processElement(StreamRecord<E> event) throws Exception {
        waiting.add(event.copy(copier == null ? event.getValue() : copier.copy(event.getValue())));
        if (waiting.size() == BATCH_EVENTS) {
            flush();
        } else if (!hasTimer) {
            hasTimer = true;
            long nowMillis = getProcessingTimeService().getCurrentProcessingTime();
            getProcessingTimeService().registerTimer(nowMillis + LONGEST_WAIT_MILLIS, unused -> {
                hasTimer = false;
                flush();
            });
        }
    }

    @Override
    public void processWatermark(Watermark mark) throws Exception {
        flush();
        super.processWatermark(mark);
    }

    @Override
    public void processWatermarkStatus(WatermarkStatus status) throws Exception {
        flush();
        super.processWatermarkStatus(status);
    }

    @Override
    public void prepareSnapshotPreBarrier(long checkpoint) throws Exception {
        flush();
    }

    @Override
    public void endInput() throws Exception {
        flush();
    }

    private void flush() throws Exception {
        if (waiting.isEmpty()) {
            return;
        }
        List<StreamRecord<E>> batch = waiting;
        waiting = new ArrayList<>(batch.size());
        List<Enriched<E>> enriched =
                enricher.enrichAll(batch.stream().map(StreamRecord::getValue).toList());
        for (int index = 0; index < batch.size(); index++) {
            output.collect(batch.get(index).replace(join.of(enriched.get(index))));
        }
    }
}
