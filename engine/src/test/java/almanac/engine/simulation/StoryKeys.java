package almanac.engine.simulation;

import almanac.engine.core.KeyChoice;
import almanac.engine.protocol.Edit;
import almanac.format.cells.KeyKind.Match;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * The kind of key that all tables of a story have. The model knows keys in their stored form, which is how files and
 * puts spell them. Lookups and other edits spell them otherwise.
 */
enum StoryKeys {
    PLAIN(Match.EXACT),
    /** The second column is {@link #ZONE}, which the model takes as the end of the first. */
    PAIRS(Match.EXACT),
    CASELESS(Match.IGNORE_CASE),
    RANGES(Match.CIDR);

    static final String ZONE = "zone";
    private static final Set<String> KEY_NAMES = Set.of("id", "sku");

    final Match match;

    StoryKeys(Match match) {
        this.match = match;
    }

    static StoryKeys current() {
        return World.current().keys;
    }

    /** Of every three ranges, the second lies inside the first. */
    String key(int index) {
        if (this == RANGES) {
            return List.of("10.%d.0.0/16", "10.%d.1.0/24", "2001:db8:1%d::/48")
                    .get(index % 3)
                    .formatted(index / 3);
        }
        return (index % 3 == 0 ? "a-longer-key-" : "k") + index + (this == PAIRS ? ",z" : "");
    }

    String unique(int number) {
        return this == RANGES ? "fd00::1" + number + "/128" : "once-" + number + (this == PAIRS ? ",z" : "");
    }

    /** Null where the plain option says all. */
    KeyChoice choice(String column) {
        return this == PLAIN ? null : new KeyChoice(column == null ? null : columns(List.of(column)), match);
    }

    KeyChoice ofNewTable(String column) {
        return new KeyChoice(columns(List.of(column)), match);
    }

    /** The table's columns, from the model's. */
    List<String> columns(List<String> names) {
        return names.stream()
                .flatMap(name -> (this == PAIRS && KEY_NAMES.contains(name.toLowerCase(Locale.ROOT))
                                ? List.of(name, ZONE)
                                : List.of(name))
                        .stream())
                .toList();
    }

    /** Makes a table's whole row the model's. */
    static void joinKey(Map<String, String> row) {
        String zone = row.remove(ZONE);
        if (zone != null) {
            KEY_NAMES.forEach(name -> row.computeIfPresent(name, (_, first) -> first + "," + zone));
        }
    }

    Edit respelled(Edit edit) {
        return edit.op() == Edit.Op.PUT
                ? edit
                : new Edit(edit.op(), respelled(edit.key()), edit.row(), edit.ifMatch(), edit.ifAbsent())
                        .expiringIn(edit.expiresIn());
    }

    /** What a lookup sends for a key. For a range, that is an address in it. */
    String asked(String key) {
        return this == RANGES ? key.replaceAll("0?/.*", "7") : respelled(key);
    }

    /** The key of the row that such a lookup finds, if any does. */
    String found(String key, Set<String> present) {
        return this == RANGES && !present.contains(key) ? key.replace(".1.0/24", ".0.0/16") : key;
    }

    private String respelled(String key) {
        return switch (this) {
            case PLAIN -> key;
            case PAIRS -> key.replace(",z", ",\"z\"");
            case CASELESS, RANGES -> key.toUpperCase(Locale.ROOT).replace(".0/", ".9/");
        };
    }
}
