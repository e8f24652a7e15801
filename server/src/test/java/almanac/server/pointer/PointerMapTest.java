package almanac.server.pointer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.port.PointerStore.Condition;
import almanac.engine.port.PointerStore.Swap;
import almanac.engine.port.PointerStore.SwapResult;
import almanac.engine.port.PointerStore.Update;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PointerMapTest {
    private static final byte[] VALUE = new byte[20_000];

    private static final FileRef SNAPSHOT = new FileRef(new Address.Packed(1, 0, 0), 10, 0, 0, 0, 0);

    private final Random random = new Random(7);
    private final Map<String, Long> model = new HashMap<>();
    /** The model's generations at each revision. */
    private final List<Map<String, Long>> history = new ArrayList<>(List.of(Map.of()));

    @Test
    void swapsAndEveryFeedAnswerMatchAPlainMap() {
        PointerMap map = new PointerMap(new Image(Position.FORMATTED, new Changes(0, true, List.of())), 4 << 20);
        int partialAnswers = 0;
        int resyncs = 0;
        for (int index = 2; index < 2000; index++) {
            Swap swap = randomSwap();
            List<Swap> decoded = Wire.readEntry(Wire.entry(List.of(Wire.swaps(List.of(swap)))));
            assertThat(Wire.readOutcome(map.apply(1, index, decoded)).results()).containsExactly(applyToModel(swap));

            int after = Math.max(0, history.size() - 1 - random.nextInt(200));
            Changes changes = map.changesAfter(after, null);
            Map<String, Long> mirror = new HashMap<>(history.get(after));
            if (changes == null) {
                resyncs++;
                mirror.clear();
                changes = Image.read(map.image().toBytes()).map();
            }
            for (Change change : changes.changes()) {
                mirror.compute(change.key(), (_, _) -> change.value() == null ? null : change.generation());
            }
            assertThat(mirror).isEqualTo(history.get((int) changes.revision()));
            partialAnswers += changes.revision() < map.revision() ? 1 : 0;
        }
        assertThat(partialAnswers).isPositive();
        assertThat(resyncs).isPositive();
    }

    @Test
    void updateOverAValueNeedsExactlyThatValue() {
        PointerMap map = new PointerMap(new Image(Position.FORMATTED, new Changes(0, true, List.of())), 1 << 20);
        byte[] one = {1};
        byte[] two = {2};
        List<Swap> swaps = Stream.of(
                        new Update("k", two, one),
                        new Update("k", one),
                        new Update("k", two, two),
                        new Update("k", two, one),
                        new Update("k", two, one))
                .map(update -> new Swap(List.of(), List.of(update)))
                .toList();
        byte[] outcome = map.apply(1, 2, Wire.readEntry(Wire.entry(List.of(Wire.swaps(swaps)))));
        assertThat(Wire.readOutcome(outcome).results())
                .containsExactly(
                        new SwapResult.Conflict(0),
                        new SwapResult.Applied(1),
                        new SwapResult.Conflict(1),
                        new SwapResult.Applied(2),
                        new SwapResult.Conflict(2));
    }

    @Test
    void entryOfTheFirstVersionIsStillRead() {
        byte[] entry = {1, 1, 1, 'k', 7, 1, 1, 'k', 0};
        assertThat(Wire.readEntry(entry))
                .containsExactly(new Swap(List.of(new Condition("k", 7)), List.of(new Update("k", null))));
    }

    @Test
    void aServingNodesFeedKeepsItsMirrorEqualToItsShareAndSkipsOtherTablesCommits() {
        PointerMap map = new PointerMap(new Image(Position.FORMATTED, new Changes(0, true, List.of())), 4 << 20);
        Map<String, Long> mirror = new HashMap<>();
        long after = 0;
        int skipped = 0;
        for (int index = 2; index < 3000; index++) {
            map.apply(
                    1,
                    index,
                    List.of(new Swap(
                            List.of(),
                            Stream.generate(this::tableUpdate)
                                    .limit(1 + random.nextInt(2))
                                    .toList())));
            if (random.nextInt(3) == 0) {
                continue;
            }
            Changes changes = requireNonNull(map.changesAfter(after, "a"));
            assertThat(map.hasChangesAfter(after, "a"))
                    .isEqualTo(!changes.changes().isEmpty());
            skipped += changes.changes().isEmpty() ? 1 : 0;
            changes.changes()
                    .forEach(change -> mirror.compute(
                            change.key(), (_, _) -> change.value() == null ? null : change.generation()));
            after = changes.revision();
            assertThat(mirror)
                    .isEqualTo(Image.read(new Resyncs().image(map, 0, "a")).map().changes().stream()
                            .collect(Collectors.toMap(Change::key, Change::generation)));
            if (index % 500 < 2) {
                map = new PointerMap(map.image(), 4 << 20);
            }
        }
        assertThat(skipped).isGreaterThan(200);
    }

    private Update tableUpdate() {
        String table = "acme/t" + random.nextInt(8);
        List<String> holders =
                Stream.of("a", "b", "c").filter(_ -> random.nextInt(3) == 0).toList();
        Pointer pointer = new Pointer(1, random.nextInt(20) > 0, SNAPSHOT, 0);
        return switch (random.nextInt(20)) {
            case 0 -> new Update(Placement.FAMILY.key(table), null);
            case 1 -> new Update("token/" + table, new byte[1]);
            case 2, 3 ->
                new Update(
                        Placement.FAMILY.key(table),
                        Placement.FAMILY.encoder().apply(Placement.DEFAULT.heldBy(holders)));
            default ->
                new Update(Pointer.FAMILY.key(table), Pointer.FAMILY.encoder().apply(pointer));
        };
    }

    private Swap randomSwap() {
        List<Condition> conditions = new ArrayList<>();
        List<Update> updates = new ArrayList<>();
        for (int count = random.nextInt(3); count > 0; count--) {
            String key = "k" + random.nextInt(20);
            conditions.add(new Condition(key, random.nextInt(5) == 0 ? 0 : model.getOrDefault(key, 0L)));
        }
        for (int count = random.nextInt(6); count > 0; count--) {
            updates.add(new Update("k" + random.nextInt(20), random.nextInt(4) == 0 ? null : VALUE));
        }
        return new Swap(conditions, updates);
    }

    private SwapResult applyToModel(Swap swap) {
        long next = history.size();
        if (swap.conditions().stream()
                .anyMatch(wanted -> wanted.generation() != model.getOrDefault(wanted.key(), 0L))) {
            return new SwapResult.Conflict(next - 1);
        }
        swap.updates().forEach(update -> model.compute(update.key(), (_, _) -> update.value() == null ? null : next));
        history.add(Map.copyOf(model));
        return new SwapResult.Applied(next);
    }
}
