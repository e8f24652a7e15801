package almanac.server.backup;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.catalog.Family;
import almanac.engine.catalog.Identity;
import almanac.engine.catalog.Level;
import almanac.engine.catalog.LostVersions;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Recovered;
import almanac.engine.port.PointerStore;
import almanac.engine.tenant.Token;
import java.security.SecureRandom;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The map with which a recovered cluster starts: the backup's, on a new line of history and with its tokens suspended. */
final class RecoveredRecords {
    private final Map<String, byte[]> saved;
    private final Map<String, byte[]> records;
    private final long version;

    RecoveredRecords(BackupFile.Header header, long version) {
        this.saved = header.records();
        this.records = new TreeMap<>(saved);
        this.version = version;
        records.keySet().removeIf(key -> key.startsWith(LostVersions.FAMILY.prefix()));
        put(LostVersions.FAMILY, LostVersions.OTHER_TABLES, LostVersions.NONE.with(new LostVersions.Gap(0, version)));
        put(Recovered.FAMILY, "", new Recovered(version));
        put(Identity.FAMILY, "", Identity.newLine(header.lineage().cluster(), new SecureRandom()::nextLong));
        put(Level.FAMILY, "", new Level(header.level()));
        put(Lineage.ORIGIN, "", header.lineage());
        replaceAll(Token.FAMILY, Token::suspend);
    }

    void addTable(String name, Pointer pointer, long backedUpVersion) {
        put(Pointer.FAMILY, name, pointer);
        LostVersions earlier = requireNonNullElse(
                lostEarlier(name), requireNonNullElse(lostEarlier(LostVersions.OTHER_TABLES), LostVersions.NONE));
        put(LostVersions.FAMILY, name, earlier.with(new LostVersions.Gap(backedUpVersion, version)));
    }

    <T> void replaceAll(Family<T> family, UnaryOperator<T> change) {
        records.replaceAll((key, value) -> key.startsWith(family.prefix())
                ? family.encoder().apply(change.apply(family.decoder().apply(value)))
                : value);
    }

    long suspendedTokens() {
        return records.entrySet().stream()
                .filter(record -> record.getKey().startsWith(Token.FAMILY.prefix()))
                .filter(record ->
                        Token.FAMILY.decoder().apply(record.getValue()).isSuspended())
                .count();
    }

    PointerStore.Changes at(long revision) {
        return new PointerStore.Changes(
                revision,
                true,
                records.entrySet().stream()
                        .map(record -> new PointerStore.Change(record.getKey(), revision, record.getValue()))
                        .toList());
    }

    private @Nullable LostVersions lostEarlier(String name) {
        byte[] record = saved.get(LostVersions.FAMILY.key(name));
        return record == null ? null : LostVersions.FAMILY.decoder().apply(record);
    }

    private <T> void put(Family<T> family, String name, T value) {
        records.put(family.key(name), family.encoder().apply(value));
    }
}
