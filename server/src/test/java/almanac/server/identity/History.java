package almanac.server.identity;

import almanac.engine.catalog.Identity;
import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import java.util.List;
import java.util.Random;

/** Makes up points of history. */
public final class History {
    private final Random random = new Random(1);

    /** A new cluster that has run to a revision. */
    public Point begin(long revision) {
        return restart(new Point(Identity.newLine(null, random::nextLong), 0), revision);
    }

    /** A cold start from that point, and then swaps up to a revision. */
    public Point restart(Point from, long revision) {
        long number = from.identity().eras().isEmpty() ? 2 : from.era().number() + 1;
        return new Point(
                from.identity().then(new Identity.Era(number, random.nextLong(), from.revision(), false)), revision);
    }

    Point force(Point from) {
        long gap = 1L << 32;
        Identity.Era era = new Identity.Era(from.era().number() + gap, random.nextLong(), from.revision(), true);
        return new Point(from.identity().then(era), from.revision() + gap);
    }

    static Changes mapAt(Point point) {
        byte[] record = Identity.FAMILY.encoder().apply(point.identity());
        return new Changes(point.revision(), true, List.of(new Change(Identity.FAMILY.key(""), 1, record)));
    }
}
