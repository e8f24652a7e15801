package almanac.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Transaction;
import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.port.StoreEpoch;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SettingsInForceTest {
    @Test
    void removedCommitterDoesNotAnnounceItsSettings() {
        Membership members =
                new Membership(1, List.of(), List.of(), StoreEpoch.first(0, List.of(), List.of()), List.of("removed"));
        Change record = new Change(
                Membership.FAMILY.key(""), 1, Membership.FAMILY.encoder().apply(members));
        Catalog catalog = new Catalog(new TaskScheduler(1), null, true);
        catalog.borrow(new Changes(1, true, List.of(record)), List.of());
        SettingsInForce settings = new SettingsInForce(Map.of("on_clash", "file"));
        Transaction transaction = new Transaction();

        settings.plan("removed", catalog, transaction);
        assertThat(transaction.isEmpty()).isTrue();

        settings.plan("member", catalog, transaction);
        assertThat(transaction.isEmpty()).isFalse();
    }
}
