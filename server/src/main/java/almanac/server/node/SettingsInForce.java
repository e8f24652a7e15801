package almanac.server.node;

import almanac.engine.catalog.Family;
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
        Runnable write = () -> node.catalog().update(transaction -> {
            Versioned<SettingsInForce> known = node.catalog().read(FAMILY, "");
            if (!own.equals(known.value())) {
                transaction.replace(known, own);
            }
        });
        node.scheduler().start("announce the settings", () -> {
            while (!node.catalog().hasSynced() || !Tasks.attempt("announce the settings", write)) {
                node.scheduler().sleep(RETRY_MILLIS);
            }
        });
    }
}
