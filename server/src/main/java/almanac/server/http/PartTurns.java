package almanac.server.http;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts the parts that this node has with each builder, so that a slow or busy one gets fewer. Any thread. */
final class PartTurns {
    private final Map<String, Integer> inFlight = new HashMap<>();

    /** One part's place, through all attempts to pass it on. */
    final class Turn implements AutoCloseable {
        private final int part;
        private @Nullable String builder;

        private Turn(int part) {
            this.part = part;
        }

        /** Among equals the part's number decides, so that parts which enter at different nodes are spread too. */
        String moveToOneOf(List<String> builders) {
            synchronized (inFlight) {
                String failed = builder;
                close();
                String best = builders.get((part - 1) % builders.size());
                for (int step = 0; step < builders.size(); step++) {
                    String next = builders.get((part + step) % builders.size());
                    if (best.equals(failed) || (!next.equals(failed) && count(next) < count(best))) {
                        best = next;
                    }
                }
                builder = best;
                inFlight.merge(best, 1, Integer::sum);
                return best;
            }
        }

        @Override
        public void close() {
            synchronized (inFlight) {
                if (builder != null) {
                    inFlight.computeIfPresent(builder, (_, parts) -> parts == 1 ? null : parts - 1);
                    builder = null;
                }
            }
        }
    }

    /** Parts count from 1. */
    Turn of(int part) {
        return new Turn(part);
    }

    private int count(String builder) {
        return inFlight.getOrDefault(builder, 0);
    }
}
