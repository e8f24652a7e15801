package almanac.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Identity;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShelfTest {
    private static final Identity PROD = started("prod", "first");

    @Test
    void historyOrdersBackupsWhateverTheirNamesAndClocksSay() {
        Shelf.Entry oldest = entry("2099", PROD, null, 10);
        Shelf.Entry middle = entry("2027", PROD, null, 20);
        Shelf.Entry latest = entry("1970", PROD.then(new Identity.Era(2, 2, 25, false)), null, 30);
        Shelf shelf = shelf(latest, middle, oldest);
        assertThat(shelf.newest()).containsExactly(latest);
        assertThat(shelf.before(latest, _ -> true)).containsExactly(middle.file(), oldest.file());
    }

    @Test
    void anotherClustersBackupIsNeverSuperseded() {
        Shelf.Entry other = entry("2026", started("staging", "other"), null, 5);
        Shelf.Entry own = entry("2027", PROD, null, 20);
        assertThat(shelf(other, own).newest()).containsExactly(other, own);
        assertThat(shelf(other, own).before(own, _ -> true)).isEmpty();
    }

    @Test
    void backupOfWritesThatAForcedStartLostIsKept() {
        Shelf.Entry shared = entry("2025", PROD, null, 10);
        Shelf.Entry abandoned = entry("2026", PROD, null, 20);
        Shelf.Entry latest = entry("2027", PROD.then(new Identity.Era(2, 2, 15, true)), null, 30);
        Shelf shelf = shelf(shared, abandoned, latest);
        assertThat(shelf.newest()).containsExactly(abandoned, latest);
        assertThat(shelf.before(latest, _ -> true)).containsExactly(shared.file());
    }

    @Test
    void recoveredLineFollowsItsOriginButNotWhatCameAfterThat() {
        Shelf.Entry origin = entry("2099", PROD, null, 10);
        Shelf.Entry recovered = entry("2026", started("prod", "second"), origin.lineage(), 1L << 50);
        assertThat(shelf(recovered, origin).newest()).containsExactly(recovered);
        Shelf.Entry later = entry("2027", PROD, null, 11);
        assertThat(shelf(recovered, later, origin).newest()).containsExactly(recovered, later);
    }

    @Test
    void backupWithoutAnIdentityBelongsToTheClusterOfItsAdminToken() {
        Shelf.Entry own = new Shelf.Entry("own", Lineage.withoutIdentity("first", 10), 10, 0, 0, 0);
        Shelf.Entry other = new Shelf.Entry("other", Lineage.withoutIdentity("other", 10), 10, 0, 0, 0);
        Shelf.Entry latest = entry("2027", PROD, null, 20);
        assertThat(shelf(own, other, latest).before(latest, _ -> true)).containsExactly(own.file());
    }

    @Test
    void backupWhoseOwnerIsInDoubtIsSupersededOnlyByWhatWasRecoveredFromIt() {
        long revision = 1L << 50;
        Lineage lineage = Lineage.withoutIdentity("first", revision);
        Shelf.Entry drill = new Shelf.Entry("drill", lineage, revision, 1, 0, 0);
        Shelf.Entry twin = new Shelf.Entry("twin", lineage, revision, 2, 0, 0);
        Shelf.Entry upgraded = entry("2027", PROD, null, revision + 100);
        Shelf.Entry recovered = entry("2028", started("prod", "second"), lineage, 2 * revision);

        assertThat(shelf(drill, twin, upgraded).newest()).containsExactly(drill, twin, upgraded);
        assertThat(shelf(drill, upgraded).before(upgraded, _ -> true)).isEmpty();
        assertThat(shelf(drill, recovered).newest()).containsExactly(recovered);
    }

    private static Identity started(String cluster, String line) {
        return new Identity(cluster, line, List.of(new Identity.Era(1, 1, 0, false)));
    }

    /** The line's name also serves as its admin token. */
    private static Shelf.Entry entry(String year, Identity identity, Lineage origin, long revision) {
        Lineage lineage = Lineage.of(identity, origin, identity.line(), revision);
        return new Shelf.Entry(year, lineage, revision, Long.parseLong(year), 0, 0);
    }

    private static Shelf shelf(Shelf.Entry... entries) {
        return new Shelf(List.of(entries), List.of());
    }
}
