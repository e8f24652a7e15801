package almanac.bench;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import io.netty.channel.EventLoop;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.DoubleStream;

/** Reads the nodes' metrics, wherever the nodes run. It blocks. */
final class Metrics {
    private static final int TIMEOUT_SECONDS = 2;

    /** What some nodes said at one time. A figure is NaN if any of them didn't give it. */
    record Sample(Map<NodeConfig, String> texts) {
        double of(NodeConfig node, String name) {
            return combine(
                    texts.getOrDefault(node, "")
                            .lines()
                            .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
                            .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1))),
                    Double::sum);
        }

        /** The highest among the nodes. */
        double most(String name) {
            return combine(texts.keySet().stream().mapToDouble(node -> of(node, name)), Math::max);
        }

        /** The most that it has grown on any node. */
        double mostSince(Sample earlier, String name) {
            return combine(
                    texts.keySet().stream().mapToDouble(node -> of(node, name) - earlier.of(node, name)), Math::max);
        }

        private static double combine(DoubleStream values, DoubleBinaryOperator operator) {
            return values.reduce(operator).orElse(Double.NaN);
        }
    }

    private final Map<NodeConfig, HttpNode> nodes = new LinkedHashMap<>();

    Metrics(EventLoop loop, ClusterConfig cluster, Credentials credentials) {
        cluster.nodes().forEach(node -> nodes.put(node, new HttpNode(loop, node.url(), credentials, 1)));
    }

    Sample ofAll() {
        return read(nodes.keySet());
    }

    Sample of(Role role) {
        return read(nodes.keySet().stream().filter(node -> node.has(role)).toList());
    }

    private Sample read(Collection<NodeConfig> asked) {
        Map<NodeConfig, String> texts = new LinkedHashMap<>();
        for (NodeConfig node : asked) {
            CompletableFuture<Reply> reply = new CompletableFuture<>();
            requireNonNull(nodes.get(node)).send(Request.get("/metrics").within(TIMEOUT_SECONDS), reply::complete);
            texts.put(node, reply.join().text());
        }
        return new Sample(texts);
    }
}
