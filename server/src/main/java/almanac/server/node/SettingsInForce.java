package almanac.server.node;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.node.Node;
import almanac.engine.task.Tasks;
import java.util.Map;
import java.util.TreeMap;

/** The settings of the committer that started last. A backup saves these, since its own cluster.json may be out of date. */
public record SettingsInForce(Map<String, String> settings) {
    public static final Family<SettingsInForce> FAMILY = Family.of("settings-in-force", SettingsInForce.class);

    private static final long RETRY_MILLIS = 500;

    static void announce(Node node, Map<String, String> settings) {
        SettingsInForce own = new SettingsInForce(new TreeMap<>(settings));
        Runnable write = () -> node.catalog().update(transaction -> own.plan(node.id(), node.catalog(), transaction));
        node.scheduler().start("announce the settings", () -> {
            while (!node.catalog().hasSynced() || !Tasks.attempt("announce the settings", write)) {
                node.scheduler().sleep(RETRY_MILLIS);
            }
        });
    }

    /** Nobody keeps the cluster.json of a removed node up to date. */
    void plan(String node, Catalog catalog, Transaction transaction) {
        Membership members = Membership.of(catalog);
        Versioned<SettingsInForce> known = catalog.read(FAMILY, "");
        if (!equals(known.value()) && (members == null || !members.retired().contains(node))) {
            transaction.replace(known, this);
        }
    }
}
