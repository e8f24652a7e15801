package almanac.engine.lookup;

import static java.util.Objects.requireNonNull;

import almanac.engine.copy.PaddedName;
import almanac.engine.copy.Shape;
import almanac.engine.core.Problem;
import almanac.engine.lookup.Queries.Verdict;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One of some {@link Queries}, which use the object again once they are cleared. A field costs one instruction, where an element of an
 * array costs seven for its bounds and the collector's barrier. One thread at a time.
 */
public final class Query extends PaddedName {
    /** About what one takes of the heap. */
    static final int BYTES = 112;

    private static final Verdict[] VERDICTS = Verdict.values();
    private static final byte NOW = (byte) Verdict.NOW.ordinal();
    private static final byte NO = (byte) Verdict.NO.ordinal();

    /** @param cells where its spans lie, if not in {@link Queries#found} */
    record Rare(
            @Nullable Problem problem,
            byte @Nullable [] cells,
            @Nullable CompletableFuture<Optional<Answer>> coming) {}

    int firstKey;
    int endKey;
    long minVersion;
    boolean isPaid;
    int tenant;

    /** Within a pass, whether {@link DirectReads} is to read it. */
    boolean isDirect;

    /** Few queries have one. */
    @Nullable
    Rare rare;

    private byte verdict;
    private long version;
    private boolean isStale;
    private @Nullable Shape shape;

    Query() {}

    /** It has its name already. */
    void begin(int key, long leastVersion) {
        firstKey = key;
        endKey = key;
        minVersion = leastVersion;
        isPaid = false;
        verdict = 0;
    }

    /** Lets go of other objects. */
    void end() {
        shape = null;
        rare = null;
    }

    void decide(Verdict next) {
        verdict = (byte) next.ordinal();
    }

    void label(long ofVersion, boolean stale, Shape columns) {
        verdict = NOW;
        version = ofVersion;
        isStale = stale;
        shape = columns;
    }

    /** Whether it has no verdict, and hasn't been charged. */
    boolean isNew() {
        return verdict == 0 && !isPaid;
    }

    Verdict verdict() {
        return VERDICTS[verdict];
    }

    public boolean hasRows() {
        return verdict == NOW;
    }

    /** Whether it has its rows or its problem. */
    public boolean isSettled() {
        return verdict == NOW || verdict >= NO;
    }

    public int firstKey() {
        return firstKey;
    }

    public int endKey() {
        return endKey;
    }

    /** The {@linkplain almanac.engine.tenant.Rates#numberOf number} of its tenant, once it has a verdict. */
    public int tenant() {
        return tenant;
    }

    public long version() {
        return version;
    }

    public boolean isStale() {
        return isStale;
    }

    public Shape shape() {
        return requireNonNull(shape);
    }
}
