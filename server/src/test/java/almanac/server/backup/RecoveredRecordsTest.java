package almanac.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.LostVersions;
import almanac.engine.catalog.LostVersions.Gap;
import almanac.engine.catalog.Pointer;
import almanac.engine.port.PointerStore;
import almanac.format.bytes.Address;
import almanac.format.snapshot.Base;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RecoveredRecordsTest {
    private static final Pointer ANY = new Pointer(1, true, Base.NONE.encode().at(new Address.Packed(1, 0, 0)), 0);

    @Test
    void secondRecoveryRemembersWhatTheFirstLost() {
        Map<String, byte[]> first = recover(Map.of(), 1000, Map.of("acme/old", 7L));
        Map<String, byte[]> second = recover(first, 2000, Map.of("acme/old", 1003L, "acme/new", 1001L));
        assertThat(gaps(second, "acme/old")).containsExactly(new Gap(7, 1000), new Gap(1003, 2000));
        assertThat(gaps(second, "acme/new")).containsExactly(new Gap(0, 1000), new Gap(1001, 2000));
        assertThat(gaps(second, LostVersions.OTHER_TABLES)).containsExactly(new Gap(0, 2000));
    }

    private static Map<String, byte[]> recover(Map<String, byte[]> saved, long version, Map<String, Long> tables) {
        Lineage lineage = Lineage.withoutIdentity("admin", 1);
        RecoveredRecords records = new RecoveredRecords(
                new BackupFile.Header(1, 0, 0, tables.size(), lineage, Map.of(), saved, List.of(), null), version);
        tables.forEach((name, backedUp) -> records.addTable(name, ANY, backedUp));
        return records.at(version).changes().stream()
                .collect(Collectors.toMap(PointerStore.Change::key, PointerStore.Change::value));
    }

    private static List<Gap> gaps(Map<String, byte[]> records, String table) {
        return LostVersions.FAMILY
                .decoder()
                .apply(records.get(LostVersions.FAMILY.key(table)))
                .gaps();
    }
}
