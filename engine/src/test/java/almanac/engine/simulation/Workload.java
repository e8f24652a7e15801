package almanac.engine.simulation;

import almanac.engine.core.KeyChoice;
import almanac.engine.core.TableName;
import almanac.engine.protocol.Duplicates;
import almanac.engine.protocol.RuleOptions;
import almanac.engine.protocol.UploadOptions;
import almanac.format.cells.Schema;
import almanac.format.rule.Terms;
import almanac.reference.Edited;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** What the clients of one seed share: the tables, and the choices of keys, values, files and options. */
final class Workload {
    static final List<String> COLUMNS = List.of("a", "b", "c", "d");

    /** The time that a cluster without faults may lose. */
    private static final long CALM_LOST_MILLIS = 3000;

    final Cluster cluster;
    final Dice dice;
    final boolean hasFaults;
    final Auditor auditor;
    final Replies replies;
    final Client client;
    final Readers readers;
    final List<Ledger> tables;
    final List<Runnable> lastChecks = new ArrayList<>();

    /** Whether most uploads are {@link NightlyFiles}. */
    final boolean isNightly;

    /** Whether those are mostly merges and repeats of one small table, which meet each other and settle its edits. */
    final boolean hasFeeds;

    final int keys;

    /** Of the replaces. */
    double reviewedShare = 0.25;

    private final Map<TableName, Ask> recentAsks = new HashMap<>();
    private int uniques;

    Workload(Cluster cluster, boolean hasFaults, boolean isNightly, boolean hasFeeds, Map<String, Integer> tally) {
        this.cluster = cluster;
        this.dice = cluster.world.dice;
        this.hasFaults = hasFaults;
        this.isNightly = isNightly;
        this.hasFeeds = hasFeeds;
        auditor = new Auditor(cluster);
        auditor.sender = () -> dice.oneOf("nightly", "nightly", "nightly", "export", "");
        replies = new Replies(auditor);
        client = new Client(cluster, tally);
        readers = new Readers(this);
        keys = hasFeeds ? dice.oneOf(5, 12, 40) : isNightly ? dice.oneOf(40, 80) : dice.oneOf(4, 4, 20, 20, 80, 160);
        tables = IntStream.range(0, hasFeeds ? 1 : dice.oneOf(1, 2, 3))
                .mapToObj(index -> auditor.ledger(new TableName("acme", "t" + index)))
                .toList();
        if (!hasFaults) {
            tables.forEach(table -> table.mergeHours.lostMillis = CALM_LOST_MILLIS);
        }
    }

    void atTheEnd(Runnable check) {
        lastChecks.add(check);
    }

    void remember(Ask ask) {
        recentAsks.put(ask.table(), ask);
    }

    Ask recentAsk(Ledger ledger) {
        return recentAsks.get(ledger.name);
    }

    Ledger anyTable() {
        return dice.among(tables);
    }

    String anyKey() {
        return key(dice.below(keys));
    }

    String uniqueKey() {
        return StoryKeys.current().unique(uniques++);
    }

    /** Few, so that an edit and a file often happen to agree. */
    String anyValue() {
        return hasFeeds
                ? dice.oneOf("1", "2", "2", "3")
                : dice.oneOf("", "1", "2", "3", "é", "007", "a value that is longer than the others");
    }

    long recentVersion(long latest) {
        return latest + 1 - dice.spread(latest + 2);
    }

    long anyBase(Model table) {
        return dice.chance(0.05) ? table.version() + 50 : recentVersion(table.version());
    }

    /** Mostly the table's own columns. */
    Model shapeFor(Model table) {
        if (table.exists() && dice.chance(0.75)) {
            return Model.of(table.key(), table.columns(), Map.of());
        }
        Set<String> columns = new TreeSet<>(COLUMNS);
        columns.removeIf(column -> dice.chance(table.columns().contains(column) ? 0.15 : 0.4));
        return Model.of(dice.chance(0.1) ? "sku" : "id", columns, Map.of());
    }

    /** In any order and letter case, but with the key first. */
    List<String> headerFor(Model shape) {
        List<String> header = dice.shuffled(shape.columns());
        header.addFirst(shape.key());
        header.replaceAll(column -> dice.chance(0.1) ? column.toUpperCase(Locale.ROOT) : column);
        return header;
    }

    Terms.OnClash anyOnClash() {
        return dice.chance(0.6) ? null : dice.oneOf(Terms.OnClash.values());
    }

    /** A file that is mostly like the previous one, as a nightly file is, or like an export, or like an older file. */
    Intent.Replace anyUpload(Ledger ledger) {
        Model table = ledger.now();
        Map<String, Map<String, String>> source = dice.oneOf(
                table.file(),
                table.file(),
                table.rows(),
                ledger.at(Math.max(0, table.replacedAt() - 1)).file());
        Map<String, String> renames = anyRenames(table);
        Model shape = shapeFor(table.renamed(renames));
        double change = dice.oneOf(0.0, 0.1, 0.5);
        double size = dice.chance(0.05) ? 0 : 0.7;
        int span = dice.chance(0.1) ? dice.below(keys) + 1 : keys;
        List<Map<String, String>> rows = new ArrayList<>();
        for (int index = 0; index < span && size > 0; index++) {
            Map<String, String> old =
                    Edited.not(source.get(key(index))).renamed(renames).row();
            if (source.isEmpty() || dice.chance(change) ? dice.chance(size) : old != null) {
                rows.add(row(shape, key(index), old, change));
            }
        }
        if (!rows.isEmpty() && dice.chance(0.15)) {
            Map<String, String> twin = dice.among(rows);
            rows.add(row(shape, twin.get(shape.key()), twin, 0.3));
        }
        boolean namesKey = dice.chance(0.3);
        RuleOptions rule = anyRule(rows, renames);
        RuleOptions asked = dice.chance(0.2) ? rule.overwritingMerges() : rule;
        boolean isDry = dice.chance(0.12);
        UploadOptions options = new UploadOptions(
                namesKey ? shape.key() : null,
                dice.chance(0.2) ? anyBase(table) : null,
                dice.oneOf(null, null, null, false, false, true),
                dice.oneOf(null, null, null, false, true),
                isDry,
                dice.chance(0.9),
                dice.oneOf(Duplicates.values()),
                dice.chance(0.3),
                dice.chance(0.7),
                null,
                null,
                null,
                isDry ? asked : maybeReviewed(asked),
                keyOf(shape, namesKey),
                null);
        List<String> header = namesKey ? dice.shuffled(headerFor(shape)) : headerFor(shape);
        return new Intent.Replace(
                options,
                shape.key(),
                new ArrayList<>(List.of(new Csv(header, dice.shuffled(rows), dice.chance(0.03), dice.chance(0.15)))));
    }

    RuleOptions maybeReviewed(RuleOptions ofReplace) {
        return dice.chance(reviewedShare) ? ofReplace.reviewed() : ofReplace;
    }

    /** Some keys, with the previous file's rows, the table's or new ones. */
    Intent.Replace anyMerge(Ledger ledger) {
        Model table = ledger.now();
        Intent.Replace like = anyUpload(ledger);
        Model shape = table.exists() && dice.chance(0.9) ? table : shapeFor(table);
        boolean deletes = dice.chance(0.6);
        List<Map<String, String>> rows = new ArrayList<>();
        for (long count = dice.chance(0.03) ? 0 : dice.spread(keys); count > 0; count--) {
            String key = anyKey();
            Map<String, String> row =
                    row(shape, key, dice.oneOf(table.file(), table.rows()).get(key), 0.3);
            row.put(Csv.DELETE_COLUMN, dice.oneOf("", "", "", "0", "false", "1", "true"));
            if (dice.chance(0.1)
                    || rows.stream().noneMatch(other -> other.get(shape.key()).equals(key))) {
                rows.add(row);
            }
        }
        List<String> header = headerFor(shape);
        if (deletes) {
            header.add(1 + dice.below(header.size()), Csv.DELETE_COLUMN);
        }
        UploadOptions options = like.options();
        RuleOptions rule = anyRule(rows, Map.of());
        return new Intent.Replace(
                new UploadOptions(
                        null,
                        options.base(),
                        options.refuse(),
                        options.overwriteEdits(),
                        options.dryRun(),
                        options.create(),
                        options.duplicates(),
                        options.allowEmpty(),
                        options.allowSchemaChange(),
                        null,
                        null,
                        null,
                        new RuleOptions(
                                rule.onClash(),
                                rule.allowShrink(),
                                rule.expectRows(),
                                null,
                                RuleOptions.Mode.MERGE,
                                deletes ? Csv.DELETE_COLUMN : null),
                        keyOf(shape, false),
                        null),
                shape.key(),
                new ArrayList<>(List.of(new Csv(header, rows, dice.chance(0.03), dice.chance(0.15)))));
    }

    /** A recent version's rows with a few changes, to be saved as edits. */
    Intent.Replace anyChangedExport(Ledger ledger) {
        Model base = ledger.at(Math.clamp(
                recentVersion(ledger.now().version()), 0, ledger.now().version()));
        Model shape = base.exists() && dice.chance(0.95) ? base : shapeFor(base);
        Map<String, Map<String, String>> rows = new TreeMap<>();
        base.rows().forEach((key, row) -> rows.put(key, row(shape, key, row, 0)));
        for (int change = dice.below(6); change > 0; change--) {
            rows.compute(anyKey(), (key, row) -> dice.chance(0.25) ? null : row(shape, key, row, 0.5));
        }
        return new Intent.Replace(
                new UploadOptions(
                        null,
                        base.version(),
                        dice.chance(0.05) ? Boolean.TRUE : null,
                        null,
                        dice.chance(0.1),
                        true,
                        Duplicates.REFUSE,
                        dice.chance(0.3),
                        false,
                        null,
                        null,
                        null,
                        new RuleOptions(null, null, null, null, RuleOptions.Mode.EDITS, null),
                        keyOf(shape, false),
                        null),
                shape.key(),
                new ArrayList<>(
                        List.of(new Csv(headerFor(shape), dice.shuffled(rows.values()), false, dice.chance(0.15)))));
    }

    /** A recent version's rows under its own names, as a replace or a merge that declares it and keeps what came since. */
    Intent.Replace anyOldFile(Ledger ledger) {
        Intent.Replace export = anyChangedExport(ledger);
        UploadOptions like = export.options();
        RuleOptions rule = dice.chance(0.7)
                ? new RuleOptions(null, null, null, null, RuleOptions.Mode.MERGE, null)
                : maybeReviewed(RuleOptions.UNSTATED);
        UploadOptions options = new UploadOptions(
                null,
                like.base(),
                false,
                null,
                false,
                true,
                Duplicates.REFUSE,
                like.allowEmpty(),
                dice.chance(0.5),
                null,
                null,
                null,
                rule,
                like.keyChoice(),
                null);
        return new Intent.Replace(options, export.key(), export.parts());
    }

    /** Seldom any. Two columns may swap their names. */
    private Map<String, String> anyRenames(Model table) {
        if (!table.exists() || dice.chance(0.88)) {
            return Map.of();
        }
        if (table.columns().isEmpty() || dice.chance(0.2)) {
            return Map.of(table.key(), table.key().equals("id") ? "sku" : "id");
        }
        String from = dice.among(List.copyOf(table.columns()));
        String to = dice.among(
                COLUMNS.stream().filter(column -> !column.equals(from)).toList());
        return new TreeMap<>(table.columns().contains(to) ? Map.of(from, to, to, from) : Map.of(from, to));
    }

    private RuleOptions anyRule(List<Map<String, String>> rows, Map<String, String> renames) {
        return new RuleOptions(
                anyOnClash(),
                dice.oneOf(null, null, null, false, true),
                dice.chance(0.1) ? Long.valueOf(rows.size()) : null,
                renames.isEmpty()
                        ? null
                        : renames.entrySet().stream()
                                .map(name -> name.getKey() + ":" + name.getValue())
                                .toList(),
                null,
                null);
    }

    Intent.Replace withAnotherRow(Intent.Replace replace) {
        Csv file = replace.parts().getFirst();
        List<Map<String, String>> rows = new ArrayList<>(file.rows());
        Set<String> columns = new TreeSet<>(Schema.folded(file.header().stream()));
        rows.add(row(Model.of(replace.key(), columns, Map.of()), uniqueKey(), null, 1));
        rows.getLast().put(Csv.DELETE_COLUMN, "");
        return new Intent.Replace(
                replace.options(), replace.key(), List.of(new Csv(file.header(), rows, file.ragged())));
    }

    /** Each part has the columns after the first in an order of its own. */
    List<Csv> split(Csv file) {
        int count = 1 + dice.below(3);
        List<Csv> parts = new ArrayList<>();
        for (int part = 0, size = file.rows().size(); part < count; part++) {
            List<String> header =
                    dice.shuffled(file.header().subList(1, file.header().size()));
            header.addFirst(file.header().getFirst());
            parts.add(new Csv(
                    header,
                    file.rows().subList(size * part / count, size * (part + 1) / count),
                    file.ragged() && part == 0,
                    file.unended() && part == 0));
        }
        return parts;
    }

    Map<String, String> row(Model shape, String key, Map<String, String> old, double change) {
        Map<String, String> row = Model.project(Objects.requireNonNullElse(old, Map.of()), shape.columns());
        row.replaceAll((_, value) -> old == null || dice.chance(change) ? anyValue() : value);
        row.put(shape.key(), key);
        return row;
    }

    static String key(int index) {
        return StoryKeys.current().key(index);
    }

    /** Where a file doesn't name its key, only a pair must. */
    static KeyChoice keyOf(Model shape, boolean named) {
        StoryKeys keys = StoryKeys.current();
        return keys.choice(named || keys == StoryKeys.PAIRS ? shape.key() : null);
    }
}
