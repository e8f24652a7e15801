package almanac.checker.nemesis;

import almanac.checker.record.Json;
import almanac.checker.workload.Cluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** An operator's mistakes with pointer nodes. Each must be refused with a reason, and lose nothing once it is undone. */
final class WrongDisks {
    private static final Duration REFUSAL_LIMIT = Duration.ofMinutes(2);

    private final Scene scene;
    private final LocalCluster local;
    private final List<Node> members;

    WrongDisks(Scene scene) {
        this.scene = scene;
        local = scene.local();
        members = local.cluster().withRole("pointer");
    }

    /** Starts all members on disks that are newly formatted, or a few seconds old. */
    void replaceAll(Kind kind) throws IOException, InterruptedException {
        if (kind == Kind.POINTERS_ROLLED_BACK) {
            for (Node node : members) {
                local.signal(node, "STOP");
                local.run(List.of(
                        "cp",
                        "-a",
                        disk(node, "").toString(),
                        disk(node, ".old").toString()));
                local.signal(node, "CONT");
            }
            scene.sleep(3000, 6000);
        }
        long start = scene.nowMicros();
        local.kill(members);
        for (Node node : members) {
            Files.move(disk(node, ""), disk(node, ".real"));
            if (kind == Kind.POINTERS_ROLLED_BACK) {
                Files.move(disk(node, ".old"), disk(node, ""));
            } else {
                local.format(node);
            }
        }
        for (Node node : members) {
            local.start(node);
        }
        awaitRefusal(members);
        local.kill(members);
        for (Node node : members) {
            local.run(List.of("rm", "-r", disk(node, "").toString()));
            Files.move(disk(node, ".real"), disk(node, ""));
            local.start(node);
        }
        scene.note(kind.label(), members, start);
    }

    /** Starts one member with a cluster.json in which it is the only one, as from before the others were added. It must join them. */
    void startAlone() throws IOException, InterruptedException {
        List<Node> lone = List.of(scene.pick(members));
        Path real = local.cluster().file();
        Path folder = Files.createTempDirectory(real.getParent(), "alone");
        for (String name : List.of("admin.token", "cluster.secret", "tls")) {
            Files.createSymbolicLink(folder.resolve(name), real.resolveSibling(name));
        }
        JsonNode config = Json.MAPPER.readTree(real);
        for (JsonNode node : config.path("nodes")) {
            if (node.path("id").asString().equals(lone.getFirst().id())) {
                ((ObjectNode) node).put("dir", lone.getFirst().folder().toString());
            } else {
                node.withArray("roles").removeIf(role -> role.asString().equals("pointer"));
            }
        }
        config.withArray("nodes").removeIf(node -> node.path("roles").isEmpty());
        Path file = folder.resolve(real.getFileName());
        Json.MAPPER.writeValue(file, config);

        long start = scene.nowMicros();
        local.kill(lone);
        local.start(lone.getFirst(), file);
        scene.awaitWhole(true);
        local.kill(lone);
        local.start(lone.getFirst());
        scene.note(Kind.POINTER_ALONE.label(), lone, start);
    }

    /** It then leaves them running for a while, in which a cleaner could do its harm. */
    private void awaitRefusal(List<Node> nodes) throws BrokenClusterException, InterruptedException {
        long deadlineMicros = scene.nowMicros() + REFUSAL_LIMIT.toSeconds() * 1_000_000;
        while (!nodes.stream()
                .allMatch(node ->
                        local.health(node).json().at("/error/needs_operator").asBoolean(false))) {
            if (nodes.stream().anyMatch(node -> local.health(node).status() == 200)) {
                throw new BrokenClusterException("a pointer node is ready on a wrong disk or cluster.json");
            }
            if (scene.nowMicros() > deadlineMicros) {
                throw new BrokenClusterException("no reason is given: " + local.health(nodes.getFirst()));
            }
            Thread.sleep(200);
        }
        scene.sleep(2000, 6000);
    }

    private static Path disk(Node node, String suffix) {
        return node.folder().resolve("pointer" + suffix);
    }
}
