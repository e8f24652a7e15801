package almanac.engine.simulation;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingInt;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Engine;
import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Placements;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.KeyChoice;
import almanac.engine.core.TableName;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PlacementLogTest {
    @Test
    void logAndCountsSayWhatAScanOfAllPlacementsWould() {
        Scene.small(scene -> {
            scene.replace("", Scene.file(1, "1"));
            scene.auditor.stop();
            Random random = new Random(1);
            for (int step = 0; step < 60; step++) {
                TableName table = new TableName(Scene.TABLE.tenant(), "t" + random.nextInt(5));
                Caller caller = new Caller("admin", "step" + step);
                scene.call(engine -> {
                    Catalog catalog = engine.node().catalog();
                    catalog.sync();
                    long before = catalog.revision();
                    if (!engine.node().hasTable(table)) {
                        engine.tables().create(table, caller, new KeyChoice(List.of("id"), null), List.of("id", "a"));
                    } else if (random.nextInt(3) == 0) {
                        engine.tables().drop(table, caller);
                    } else {
                        engine.tables().configure(table, caller, 1 + random.nextInt(2), null, EditPolicy.UNSET);
                    }
                    catalog.sync();
                    assertAgreesWithAScan(engine, before);
                    return true;
                });
            }
        });
    }

    private static void assertAgreesWithAScan(Engine engine, long since) {
        Catalog catalog = engine.node().catalog();
        Placements placements = catalog.placements();
        List<Versioned<Placement>> all = catalog.list(Placement.FAMILY, "");
        assertThat(placements.count()).isEqualTo(all.size());
        assertThat(placements.groups().stream()
                        .collect(groupingBy(Placements.Group::placement, summingInt(Placements.Group::tables))))
                .isEqualTo(all.stream()
                        .filter(record -> engine.node().hasTable(TableName.parse(record.name())))
                        .collect(groupingBy(Versioned::get, summingInt(_ -> 1))));
        assertThat(all.stream().filter(record -> record.generation() > since).map(Versioned::name))
                .isSubsetOf(placements.writtenAfter(since));
        assertThat(placements.writtenAfter(catalog.revision())).isEmpty();
    }
}
