package almanac.engine.clean;

import almanac.engine.catalog.Family;
import java.util.List;

/** Owners of segments and runs that no current snapshot named at a revision. They go when history passes it. */
public record Sweep(long revision, List<Long> owners) {
    public static final Family<Sweep> FAMILY = Family.of("sweep/", Sweep.class);
}
