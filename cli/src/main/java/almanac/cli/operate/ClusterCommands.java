package almanac.cli.operate;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Output;
import almanac.cli.terminal.Text;
import almanac.engine.core.Role;
import almanac.engine.members.Policy;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterFiles;
import almanac.server.config.ClusterFiles.Member;
import almanac.server.config.NodeConfig;
import almanac.server.config.Ports;
import almanac.server.identity.Admission;
import almanac.server.node.NodeFolder;
import almanac.server.pointer.PointerService;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A cluster on separate machines. */
@Command(
        name = "cluster",
        description = "Set up a cluster on separate machines, and add, remove, restart or upgrade nodes.",
        subcommands = {
            ClusterCommands.Init.class,
            CertifyCommand.class,
            ClusterCommands.Format.class,
            ClusterCommands.Force.class,
            GiveUpCommand.class,
            MembershipCommands.Add.class,
            MembershipCommands.Drain.class,
            MembershipCommands.Remove.class,
            MembershipCommands.Restart.class,
            MembershipCommands.PrepareStop.class,
            MembershipCommands.Upgrade.class,
            MembershipCommands.Rotate.class
        },
        footer = "  almanac cluster init --help")
public final class ClusterCommands {
    @Command(
            name = "init",
            description = {
                "Write the files of a new cluster.",
                "Each argument is one process. The roles are pointer, store, commit, build and serve."
            },
            footer = {
                "  almanac cluster init --tls --dir prod db{1,2,3}=pointer,store \\",
                "      work{1,2}=commit work{1,2}=build edge{1..20}=serve"
            })
    static final class Init implements Callable<Integer> {
        @Option(names = "--dir", required = true, paramLabel = "FOLDER", description = "Where to write the files.")
        Path dir = Path.of("");

        @Parameters(
                arity = "1..*",
                paramLabel = "HOST=ROLE[,ROLE][@ZONE]",
                description = "A node: its host, its roles and its zone.")
        List<String> members = List.of();

        @Option(
                names = "--port",
                paramLabel = "P",
                description = "The first port on each host. Default: ${DEFAULT-VALUE}.")
        int port = Ports.DEFAULT_FIRST;

        @Mixin
        SettingOptions settings = new SettingOptions();

        @Mixin
        Output output = new Output();

        @Override
        public Integer call() throws IOException {
            ClusterConfig config =
                    ClusterFiles.create(dir, members.stream().map(Init::member).toList(), port, settings.all());
            CertifyCommand.setKeyApart(config, output);
            output.result(
                    Map.of(
                            "dir",
                            config.folder().toString(),
                            "nodes",
                            config.nodes().stream().map(NodeConfig::id).toList()),
                    () -> Text.table(config.nodes().stream().map(Init::describe).toList())
                            + """


                    1. Copy %s to every machine. It holds the cluster's secrets.
                    2. Once, for each pointer node on its machine: almanac cluster format --cluster FOLDER/cluster.json --id ID
                    3. For each node on its machine:               almanac node --cluster FOLDER/cluster.json --id ID""".formatted(config.folder()));
            if (!config.usesTls() && !config.isOn("allow_plaintext_network")) {
                output.remark(
                        "Nodes will listen only on loopback. For other hosts, make the cluster with --tls, or with --set allow_plaintext_network=true.");
            }
            if (config.with(Role.POINTER).size() < 3 || config.with(Role.STORE).size() < 3) {
                output.remark("With fewer than 3 pointer or store nodes, the cluster won't survive the loss of one.");
            }
            if (config.with(Role.POINTER).size() < Policy.AMPLE_VOTERS) {
                output.remark(
                        "With fewer than five pointer nodes, writes stop if one reboots soon after another is lost.");
            }
            return Exit.OK.code();
        }

        private static List<String> describe(NodeConfig node) {
            return List.of(
                    node.id(),
                    node.url().toString(),
                    node.roles().stream().map(Role::label).collect(Collectors.joining(","))
                            + (node.zone() == null ? "" : "@" + node.zone()));
        }

        static Member member(String argument) {
            String[] nodeAndZone = argument.split("@", 2);
            String[] hostAndRoles = nodeAndZone[0].split("=", 2);
            if (hostAndRoles.length < 2) {
                throw new Failure(Exit.USAGE, "'" + argument + "' is not a node. Write it like db1=pointer,store");
            }
            return new Member(
                    hostAndRoles[0],
                    Arrays.stream(hostAndRoles[1].split(",", -1))
                            .map(Init::role)
                            .distinct()
                            .toList(),
                    nodeAndZone.length == 2 ? nodeAndZone[1] : null);
        }

        static Role role(String label) {
            return Arrays.stream(Role.values())
                    .filter(role -> role.label().equals(label))
                    .findFirst()
                    .orElseThrow(() -> new Failure(
                            Exit.USAGE, "'" + label + "' is not a role. Use pointer, store, commit, build or serve"));
        }
    }

    /** Works on the disk of a node that is stopped, and keeps it stopped meanwhile. */
    abstract static class OnDisk implements Callable<Integer> {
        @Mixin
        NodeChoice choice = new NodeChoice();

        @Mixin
        Output output = new Output();

        /** Returns what to tell the operator. */
        abstract String apply(ClusterConfig cluster, NodeConfig node) throws IOException;

        Role role() {
            return Role.POINTER;
        }

        @Override
        public Integer call() throws IOException {
            ClusterConfig cluster = choice.cluster();
            NodeConfig node = cluster.node(choice.id);
            if (!node.has(role())) {
                throw new Failure(Exit.USAGE, node.id() + " is not a " + role().label() + " node");
            }
            try (Closeable _ = NodeFolder.of(cluster, node).claim()) {
                String done = apply(cluster, node);
                output.result(Map.of("node", node.id()), () -> done);
            }
            return Exit.OK.code();
        }
    }

    @Command(
            name = "format",
            description = {
                "Prepare a pointer node of a new cluster, once, on its own machine.",
                "Never format a node that lost its disk: just start it, and it catches up from the others."
            },
            footer = "  almanac cluster format --cluster prod/cluster.json --id pointer-1")
    static final class Format extends OnDisk {
        @Override
        String apply(ClusterConfig cluster, NodeConfig node) {
            try {
                PointerService.format(cluster, node);
            } catch (IllegalStateException inUse) {
                throw new Failure(Exit.FAILED, node.id() + " already holds a cluster's data, and was left as it is");
            }
            return "Formatted " + node.id() + ".";
        }
    }

    @Command(
            name = "force",
            description = {"Let a stopped pointer node start although a member is lost for good.", Force.RISK},
            footer = "  almanac cluster force --cluster prod/cluster.json --id pointer-1 --accept-data-loss")
    static final class Force extends OnDisk {
        static final String LAPSE = " That lapses unless the cluster starts within an hour.";
        static final String RISK = "After a full stop the pointer nodes wait for all members, to find the newest log."
                + " Forcing lets a majority go ahead. If one of those has an old or empty disk, saved writes that only"
                + " the absent members hold are lost. Each table's version jumps, and all tokens but the admin's"
                + " are suspended until `almanac token resume`.";
        static final String STORE_RISK =
                "Store nodes refuse to work while so many are empty or old that some objects have no"
                        + " other replica. Forcing gives those objects up, and damages their tables. If the old disks are put"
                        + " back later, saved writes are lost.";

        @Option(names = "--accept-data-loss", description = "Go ahead despite that risk.")
        boolean accepted;

        @Option(
                names = "--store",
                description = {"Instead, declare a stopped store node's disk lost.", STORE_RISK})
        boolean store;

        @Override
        Role role() {
            return store ? Role.STORE : Role.POINTER;
        }

        @Override
        String apply(ClusterConfig cluster, NodeConfig node) throws IOException {
            if (!accepted) {
                throw new Failure(Exit.USAGE, (store ? STORE_RISK : RISK) + "\nTo go ahead, add --accept-data-loss");
            }
            if (store) {
                Admission.force(cluster.folderOf(node).resolve("store"));
                return "From its next start, " + node.id() + " counts as holding its share of the objects." + LAPSE;
            }
            if (!PointerService.force(cluster, node)) {
                return "The other pointer nodes are working, so " + node.id() + " is not forced. Just start it."
                        + " Should they be lost, run this command then.";
            }
            return "At its next start, " + node.id() + " goes ahead with a majority of the pointer nodes." + LAPSE
                    + " Then revoke again any token that was revoked lately, and run `almanac token resume`.";
        }
    }
}
