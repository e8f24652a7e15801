package almanac.engine.clean;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Level;
import almanac.engine.catalog.Obstacle;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.Cbor;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.storage.Deed;
import almanac.engine.task.Tasks;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** The {@link Deed}s of a {@link Window}'s owners. */
record Deeds(Node node, Map<Long, List<Listed>> listed) {
    private static final int CALLS_AT_ONCE = 32;

    /** That of {@link Obstacle#UNOWNED_FILES}. */
    private static final int LEVEL = 7;

    /** More wait for the next pass, so that the first after an upgrade isn't held up. */
    private static final int MOST_ADDED = 2000;

    /**
     * Takes from the suspects those whose data files are of tables that could be read. Returns whether a table may have data
     * files that are spared only on suspicion.
     */
    Predicate<String> narrow(Set<Long> suspects, Set<Long> open, Map<Long, List<Listed>> dataFiles, Marks.Live live) {
        Set<Long> inDoubt = new HashSet<>(suspects);
        inDoubt.removeIf(owner -> open.contains(owner)
                || dataFiles.getOrDefault(owner, List.of()).stream().allMatch(file -> live.keepsDataFile(file.name())));
        Set<Long> unowned = new HashSet<>(inDoubt);
        unowned.removeAll(listed.keySet());
        if (areGivenUp(!unowned.isEmpty(), live)) {
            suspects.removeAll(unowned);
            inDoubt.removeAll(unowned);
        }
        Map<Long, String> tables = tablesOf(inDoubt);
        boolean mayBeAnyones = tables.size() < inDoubt.size();
        Set<String> doubted = new HashSet<>();
        tables.forEach((owner, table) -> {
            if (live.mayHideFilesOf(table)) {
                doubted.add(table);
            } else {
                suspects.remove(owner);
            }
        });
        return table -> mayBeAnyones || doubted.contains(table);
    }

    /**
     * Keeps the {@link Obstacle} of the files without a deed, while they hold up an erasure. The operator gives them up for the tables that
     * it names, so it begins anew when another can't be read.
     */
    private boolean areGivenUp(boolean hasAny, Marks.Live live) {
        Catalog catalog = node.catalog();
        Versioned<Obstacle> known = catalog.read(Obstacle.FAMILY, Obstacle.UNOWNED_FILES);
        if ((!hasAny && known.value() == null)
                || Level.of(catalog) < LEVEL
                || live.unreadable().containsValue(Marks.PIN)) {
            return false;
        }
        boolean holdsUp = !live.unreadTables().isEmpty()
                && catalog.stream(Erasure.FAMILY, "", "")
                        .anyMatch(erasure -> !erasure.get().isDone());
        Obstacle found = holdsUp
                ? Obstacle.of(
                        Obstacle.Loss.DATA_FILES,
                        live.unreadTables().stream().sorted().toList())
                : null;
        if (found != null && found.givenUp().equals(known.value())) {
            return true;
        }
        if (!Objects.equals(found, known.value())) {
            Tasks.attempt("record an obstacle", () -> catalog.swap(new Transaction().replace(known, found)));
        }
        return false;
    }

    /** The tables of those owners whose deeds can be read. */
    private Map<Long, String> tablesOf(Set<Long> owners) {
        List<Long> known = owners.stream().filter(listed::containsKey).sorted().toList();
        Map<Long, String> tables = new HashMap<>();
        Tasks.forEach(node.scheduler(), known.size(), CALLS_AT_ONCE, index -> {
            long owner = known.get(index);
            for (Listed deed : listed.getOrDefault(owner, List.of())) {
                Tasks.attempt("read whose files an owner has", () -> {
                    byte[] bytes = node.await(
                            node.store().get(deed.name(), 0, Math.toIntExact(deed.length()), ObjectStore.Lane.BULK));
                    tables.put(owner, Cbor.decode(bytes, 0, Deed.class).table().toString());
                });
            }
        });
        return tables;
    }

    /** Leaves one for each owner that has data files, as far as the marks know its table, and none for others that are closed. */
    void match(Set<Long> withDataFiles, Set<Long> open, Marks marks) {
        Listings.delete(
                node,
                listed.entrySet().stream()
                        .filter(deed -> !withDataFiles.contains(deed.getKey()) && !open.contains(deed.getKey()))
                        .flatMap(deed -> deed.getValue().stream())
                        .toList());
        Set<Long> lacking = new HashSet<>(withDataFiles);
        lacking.removeAll(listed.keySet());
        if (lacking.isEmpty()) {
            return;
        }
        List<Map.Entry<Long, String>> found = node.compute(() ->
                marks.tablesOf(lacking).entrySet().stream().limit(MOST_ADDED).toList());
        // A full store takes none, and is no worse off.
        Tasks.attempt(
                "note whose files an owner has",
                () -> Tasks.forEach(node.scheduler(), found.size(), CALLS_AT_ONCE, index -> {
                    Deed deed = new Deed(TableName.parse(found.get(index).getValue()));
                    node.await(node.store()
                            .put(Deed.nameOf(found.get(index).getKey()), Cbor.encode(deed), ObjectStore.Lane.BULK));
                }));
    }
}
