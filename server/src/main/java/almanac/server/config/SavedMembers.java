package almanac.server.config;

import almanac.engine.catalog.Membership;
import almanac.engine.core.Cbor;
import almanac.server.disk.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** The members that a node last knew, in its folder. They only help it to find the cluster, so it can do without them. */
public record SavedMembers(Path file) {
    private static final Logger LOG = LoggerFactory.getLogger(SavedMembers.class);

    /** The record as the map has it, which names its format, and its hash. */
    private record Stored(byte[] members, long checksum) {}

    public static SavedMembers of(ClusterConfig cluster, NodeConfig node) {
        return new SavedMembers(cluster.folderOf(node).resolve("members"));
    }

    public @Nullable Membership read() {
        try {
            if (Files.notExists(file)) {
                return null;
            }
            Stored stored = ClusterConfig.JSON.readValue(file, Stored.class);
            if (Cbor.fingerprintOf(stored.members()) == stored.checksum()) {
                return Membership.FAMILY.decoder().apply(stored.members());
            }
        } catch (JacksonException e) {
            LOG.debug("{} can't be read", file, e);
        }
        LOG.warn("{} is damaged, so this node starts from the nodes in cluster.json", file);
        return null;
    }

    public void write(Membership members) {
        byte[] bytes = Membership.FAMILY.encoder().apply(members);
        try {
            Disk.replace(
                    file,
                    ClusterConfig.JSON.writeValueAsString(new Stored(bytes, Cbor.fingerprintOf(bytes))),
                    "rw-------");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
