package almanac.cli.operate;

import almanac.cli.cluster.LocalCluster;
import almanac.cli.cluster.MemberChanges;
import almanac.cli.cluster.TlsSwitch;
import almanac.cli.terminal.ClusterFolder;
import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Output;
import almanac.cli.terminal.Text;
import almanac.engine.core.Levels;
import almanac.server.config.NodeConfig;
import almanac.server.net.Versions;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Changes to the nodes of a running cluster. */
final class MembershipCommands {
    private static final String GUIDED = "On separate machines it tells you each step, and waits to see it done.";

    private MembershipCommands() {}

    abstract static class Change implements Callable<Integer> {
        @Mixin
        ClusterFolder folder = new ClusterFolder();

        @Option(
                names = "--force",
                description = "Go ahead although lookups may fail, too few nodes are left, or a leaving one is down.")
        boolean force;

        @Mixin
        Output output = new Output();

        abstract void apply(MemberChanges membership) throws IOException, InterruptedException;

        @Override
        public Integer call() throws IOException, InterruptedException {
            LocalCluster cluster = folder.running();
            TlsSwitch.requireNone(cluster.config());
            try (MemberChanges membership = new MemberChanges(cluster, Change::tell, force)) {
                apply(membership);
            }
            return Exit.OK.code();
        }

        /** The steps are shown beside --json too, since they may be orders. */
        private static void tell(String step) {
            System.err.println(step);
        }
    }

    @Command(
            name = "add",
            description = {
                "Add a node to a running cluster.",
                "No other node restarts. On a new machine, `almanac join` needs no files but the secret."
            },
            footer = {"  almanac cluster add serve", "  almanac cluster add --dir prod db4=store"})
    static final class Add extends Change {
        @Parameters(paramLabel = "[HOST=]ROLE[,ROLE]", description = "Its roles, and its host unless that is this one.")
        String member = "";

        @Override
        void apply(MemberChanges membership) throws IOException, InterruptedException {
            NodeConfig node =
                    membership.add(ClusterCommands.Init.member(member.contains("=") ? member : "127.0.0.1=" + member));
            output.result(
                    Map.of("node", node.id(), "url", node.url().toString()),
                    () -> "Added " + node.id() + " at " + node.url());
        }
    }

    @Command(
            name = "drain",
            description = {
                "Move a node's copies, commits and uploads to other nodes, and wait until that is done.",
                "It keeps running, and keeps its objects and its vote. Only `remove` moves those."
            },
            footer = {"  almanac cluster drain serve-2", "  almanac cluster drain serve-2 --cancel"})
    static final class Drain extends Change {
        @Parameters(paramLabel = "ID", description = "The node.")
        String id = "";

        @Option(names = "--cancel", description = "Give the node work again, and end its removal.")
        boolean cancel;

        @Override
        void apply(MemberChanges membership) throws IOException, InterruptedException {
            if (cancel) {
                membership.cancelDrain(id);
            } else {
                membership.drain(id);
            }
            output.result(
                    Map.of("node", id, "draining", !cancel),
                    () -> cancel ? id + " takes work again." : id + " is drained.");
        }
    }

    @Command(
            name = "remove",
            description = {
                "Drain a node, take it out of the cluster and stop it. It may be dead already.",
                "No other node restarts. The removal goes on if this command is ended, until `drain --cancel`."
            },
            footer = "  almanac cluster remove serve-2")
    static final class Remove extends Change {
        @Parameters(paramLabel = "ID", description = "The node.")
        String id = "";

        @Option(names = "--lost", description = "The store node is gone for good: don't wait to copy from it.")
        boolean lost;

        @Override
        void apply(MemberChanges membership) throws IOException, InterruptedException {
            membership.remove(id, lost);
            output.result(Map.of("node", id), () -> "Removed " + id + ". Its folder is yours to delete.");
        }
    }

    @Command(
            name = "restart",
            description = {"Restart the nodes one at a time, each once it is safe to stop.", GUIDED},
            footer = {"  almanac cluster restart", "  almanac cluster restart --changed"})
    static final class Restart extends Change {
        @Option(
                names = "--changed",
                description = "Only the nodes that cluster.json has changed for. It finishes an interrupted change.")
        boolean onlyChanged;

        @Override
        void apply(MemberChanges membership) throws IOException, InterruptedException {
            List<String> ids =
                    membership.restart(onlyChanged).stream().map(NodeConfig::id).toList();
            output.result(Map.of("restarted", ids), () -> "Restarted " + Text.count(ids.size(), "node") + ".");
        }
    }

    @Command(
            name = "prepare-stop",
            description = {
                "Wait until a node is safe to stop, for a scheduler or a script that restarts it.",
                "Its tables that have only one copy get a second."
            },
            footer = "  almanac cluster prepare-stop serve-2 && systemctl restart almanac@serve-2")
    static final class PrepareStop extends Change {
        @Parameters(paramLabel = "ID", description = "The node.")
        String id = "";

        @Override
        void apply(MemberChanges membership) throws IOException, InterruptedException {
            membership.prepareStop(id);
            output.result(Map.of("node", id), () -> id + " may be stopped.");
        }
    }

    @Command(
            name = "upgrade",
            description = {
                "Restart the nodes one at a time into the release that runs this command.",
                "The older release's command goes back, until --finish. If it is interrupted, run it again. " + GUIDED
            },
            footer = {"  almanac cluster upgrade", "  almanac cluster upgrade --finish"})
    static final class Upgrade extends Change {
        @Option(
                names = "--finish",
                description =
                        "Instead, raise the cluster's level. That turns new features on, and closes the way back.")
        boolean finish;

        @Override
        void apply(MemberChanges membership) throws IOException, InterruptedException {
            int highest = Levels.OWN.highest();
            if (finish) {
                boolean hasRisen = membership.finishUpgrade() < highest;
                output.result(
                        Map.of("level", highest),
                        () -> hasRisen
                                ? "The cluster is now at level " + highest + "."
                                : "The cluster is already at level " + highest + ", the highest of this release.");
                return;
            }
            List<String> ids = membership.upgrade().stream().map(NodeConfig::id).toList();
            int level = membership.level();
            output.result(
                    Map.of("restarted", ids, "release", Versions.RELEASE, "level", level),
                    () -> "Restarted %s. The cluster runs release %s, at level %d.%s"
                            .formatted(
                                    Text.count(ids.size(), "node"),
                                    Versions.RELEASE,
                                    level,
                                    level < highest
                                            ? " Once you won't go back, run `almanac cluster upgrade --finish`."
                                            : ""));
        }
    }

    @Command(
            name = "rotate",
            description = {
                "Replace the admin token or the cluster's secret while the cluster runs.",
                "Every node must be running. The secret takes a restart of the pointer nodes, one at a time. It first finishes a rotation that was interrupted. "
                        + GUIDED
            },
            footer = {
                "  almanac cluster rotate admin-token",
                "  almanac cluster rotate admin-token --leaked-since 2027-01-09T00:00:00Z",
                "  almanac cluster rotate secret --dir prod"
            })
    static final class Rotate extends Change {
        @Parameters(paramLabel = "admin-token|secret", description = "Which of the two.")
        String which = "";

        @Option(
                names = "--leaked-since",
                paramLabel = "TIME",
                description =
                        "Also revoke the tokens that the admin token has made since then, and those that they made.")
        @Nullable
        Instant leaked;

        @Override
        void apply(MemberChanges membership) throws IOException, InterruptedException {
            Instant since = leaked;
            boolean isOfAdmin = which.equals("admin-token");
            if (since != null && (!isOfAdmin || since.isAfter(Instant.now()))) {
                throw new Failure(Exit.USAGE, "--leaked-since goes with admin-token, and takes a time in the past");
            }
            switch (which) {
                case "admin-token" -> membership.rotateAdminToken();
                case "secret" -> membership.rotateSecret();
                default -> throw new Failure(Exit.USAGE, "say what to rotate: admin-token or secret");
            }
            List<String> revoked = since == null ? List.of() : membership.revokeTokensMadeSince(since);
            String ofTokens = since != null
                    ? " Revoked " + Text.count(revoked.size(), "token") + ", with any that they made."
                    : isOfAdmin
                            ? " The tokens that it made go on working. If it has leaked, run this again with --leaked-since."
                            : "";
            output.result(
                    Map.of("rotated", which, "revoked", revoked),
                    () -> "Every running node has the new " + which.replace('-', ' ') + ", and refuses the old one."
                            + ofTokens);
        }
    }
}
