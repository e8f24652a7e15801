package almanac.engine.protocol;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.cluster.Members;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import java.util.Comparator;
import java.util.List;

/** Which builder should take a table's uploads. One whose scratch disk fails says so in the map, and comes last. */
public record Builders(Members members, Catalog catalog) {
    /** Marks a builder, by its id. */
    record Unsound() {
        static final Family<Unsound> FAMILY = Family.of("unsound/", Unsound.class);
    }

    /** Any thread. */
    public List<String> ranked(TableName table) {
        return members.liveFirst(members.ranked(Role.BUILD, table.toString()).stream()
                .sorted(Comparator.comparing(builder -> !isSound(builder)))
                .sorted(Comparator.comparing(members::isCutOff))
                .toList());
    }

    public boolean isSound(String builder) {
        return !catalog.has(Unsound.FAMILY.key(builder));
    }

    public void mark(String builder, boolean sound) {
        Versioned<Unsound> mark = catalog.read(Unsound.FAMILY, builder);
        if (sound != (mark.value() == null)) {
            catalog.swap(new Transaction().replace(mark, sound ? null : new Unsound()));
        }
    }
}
