package almanac.engine.protocol;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Unsound;
import almanac.engine.catalog.Versioned;
import almanac.engine.cluster.Members;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import java.util.Comparator;
import java.util.List;

/** Which builders should take a table's uploads. One whose scratch disk fails says so in the map, and comes last. */
public record Builders(Members members, Catalog catalog) {
    /** More than a sender's link keeps busy. Each of them opens a nightly file's previous one, and keeps that on its disk. */
    private static final int MOST_SHARING = 8;

    /** Any thread. */
    public List<String> ranked(TableName table) {
        return members.liveFirst(members.ranked(Role.BUILD, table.toString()).stream()
                .sorted(Comparator.comparing(builder -> !isSound(builder)))
                .sorted(Comparator.comparing(members::isCutOff))
                .toList());
    }

    /** Those that take the parts of a table's uploads, with the one that commits them first. Any thread. */
    public List<String> sharing(TableName table) {
        List<String> ranked = ranked(table);
        List<String> fit =
                ranked.stream().filter(this::isFit).limit(MOST_SHARING).toList();
        return fit.isEmpty() ? List.of(ranked.getFirst()) : fit;
    }

    private boolean isFit(String builder) {
        return members.isWorthWaitingFor(builder)
                && !members.isLeaving(builder)
                && !members.isSlow(builder)
                && isSound(builder)
                && !Draining.includes(catalog, builder);
    }

    public boolean isSound(String builder) {
        return !Unsound.includes(catalog, builder);
    }

    public void mark(String builder, boolean sound) {
        Versioned<Unsound> mark = catalog.read(Unsound.FAMILY, builder);
        if (sound != (mark.value() == null)) {
            catalog.swap(new Transaction().replace(mark, sound ? null : new Unsound()));
        }
    }
}
