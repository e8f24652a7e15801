package almanac.cli.api;

import almanac.cli.IdleNodes;
import almanac.cli.cluster.Folders;
import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.Layout;
import almanac.cli.cluster.LocalCluster;
import almanac.server.config.ClusterConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.Map;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** One cluster of real processes for all of this package's tests. Each test works in a tenant of its own. */
final class SharedCluster implements AutoCloseable {
    static final int STALL_SECONDS = 4;
    static final int TABLES = 5000;

    final LocalCluster nodes;

    /** Starts the cluster for the first test that asks, and has JUnit close it after the last. Each class must leave it idle. */
    static final class Resolver implements ParameterResolver, AfterAllCallback {
        @Override
        public void afterAll(ExtensionContext context) throws InterruptedException {
            SharedCluster shared = storeOf(context).get(SharedCluster.class, SharedCluster.class);
            if (shared != null) {
                IdleNodes.await(shared.running().config());
            }
        }

        /** Where several processes share the tests, each class has a root context of its own. */
        private static ExtensionContext.Store storeOf(ExtensionContext context) {
            return context.getStore(ExtensionContext.StoreScope.LAUNCHER_SESSION, ExtensionContext.Namespace.GLOBAL);
        }

        @Override
        public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
            return parameter.getParameter().getType() == SharedCluster.class;
        }

        @Override
        public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
            return storeOf(context)
                    .computeIfAbsent(SharedCluster.class, _ -> new SharedCluster(), SharedCluster.class)
                    .running();
        }
    }

    private SharedCluster() {
        Map<String, String> settings = Map.of(
                "budget_megabytes",
                "192",
                "stall_seconds",
                Integer.toString(STALL_SECONDS),
                "tenant_tables",
                Integer.toString(TABLES));
        try {
            nodes = LocalCluster.create(
                    Files.createTempDirectory("almanac-api").resolve("cluster"),
                    new Layout(FreePorts.find(), 2, 1, 1, 1, settings, null));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private SharedCluster running() {
        try {
            nodes.up();
            return this;
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    ClusterConfig config() {
        return nodes.config();
    }

    @Override
    public void close() throws IOException {
        try {
            nodes.killAll();
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
        Folders.delete(config().folder().getParent());
    }
}
