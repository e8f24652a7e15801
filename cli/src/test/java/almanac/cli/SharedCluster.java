package almanac.cli;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.cli.terminal.Exit;
import almanac.client.Almanac;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** One default cluster with the tenant acme, for all test classes that take it as a parameter. It stays in target/. */
record SharedCluster(Installation almanac, LocalCluster nodes) implements AutoCloseable {
    /** It runs until the last test ends, so its classes come last: two cores are too few for two clusters. */
    static final int LAST = Integer.MAX_VALUE;

    static final class Resolver implements ParameterResolver, AfterAllCallback {
        /** Each class must leave it idle. */
        @Override
        public void afterAll(ExtensionContext context) throws InterruptedException {
            SharedCluster shared = storeOf(context).get(SharedCluster.class, SharedCluster.class);
            if (shared != null) {
                IdleNodes.await(shared.nodes().config());
            }
        }

        private static ExtensionContext.Store storeOf(ExtensionContext context) {
            return context.getRoot().getStore(ExtensionContext.Namespace.GLOBAL);
        }

        @Override
        public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
            return parameter.getParameter().getType() == SharedCluster.class;
        }

        @Override
        public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
            return storeOf(context).computeIfAbsent(SharedCluster.class, _ -> start());
        }
    }

    /** The admin's client, for steps that a test doesn't need a command for. */
    Almanac client() {
        return Almanac.connect(
                List.of(nodes.config().node("serve-1").url()), nodes.config().adminToken());
    }

    private static SharedCluster start() {
        try {
            Path home = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "cluster-");
            Installation almanac = Installation.in(home);
            Installation.Result up = almanac.run("up --dir data --port " + FreePorts.find());
            SharedCluster shared = new SharedCluster(almanac, LocalCluster.open(home.resolve("data")));
            Runtime.getRuntime().addShutdownHook(new Thread(shared::close));
            up.expect(Exit.OK);
            almanac.ok("tenant create acme");
            return shared;
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void close() {
        try {
            nodes.retire();
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
