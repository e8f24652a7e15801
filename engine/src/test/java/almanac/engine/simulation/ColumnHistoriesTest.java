package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.core.ColumnRule;
import almanac.engine.core.ErrorCode;
import almanac.engine.protocol.UploadResult;
import almanac.format.cells.ColumnChange;
import almanac.format.cells.Rename;
import almanac.reference.Seeds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Random histories of columns, judged by {@link HiddenColumns}. Each cell tells which column it was written for. */
class ColumnHistoriesTest {
    private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");
    private static final int STEPS = 60;
    /** Each rule has a {@code max_length} of its own, from this up. */
    private static final long SHORTEST = 20;

    private static final String TOO_LONG = "x".repeat(200);

    @Test
    void cellsEditsAndRulesStayWithTheirColumns() {
        Map<String, Integer> met = new TreeMap<>();
        Seeds.fixed(1, 15)
                .andFresh(5)
                .playUntilMet(
                        met,
                        seed -> {
                            Consumer<Scene> script = scene -> new Story(scene, new Dice(seed), met).play();
                            if (seed % 3 == 0) {
                                Scene.largeForADay(script);
                            } else {
                                Scene.small(script);
                            }
                        },
                        "undo of a restore with renames",
                        "kept under a free name",
                        "undo refused",
                        "undo would hide cells",
                        "merge over renames",
                        "upload keeps a column",
                        "upload loses a column",
                        "patch comes back",
                        "rule comes back");
    }

    /** An upload in parts, with its cells by id, and the columns that the table had ever had. */
    private record Open(long id, boolean isMerge, Map<String, String> row, HiddenColumns at, Set<String> known) {}

    private record Change(
            UploadResult result, Map<String, String> before, Map<String, String> after, Set<String> writtenSince) {}

    private static final class Story {
        final Scene scene;
        final Dice dice;
        final Map<String, Integer> met;
        final Map<String, Long> rules = new HashMap<>();
        /** By version, those of the last two tenures. */
        final TreeMap<Long, HiddenColumns> past = new TreeMap<>();

        HiddenColumns table = new HiddenColumns();
        final Set<String> known = new TreeSet<>();
        int counter;

        UploadResult last;
        boolean isLastARestore;
        // What came since that one.
        final Set<String> laterPatches = new TreeSet<>();
        final List<Change> laterChanges = new ArrayList<>();
        final List<Merge> laterMerges = new ArrayList<>();

        Open open;
        final Set<String> changedWhileOpen = new TreeSet<>();

        private record Merge(Map<String, String> row, Set<String> shown) {}

        Story(Scene scene, Dice dice, Map<String, Integer> met) {
            this.scene = scene;
            this.dice = dice;
            this.met = met;
        }

        void play() {
            scene.auditor.stop();
            List.of("a", "b").forEach(name -> table.names.put(newId(), name));
            sendFile(List.of());
            last = null;
            check();
            List<Runnable> steps = List.of(
                    this::replace,
                    this::replace,
                    this::change,
                    this::change,
                    this::undoChange,
                    this::patch,
                    this::patch,
                    this::setRule,
                    this::swapAroundAMerge,
                    this::removeAndBringBack,
                    this::restore,
                    this::undo,
                    this::openOrCommit,
                    this::openOrCommit);
            for (int step = 0; step < STEPS; step++) {
                inTurn(dice.among(steps));
            }
        }

        void inTurn(Runnable... steps) {
            for (Runnable step : steps) {
                step.run();
                check();
            }
        }

        void check() {
            Export export = scene.outside.await(scene.export(null, 0));
            Map<String, Map<String, String>> rows = new TreeMap<>();
            export.rows.forEach(row -> {
                Map<String, String> cells = new TreeMap<>(row);
                rows.put(cells.remove("id"), cells);
            });
            assertThat(rows).isEqualTo(Map.of("patched", table.patchedRow(), "merged", table.byName(table.merged)));

            Map<String, Long> lengths = new TreeMap<>();
            ColumnChangesTest.rules(scene).forEach((name, rule) -> lengths.put(name, rule.maxLength()));
            assertThat(lengths).as("the rules").isEqualTo(table.shownOf(rules));
            past.put(scene.front.engine.node().pointer(TABLE).get().version(), table.copy());
        }

        /** Renames, swaps, removes and adds columns of the model. */
        ColumnChange roll(boolean onlySwaps) {
            Map<String, String> was = Map.copyOf(table.names);
            List<String> removed = new ArrayList<>();
            if (!onlySwaps && dice.chance(0.4) && was.size() > 1) {
                removed.add(table.names.remove(dice.among(table.ids())));
            }
            List<String> targets = new ArrayList<>(onlySwaps ? List.of() : freeNames(was));
            List<String> moving = table.ids().stream()
                    .filter(_ -> onlySwaps || dice.chance(0.5))
                    .toList();
            moving.forEach(id -> targets.add(was.get(id)));
            moving.forEach(id -> table.names.put(id, targets.remove(dice.below(targets.size()))));
            List<Rename> renames = moving.stream()
                    .filter(id -> !was.get(id).equals(table.names.get(id)))
                    .map(id -> new Rename(was.get(id), table.names.get(id)))
                    .toList();

            // In a file, the name of a column that it removes would keep that column.
            List<String> added = new ArrayList<>();
            if (!onlySwaps && dice.chance(0.4) && !targets.isEmpty()) {
                added.add(dice.among(targets));
                table.names.put(newId(), added.getFirst());
            }
            return new ColumnChange(added, removed, renames);
        }

        void replace() {
            ColumnChange change = roll(open != null && dice.chance(0.7));
            if (open != null && !open.isMerge()) {
                open = null;
            }
            sendFile(change.renamed());
        }

        void change() {
            Map<String, String> before = Map.copyOf(table.names);
            ColumnChange change = roll(false);
            if (!before.equals(table.names)) {
                changed(ColumnChangesTest.change(scene, change), before);
            }
        }

        void changed(UploadResult result, Map<String, String> before) {
            laterChanges.add(new Change(result, before, Map.copyOf(table.names), new TreeSet<>()));
            Stream.concat(before.keySet().stream(), table.ids().stream())
                    .filter(id -> before.containsKey(id) != table.names.containsKey(id))
                    .forEach(changedWhileOpen::add);
        }

        void removeAndBringBack() {
            inTurn(this::change, this::patch, this::undoChange);
        }

        void undoChange() {
            if (laterChanges.isEmpty()) {
                return;
            }
            Change change = dice.chance(0.5) ? laterChanges.getLast() : dice.among(laterChanges);
            Map<String, String> before = Map.copyOf(table.names);
            Map<String, String> names = new TreeMap<>(before);
            Set<String> others = new TreeSet<>(before.keySet());
            Stream.concat(change.before().keySet().stream(), change.after().keySet().stream())
                    .filter(id -> !Objects.equals(
                            change.before().get(id), change.after().get(id)))
                    .filter(id -> change.after().containsKey(id) == before.containsKey(id))
                    .forEach(id -> {
                        names.compute(id, (_, _) -> change.before().get(id));
                        others.remove(id);
                    });
            boolean hidesCells =
                    change.writtenSince().stream().anyMatch(id -> before.containsKey(id) && !names.containsKey(id));
            if (names.equals(before) || hidesCells) {
                assertRefused(ErrorCode.CONFLICT, () -> scene.undo(change.result()));
                count("undo would hide cells", hidesCells);
            } else if (!names.isEmpty()) {
                table.show(ColumnIds.withFreeNames(names, others));
                changed(scene.undone(change.result()), before);
                names.keySet().removeAll(before.keySet());
                count("patch comes back", names.keySet().stream().anyMatch(table.patched::containsKey));
                count("rule comes back", names.keySet().stream().anyMatch(rules::containsKey));
            }
        }

        /** Its edited cells never change, so nothing clashes. */
        void sendFile(List<Rename> renames) {
            Map<String, String> filed = new HashMap<>();
            Map<String, String> merged = new HashMap<>();
            for (String id : table.ids()) {
                filed.put(id, table.patched.containsKey(id) ? table.filed.getOrDefault(id, "") : cell(id));
                merged.put(id, cell(id));
            }
            table.meetFile(filed, merged);
            String pairs = renames.stream()
                    .map(rename -> rename.from() + ":" + rename.to())
                    .collect(Collectors.joining(","));
            began(
                    scene.replace(
                            "allow_schema_change=true&on_clash=file" + (pairs.isEmpty() ? "" : "&rename=" + pairs),
                            lines(Map.of("patched", filed, "merged", merged))),
                    false);
        }

        void began(UploadResult result, boolean isRestore) {
            if (result.first() != null) {
                // A file that differs only where a merge stands is a repeat.
                return;
            }
            if (last != null) {
                past.headMap(last.version() - 1).clear();
            }
            last = result;
            isLastARestore = isRestore;
            laterPatches.clear();
            laterChanges.clear();
            laterMerges.clear();
            if (isRestore) {
                open = null;
            }
        }

        void patch() {
            String id = dice.among(table.ids());
            table.patched.put(id, cell(id));
            scene.patch("patched", table.names.get(id) + "=" + table.patched.get(id));
            laterPatches.add(id);
            laterChanges.forEach(change -> change.writtenSince().add(id));
        }

        void setRule() {
            String id = dice.among(table.ids());
            rules.put(id, SHORTEST + ++counter % 150);
            ColumnChangesTest.setRule(
                    scene, table.names.get(id), new ColumnRule(false, null, null, null, null, rules.get(id)));
        }

        void restore() {
            long version = dice.among(List.copyOf(past.keySet()));
            UploadResult result = scene.call(engine ->
                    engine.builder().uploads().restore(TABLE, new Caller("", "r" + ++counter), version, null, null));
            table = past.get(version).copy();
            began(result, true);
        }

        void undo() {
            if (last == null) {
                return;
            }
            HiddenColumns next = past.get(last.version() - 1).copy();
            Set<String> own = Set.copyOf(next.ids());
            Map<String, String> atBase = past.get(last.version()).names;
            Map<String, String> names = new TreeMap<>(next.names);
            Set<String> later = new TreeSet<>();
            names.keySet().removeIf(id -> atBase.containsKey(id) && !table.names.containsKey(id));
            table.names.forEach((id, name) -> {
                if (!atBase.containsKey(id) || (!atBase.get(id).equals(name) && names.containsKey(id))) {
                    names.put(id, name);
                    later.add(id);
                }
            });
            if (names.isEmpty()) {
                return;
            }

            laterPatches.retainAll(table.ids());
            boolean mergesFit = laterMerges.stream()
                    .allMatch(merge -> names.keySet().equals(table.names.keySet())
                            && own.stream().filter(names::containsKey).allMatch(merge.shown()::contains));
            // A cell that the last merge came without may be the undone file's.

            boolean keepsNoCell = laterMerges.isEmpty()
                    || names.keySet().stream()
                            .filter(id -> (atBase.containsKey(id) || next.merged.containsKey(id))
                                    && !laterMerges.getLast().row().containsKey(id))
                            .allMatch(id -> next.merged.getOrDefault(id, "").equals(table.merged.getOrDefault(id, "")));
            if (!mergesFit || !keepsNoCell || !names.keySet().containsAll(laterPatches)) {
                assertRefused(ErrorCode.CONFLICT, () -> scene.undo(last));
                count("undo refused", true);
                return;
            }

            UploadResult result = scene.undone(last);
            next.show(ColumnIds.withFreeNames(names, later));
            count("kept under a free name", !next.names.equals(names));
            count(
                    "undo of a restore with renames",
                    isLastARestore && own.stream().anyMatch(id -> !Objects.equals(names.get(id), table.names.get(id))));
            laterPatches.forEach(id -> next.patched.put(id, table.patched.get(id)));
            laterMerges.forEach(merge -> next.merge(merge.row()));
            table = next;
            began(result, true);
        }

        void swapAroundAMerge() {
            if (open == null) {
                inTurn(this::open, dice.chance(0.5) ? this::replace : this::change, this::openOrCommit);
            }
        }

        void openOrCommit() {
            if (open == null) {
                open();
            } else {
                commit(open);
                open = null;
            }
        }

        /** A merge may have a cell that only a column without a rule takes. */
        void open() {
            boolean isMerge = dice.chance(0.7);
            Map<String, String> row = new TreeMap<>();
            table.ids()
                    .forEach(id ->
                            row.put(id, isMerge && !rules.containsKey(id) && dice.chance(0.5) ? TOO_LONG : cell(id)));
            long id = isMerge
                    ? ColumnChangesTest.openWith(scene, "mode=merge", lines(Map.of("merged", row)))
                    : ColumnChangesTest.openWith(scene, "", lines(Map.of("merged", row, "patched", table.filed)));
            open = new Open(id, isMerge, row, table.copy(), Set.copyOf(known));
            changedWhileOpen.clear();
        }

        void commit(Open upload) {
            Map<String, String> row = new TreeMap<>(upload.row());
            boolean fits = Stream.concat(row.keySet().stream(), table.ids().stream())
                    .allMatch(
                            id -> changedWhileOpen.contains(id) || row.containsKey(id) == table.names.containsKey(id));
            if (!fits) {
                assertRefused(ErrorCode.SCHEMA_MISMATCH, () -> ColumnChangesTest.commit(scene, upload.id()));
                return;
            }

            boolean lacksReturned = table.ids().stream()
                    .anyMatch(id -> !row.containsKey(id) && upload.known().contains(id));
            if (lacksReturned && !upload.isMerge()) {
                assertRefused(ErrorCode.CONFLICT, () -> ColumnChangesTest.commit(scene, upload.id()));

                return;
            }
            UploadResult result = ColumnChangesTest.commit(scene, upload.id());
            count("upload loses a column", row.keySet().retainAll(table.ids()));
            count("upload keeps a column", row.size() < table.names.size());
            count("merge over renames", !upload.at().shownOf(row).equals(table.shownOf(row)));
            if (upload.isMerge()) {
                table.merge(row);
                laterChanges.forEach(change -> change.writtenSince().addAll(known));
                laterMerges.add(new Merge(row, Set.copyOf(table.ids())));
            } else {
                table.meetFile(upload.at().filed, row);
                began(result, false);
            }
        }

        void count(String what, boolean happened) {
            met.merge(what, happened ? 1 : 0, Integer::sum);
        }

        String newId() {
            String id = "column " + ++counter;
            known.add(id);
            return id;
        }

        static List<String> freeNames(Map<String, String> names) {
            return NAMES.stream().filter(name -> !names.containsValue(name)).toList();
        }

        String cell(String id) {
            return id + " #" + ++counter;
        }

        /** With the columns in any order. */
        String[] lines(Map<String, Map<String, String>> rows) {
            List<String> left = new ArrayList<>(table.ids());
            List<String> header = new ArrayList<>();
            while (!left.isEmpty()) {
                header.add(left.remove(dice.below(left.size())));
            }
            Map<String, Map<String, String>> all = new TreeMap<>(rows);
            return Stream.concat(Stream.of(Map.entry("id", table.names)), all.entrySet().stream())
                    .map(row -> row.getKey() + ","
                            + header.stream()
                                    .map(id -> row.getValue().getOrDefault(id, ""))
                                    .collect(Collectors.joining(",")))
                    .toArray(String[]::new);
        }
    }
}
