package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;

import almanac.engine.Engine;
import almanac.engine.Tables;
import almanac.engine.admit.Charge;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Page;
import almanac.engine.core.Role;
import almanac.engine.history.Activity;
import almanac.engine.history.Reads;
import almanac.engine.lookup.Answer;
import almanac.engine.lookup.Lookups;
import almanac.engine.protocol.UploadResult;
import almanac.format.cells.Keys;
import almanac.format.keyed.EntryTags;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Table;
import almanac.format.snapshot.Tenure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The reads by which twins are compared. Listings are sorted, since their order is the hash's. */
final class TwinReads {
    /** One of these follows each step, beside the lookups, the export and the held edits. */
    private final List<Runnable> occasional = List.of(
            this::earlierExport,
            this::earlierRows,
            this::pagedRows,
            this::clashes,
            this::clashCount,
            this::marks,
            this::commits,
            this::changes);

    private final Twin twin;
    private final Dice dice;
    private final List<String> keys;

    /** The last at which the table was there. */
    long version;

    @Nullable
    Tenure tenure;

    TwinReads(Twin twin, Dice dice, List<String> keys) {
        this.twin = twin;
        this.dice = dice;
        this.keys = keys;
    }

    /** Returns the table's export, or null if there is no table. */
    @Nullable
    Export afterStep() {
        Tables.Description described = read(
                "describe",
                engine -> engine.tables().describe(TABLE),
                table -> List.of(
                        table.table().version(),
                        table.table().schema(),
                        table.oldestVersion(),
                        table.settings().policy(),
                        table.table().deliveries().source()));
        if (described != null) {
            version = described.table().version();
            tenure = described.table().lineage().tenure();
            tally(described.table().base());
            twin.cluster.with(Role.SERVE).forEach(this::lookUp);
        }
        heldEdits(false);
        dice.among(occasional).run();
        return export(null);
    }

    @Nullable
    Export export(@Nullable Long asked) {
        return read(
                "export at " + asked,
                engine -> {
                    Export export = new Export(twin.cluster.outside, 0);
                    export.read(engine, TABLE, asked);
                    return export;
                },
                export -> sorted(Stream.concat(Stream.of(export.version, export.schema), export.rows.stream())
                        .toList()));
    }

    /** The end of a long one is worked out from the version before the upload, and expires with that. */
    void report(UploadResult upload) {
        Tables.Description table =
                read("oldest version", engine -> engine.tables().describe(TABLE), Tables.Description::oldestVersion);
        if (table == null || (upload.version() <= table.oldestVersion() && upload.preview() == null)) {
            return;
        }
        int limit = anyLimit();
        list(
                "report of version " + upload.version(),
                engine -> paged(
                        engine,
                        (cursor, charge) ->
                                engine.builder().log().report(TABLE, upload.upload(), cursor, limit, charge)));
    }

    /** Mostly a recent one. */
    long anyVersion() {
        return Math.max(0, version + 1 - dice.spread(12));
    }

    private void lookUp(Machine node) {
        Lookups.Lookup lookup = new Lookups.Lookup(TABLE, Keys.of(asked()), version, Lookups.MAX_WAIT_MILLIS);
        twin.read("lookup", List.of(node), engine -> Readers.lookUp(engine, lookup), this::shown);
    }

    private Object shown(Answer answer) {
        Stream<String> rows = IntStream.range(0, keys.size())
                .mapToObj(index -> keys.get(index) + "=" + answer.rows().cells(index));
        return Stream.concat(Stream.of(answer.version(), answer.schema()), rows).toList();
    }

    private void earlierExport() {
        export(anyVersion());
    }

    private void earlierRows() {
        long at = anyVersion();
        list(
                "rows at " + at,
                engine -> Readers.charged(engine, charge -> engine.reads().rowsAt(TABLE, at, asked(), charge)));
    }

    private void pagedRows() {
        int limit = anyLimit();
        list(
                "pages",
                engine -> paged(
                        engine,
                        (cursor, charge) -> engine.reads()
                                .rows(TABLE, cursor, limit, charge)
                                .rows()));
    }

    private void clashes() {
        heldEdits(true);
    }

    private void clashCount() {
        read(
                "count of clashes",
                engine -> {
                    Table table = engine.tables().describe(TABLE).table();
                    Long count = Activity.of(engine.node(), engine.budget(), TABLE, table)
                            .clashes();
                    if (count == null) {
                        throw ErrorCode.UNAVAILABLE.because("The clashes can't be counted now.");
                    }
                    return count;
                },
                count -> count);
    }

    private void heldEdits(boolean onlyClashes) {
        int limit = anyLimit();
        list(
                onlyClashes ? "clashes" : "held edits",
                engine -> HeldEdits.read(engine, TABLE, onlyClashes, limit).stream()
                        .map(edit -> Arrays.asList(
                                edit.key(),
                                edit.row(),
                                edit.fileRow(),
                                edit.columns(),
                                edit.put(),
                                edit.clash(),
                                edit.version(),
                                actorOf(edit.tags().author()),
                                edit.tags().expiry() != null))
                        .toList());
    }

    private static @Nullable String actorOf(EntryTags.@Nullable Author author) {
        return author == null ? null : author.actor();
    }

    private void marks() {
        list(
                "marks",
                engine -> Readers.charged(engine, charge -> engine.reads().editMarks(TABLE, keys, charge)).stream()
                        .map(mark -> List.of(
                                mark.key(),
                                mark.columns(),
                                mark.put(),
                                mark.clash(),
                                mark.version(),
                                mark.expiry() != null))
                        .toList());
    }

    private void commits() {
        int limit = anyLimit();
        list(
                "history",
                engine ->
                        paged(engine, (cursor, charge) -> engine.reads().commits(TABLE, cursor, limit, charge)).stream()
                                .map(made -> List.of(
                                        made.version(),
                                        made.commit().kind(),
                                        made.commit().rows(),
                                        made.commit().tokens()))
                                .toList());
    }

    private void changes() {
        long after = anyVersion();
        String key = dice.chance(0.5) ? keys.get(dice.below(5)) : null;
        int limit = anyLimit();
        list(
                "changes after " + after,
                engine -> Readers.charged(engine, charge -> {
                    List<Reads.Change> all = new ArrayList<>();
                    Reads.Changes page = engine.reads().changes(TABLE, after, key, limit, 0, charge);
                    all.addAll(page.changes());
                    while (page.rest() != null || page.more()) {
                        page = page.rest() != null
                                ? page.rest().get()
                                : engine.reads().changes(TABLE, page.through(), key, limit, 0, charge);
                        all.addAll(page.changes());
                    }
                    return all.stream()
                            .map(change -> Arrays.asList(
                                    change.version(),
                                    change.commit().kind(),
                                    change.key(),
                                    change.row(),
                                    change.partial(),
                                    change.followsClear(),
                                    actorOf(change.author())))
                            .toList();
                }));
    }

    /** So that the test can tell that its histories reach these. */
    private void tally(Base now) {
        if (!now.file().differences().isEmpty()) {
            twin.client.tally.merge("differences", 1, Integer::sum);
        }
        if (now.file().shards() > 1) {
            twin.client.tally.merge("shards", 1, Integer::sum);
        }
        if (now.foldedAt() > 0) {
            twin.client.tally.merge("folds", 1, Integer::sum);
        }
    }

    private List<String> asked() {
        return keys.stream().map(StoryKeys.current()::asked).toList();
    }

    /** Each twin has its own. */
    private int anyLimit() {
        return twin.cluster.world.dice.oneOf(5, 30, 1000);
    }

    private void list(String what, Function<Engine, List<?>> request) {
        read(what, request, TwinReads::sorted);
    }

    private <T> @Nullable T read(String what, Function<Engine, T> request, Function<T, Object> shown) {
        return twin.read(what, twin.cluster.with(Role.BUILD), request, shown);
    }

    private static <T> List<T> paged(Engine engine, BiFunction<@Nullable String, Charge, Page<T>> request) {
        List<T> all = new ArrayList<>();
        String cursor = null;
        do {
            String from = cursor;
            Page<T> page = Readers.charged(engine, charge -> request.apply(from, charge));
            all.addAll(page.items());
            cursor = page.next();
        } while (cursor != null);
        return all;
    }

    private static List<String> sorted(List<?> items) {
        return items.stream().map(String::valueOf).sorted().toList();
    }
}
