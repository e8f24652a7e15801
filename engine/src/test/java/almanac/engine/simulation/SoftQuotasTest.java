package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Caller;
import almanac.engine.ErrorCode;
import almanac.engine.TableName;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.quota.Limit;
import almanac.reference.KnownBug;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SoftQuotasTest {
    @Test
    @KnownBug("guards-known40")
    void uploadsThatRunAtOnceStayWithinTheQuotaOfTables() {
        Scene.small(scene -> {
            scene.call(engine -> {
                engine.tenants().create(TABLE.tenant());
                engine.limits().change(TABLE.tenant(), new Caller("", "limit"), Map.of(Limit.TABLES, 1L), Set.of());
                return true;
            });

            FairnessTest.all(
                    4, name -> scene.start(scene.upload(new TableName(TABLE.tenant(), "t" + name), "", "id,a", "k,1")));
            scene.outside.sleep(5000);

            assertThat(scene.call(engine -> engine.quotas().usage(TABLE.tenant()))
                            .tables())
                    .hasSize(1);
        });
    }

    @Test
    @KnownBug("guards-known39")
    void refusedUploadToANewNameLeavesNoRecordsOnceTheHistoryHasPassed() {
        Scene.large(scene -> {
            assertRefused(ErrorCode.DUPLICATE_KEY, () -> scene.send(scene.upload(TABLE, "", "id,a", "k,1", "k,2")));
            scene.outside.sleep(4 * Scene.SHORT_HISTORY_MILLIS);

            assertThat(Set.of(Placement.FAMILY.key(TABLE.toString()), Pointer.FAMILY.key(TABLE.toString())))
                    .noneMatch(scene.front.engine.node().catalog()::has);
        });
    }
}
