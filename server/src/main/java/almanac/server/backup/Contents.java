package almanac.server.backup;

import almanac.engine.catalog.Claims;
import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Hold;
import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Identity;
import almanac.engine.catalog.LastBackup;
import almanac.engine.catalog.Level;
import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Obstacle;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Recovered;
import almanac.engine.catalog.Restarting;
import almanac.engine.catalog.ServingRun;
import almanac.engine.catalog.TwoVoters;
import almanac.engine.clean.Sweep;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.Upload;
import almanac.engine.tenant.Crowding;
import almanac.engine.tenant.Room;
import almanac.server.config.ClusterConfig;
import almanac.server.identity.FolderTag;
import almanac.server.identity.StoreRun;
import almanac.server.node.OperatorMap;
import almanac.server.node.SettingsInForce;
import almanac.server.pointer.Runs;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What a backup takes from a cluster's map. */
record Contents(ClusterConfig cluster, OperatorMap.Records map) {
    /** Records that mean nothing outside their own cluster, or that a recovery writes anew. All others are copied. */
    private static final List<Family<?>> LEFT_OUT = List.of(
            Pointer.FAMILY,
            Claims.Claim.FAMILY,
            Upload.FAMILY,
            Part.FAMILY,
            Room.FAMILY,
            Crowding.Full.FAMILY,
            Sweep.FAMILY,
            Horizon.FAMILY,
            Hold.FAMILY,
            Erasure.FAMILY,
            Obstacle.FAMILY,
            LastBackup.FAMILY,
            Draining.FAMILY,
            Membership.FAMILY,
            TwoVoters.FAMILY,
            Level.SPOKEN,
            Restarting.FAMILY,
            SettingsInForce.FAMILY,
            FolderTag.FAMILY,
            StoreRun.FAMILY,
            ServingRun.FAMILY,
            Runs.FAMILY,
            Identity.FAMILY,
            Lineage.ORIGIN,
            Recovered.FAMILY);

    Lineage lineage() {
        return Lineage.of(
                map.of(Identity.FAMILY).get(""), map.of(Lineage.ORIGIN).get(""), cluster.adminToken(), map.revision());
    }

    /** The record, as it is stored. */
    byte @Nullable [] level() {
        return map.values().get(Level.FAMILY.key(""));
    }

    /** Those that the cluster runs with, or until a committer has told of them, those of the file. */
    Map<String, String> settings() {
        SettingsInForce inForce = map.of(SettingsInForce.FAMILY).get("");
        return inForce == null ? cluster.settings() : inForce.settings();
    }

    /** The records that outlast a cluster. */
    SortedMap<String, byte[]> lasting(Set<String> damaged) {
        SortedMap<String, byte[]> lasting = new TreeMap<>(map.values());
        LEFT_OUT.forEach(family -> OperatorMap.Records.within(lasting, family).clear());
        damaged.forEach(table -> lasting.remove(Placement.FAMILY.key(table)));
        map.of(Horizon.FAMILY)
                .forEach((name, horizon) -> lasting.put(
                        Horizon.FAMILY.key(name), Horizon.FAMILY.encoder().apply(horizon.timeAlone())));
        return lasting;
    }

    long steadyMillis() {
        Horizon horizon = map.of(Horizon.FAMILY).get("");
        return horizon == null ? 0 : horizon.elapsedMillis();
    }

    /** A purge's record lasts only until the history has passed it. */
    boolean mayHavePurgedSince(Contents earlier) {
        Map<String, Erasure> known = earlier.map.of(Erasure.FAMILY);
        return map.of(Horizon.FAMILY).values().stream()
                        .anyMatch(horizon -> horizon.history().expiredBefore() > earlier.map.revision())
                || map.of(Erasure.FAMILY).entrySet().stream().anyMatch(erasure -> {
                    Erasure was = known.get(erasure.getKey());
                    return was == null || was.revision() != erasure.getValue().revision();
                });
    }

    /** Of those tables, and of the recovery that the cluster came from. */
    long highestVersion(Collection<Pointer> tables) {
        return LongStream.concat(
                        tables.stream().mapToLong(Pointer::version),
                        map.of(Recovered.FAMILY).values().stream().mapToLong(Recovered::version))
                .max()
                .orElse(0);
    }

    /** The hold must be older than the map. */
    Copier.Order all(Lineage lineage, CleanerHold hold) {
        SortedMap<String, Pointer> tables = map.of(Pointer.FAMILY);
        long wallMillis = System.currentTimeMillis();
        return new Copier.Order(
                tables,
                _ -> List.of(),
                _ -> hold.isUnbroken(),
                damaged -> new BackupFile.Header(
                        map.revision(),
                        wallMillis,
                        highestVersion(tables.values()),
                        tables.size() - damaged.size(),
                        lineage,
                        settings(),
                        lasting(damaged),
                        damaged.stream().sorted().toList(),
                        null));
    }
}
