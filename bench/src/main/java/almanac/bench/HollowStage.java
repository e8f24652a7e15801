package almanac.bench;

import almanac.bench.EventTables.Event;
import com.netflix.hollow.core.index.HollowPrimaryKeyIndex;
import com.netflix.hollow.core.read.engine.HollowReadStateEngine;
import com.netflix.hollow.core.read.engine.object.HollowObjectTypeReadState;
import com.netflix.hollow.core.util.StateEngineRoundTripper;
import com.netflix.hollow.core.write.HollowWriteStateEngine;
import com.netflix.hollow.core.write.objectmapper.HollowInline;
import com.netflix.hollow.core.write.objectmapper.HollowObjectMapper;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The peer, Netflix's Hollow, with one type for all tables. It has the easier job: it holds only the wanted column, is told each address's
 * range, and takes no edits.
 */
final class HollowStage implements EventStage {
    /** Hollow stores each value once. */
    @SuppressWarnings("UnusedVariable") // It reads the fields by reflection.
    private static final class Cell {
        @HollowInline
        private final String key;

        private final String value;

        Cell(String key, String value) {
            this.key = key;
            this.value = value;
        }
    }

    private final HollowPrimaryKeyIndex index;
    private final HollowObjectTypeReadState cells;
    private final HollowObjectTypeReadState strings;

    HollowStage(EventTables tables) throws IOException {
        HollowWriteStateEngine written = new HollowWriteStateEngine();
        HollowObjectMapper mapper = new HollowObjectMapper(written);
        for (int tenant = 0; tenant < tables.tenants(); tenant++) {
            for (String table : EventTables.TABLES) {
                List<List<String>> lines = tables.lines(tenant, table);
                for (List<String> row : lines.subList(1, lines.size())) {
                    mapper.add(new Cell(tables.tenant(tenant) + "/" + table + ":" + row.get(0), row.get(1)));
                }
            }
        }
        HollowReadStateEngine state = StateEngineRoundTripper.roundTripSnapshot(written);
        index = new HollowPrimaryKeyIndex(state, "Cell", "key");
        cells = (HollowObjectTypeReadState) state.getTypeState("Cell");
        strings = (HollowObjectTypeReadState) state.getTypeState("String");
    }

    @Override
    public void enrich(List<Event> events, Consumer<String> onWrong) {
        for (Event event : events) {
            String team = get(event.tenant() + "/hosts:" + event.host());
            String price = get(event.tenant() + "/skus:" + event.sku());
            String site = get(event.tenant() + "/nets:10." + event.netNumber() + ".0.0/16");
            String onCall = get(event.tenant() + "/teams:" + team);
            if (!event.isAnsweredBy(team, onCall, site, price, 1)) {
                onWrong.accept(event + " got " + team + ", " + onCall + ", " + site + " and " + price);
            }
        }
    }

    private @Nullable String get(String key) {
        int cell = index.getMatchingOrdinal(key);
        return cell < 0 ? null : strings.readString(cells.readOrdinal(cell, 1), 0);
    }
}
