package almanac.checker.nemesis;

import almanac.checker.workload.Cluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Gives nodes an ext4 of their own on a loop device, whose power can be cut. It needs root. */
final class Volumes {
    private static final String SIZE = "8G";

    /** EXT4_IOC_SHUTDOWN with NOLOGFLUSH: what is not on the device by now is lost, and every later call fails. */
    private static final String SHUT_DOWN =
            "open(my $folder, '<', $ARGV[0]) or die $!; ioctl($folder, 0x8004587D, my $how = pack('I', 2)) or die $!";

    private final LocalCluster local;
    private final Set<Path> mounted = ConcurrentHashMap.newKeySet();

    Volumes(LocalCluster local) {
        this.local = local;
    }

    boolean holds(Node node) {
        return mounted.contains(node.folder());
    }

    /** Of a node that is stopped. */
    void moveIn(Node node) throws IOException, InterruptedException {
        Path plain = Files.move(node.folder(), node.folder().resolveSibling(node.id() + ".plain"));
        Files.createDirectory(node.folder());
        local.run(List.of("mkfs.ext4", "-q", "-m0", imageOf(node), SIZE));
        mount(node);
        local.run(List.of("cp", "-a", plain + "/.", node.folder().toString()));
        local.run(List.of("sync", "-f", node.folder().toString()));
        local.run(List.of("rm", "-r", plain.toString()));
    }

    void cutPower(Node node) throws IOException, InterruptedException {
        // On a plain folder, the call would shut down the machine's own file system.
        if (!holds(node)
                || deviceOf(node.folder()).equals(deviceOf(node.folder().resolve("..")))) {
            throw new IOException(node.folder() + " is not on a volume of its own");
        }
        local.run(List.of("perl", "-e", SHUT_DOWN, node.folder().toString()));
    }

    /** Once the node has exited. The file system then replays its journal, as after a boot. */
    void restorePower(Node node) throws IOException, InterruptedException {
        local.run(List.of("umount", node.folder().toString()));
        mounted.remove(node.folder());
        mount(node);
    }

    /** The nodes may not have exited yet. Their files stay in the images. */
    void unmountAll() throws IOException, InterruptedException {
        for (Path folder : List.copyOf(mounted)) {
            if (mounted.remove(folder)) {
                local.run(List.of("umount", "--lazy", folder.toString()));
            }
        }
    }

    private void mount(Node node) throws IOException, InterruptedException {
        local.run(List.of(
                "mount", "-o", "loop,discard", imageOf(node), node.folder().toString()));
        mounted.add(node.folder());
    }

    private static Object deviceOf(Path folder) throws IOException {
        return Files.getAttribute(folder, "unix:dev");
    }

    private static String imageOf(Node node) {
        return node.folder() + ".img";
    }
}
