package almanac.engine.catalog;

import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * There in a cluster that may have lost writes, since it was recovered from a backup or forced to start. A recovery makes every
 * table jump. A forced start can't write to the store, so a builder has each table jump afterwards, unless a write does that first.
 *
 * @param version the version that tables jump to, above all that can have been given out before
 */
public record Recovered(long version) {
    public static final Family<Recovered> FAMILY = Family.of("recovered", Recovered.class);

    /** Each commit of a table waits for two rounds of syncs. This is four years of a thousand a second. */
    public static final long LEAST_JUMP = 1L << 37;

    /**
     * Far above a version that is known to have been used. For jumps that left no trace, it is also at least the time in
     * microseconds: no table commits a million times a second, so no cluster catches up with the clock.
     */
    public static Recovered above(long used, long wallMillis) {
        return new Recovered(Math.max(wallMillis * 1000, used + LEAST_JUMP));
    }

    /** The records by which that map goes on after a forced start, in place of any with the same keys. */
    public static List<Change> ofForcedStart(Changes map, long revision, long wallMillis) {
        Map<String, Pointer> tables = Pointer.FAMILY.in(map);
        long used = Stream.concat(
                        tables.values().stream().map(Pointer::version),
                        FAMILY.in(map).values().stream().map(Recovered::version))
                .reduce(0L, Math::max);
        Recovered jump = above(used, wallMillis);
        Map<String, LostVersions> earlier = LostVersions.FAMILY.in(map);
        LostVersions ofOthers = earlier.getOrDefault(LostVersions.OTHER_TABLES, LostVersions.NONE);
        List<Change> records = new ArrayList<>();
        records.add(new Change(FAMILY.key(""), revision, FAMILY.encoder().apply(jump)));
        records.add(jump.lost(LostVersions.OTHER_TABLES, LostVersions.NONE, 0, revision));
        tables.forEach((name, pointer) ->
                records.add(jump.lost(name, earlier.getOrDefault(name, ofOthers), pointer.version(), revision)));
        return records;
    }

    private Change lost(String name, LostVersions earlier, long kept, long revision) {
        LostVersions lost = earlier.with(new LostVersions.Gap(kept, version));
        return new Change(
                LostVersions.FAMILY.key(name),
                revision,
                LostVersions.FAMILY.encoder().apply(lost));
    }

    /** Whether a higher version than this one may be a lost one, which a copy that is cut off can still have. */
    public static boolean mayHaveLostAfter(Catalog catalog, long version) {
        Recovered recovered = catalog.get(FAMILY, "");
        return recovered != null && version < recovered.version;
    }

    /** A name that never was a table has only outcomes, and makes its jump with its first commit. */
    public boolean isDueFor(Table table) {
        return table.version() > 0 && table.version() < version;
    }

    /** The same rows and edits at this version, for a table from a backup, which has no history. */
    public Table jump(Table table, long revision, long wallMillis) {
        Snapshot was = table.snapshot();
        Base base = new Base(version, version, table.base().content(), List.of(), version)
                .with(table.lineage().deliveries())
                .with(table.standing())
                .countingMergesOf(table.base());
        Commit commit = new Commit(Commit.Kind.RECOVER, revision, wallMillis, List.of(), 0, 0, Commit.NO_CHANGE);
        return new Table(
                new Snapshot(
                        version,
                        was.seed(),
                        base.encode(),
                        was.edits(),
                        was.outcomes(),
                        was.purgedThrough(),
                        was.forgottenThrough(),
                        commit,
                        List.of()),
                base);
    }
}
