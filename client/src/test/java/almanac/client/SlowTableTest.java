package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A table whose lookups wait, as for a disk, beside others on the same connection. */
class SlowTableTest extends FakeCluster {
    private static final TableName COLD = TableName.parse("other/cold");

    private final CompletableFuture<Void> disk = new CompletableFuture<>();

    private FakeCopy openWithAColdTable() {
        placement.put(COLD.toString(), List.of("c"));
        copies.get(2).waitsByTable.put(COLD.toString(), disk);
        lookups = almanac.openLookups(HEDGING);
        return copies.get(2);
    }

    @Test
    void otherTenantsAreAnsweredMeanwhileAndEachLateReplyFindsItsLookup() {
        FakeCopy copy = openWithAColdTable();
        List<CompletableFuture<Rows>> slow = IntStream.range(0, 20)
                .mapToObj(i -> lookups.getAsync(new Query(COLD, Collections.nCopies(i + 1, "k" + i))))
                .toList();
        await(() -> copy.lookups.size() >= 20);

        assertThat(lookups.get(query("acme/hosts", "h")).value(0, "key")).isEqualTo("h");
        assertThat(slow).noneMatch(CompletableFuture::isDone);

        disk.complete(null);
        for (int i = 0; i < slow.size(); i++) {
            assertThat(slow.get(i).join().value(i, "key")).isEqualTo("k" + i);
        }
    }

    @Test
    void slowTenantCannotFillTheNodesRoomForAConnectionsWaitingKeys() {
        FakeCopy copy = openWithAColdTable();
        List<CompletableFuture<Rows>> slow = IntStream.range(0, 30)
                .mapToObj(i -> {
                    lookups.get(query("acme/hosts", "h"));
                    return lookups.getAsync(new Query(COLD, Collections.nCopies(500, "k")));
                })
                .toList();
        assertThat(copy.lookups)
                .filteredOn(words -> words.contains(COLD.toString()))
                .hasSizeLessThan(20);

        disk.complete(null);
        assertThat(slow).allMatch(rows -> rows.join().found(499));
    }

    @Test
    void burstBeforeTheFirstReplyCannotFillThatRoomEither() {
        FakeCopy copy = copies.get(2);
        placement.put(COLD.toString(), List.of("c"));
        copy.waitsByTable.put(COLD.toString(), disk);
        lookups = almanac.openLookups(PATIENT);
        lookups.get(query("acme/hosts", "h"));

        copy.freeze();
        List<CompletableFuture<Rows>> slow = IntStream.range(0, 30)
                .mapToObj(i -> lookups.getAsync(new Query(COLD, Collections.nCopies(500, "k"))))
                .toList();
        // The first shows that the client has dealt with the burst, and the second that the copy has read it.
        lookups.get(PRICES, "k");
        copy.revive();
        lookups.get(query("acme/hosts", "h"));

        assertThat(slow).noneMatch(CompletableFuture::isDone);
        assertThat(copy.lookups.stream()
                        .filter(words -> words.contains(COLD.toString()))
                        .count())
                .as("lookups of 500 keys that wait at the node")
                .isLessThan(20);
    }

    @Test
    void largestLookupIsNotHeldUpByAnotherTenantsKeyThatWaits() {
        FakeCopy copy = openWithAColdTable();
        CompletableFuture<Rows> slow = lookups.getAsync(new Query(COLD, List.of("k")));
        await(() -> !copy.lookups.isEmpty());

        Rows large = lookups.get(new Query(TableName.parse("acme/hosts"), Collections.nCopies(10_000, "h")));

        assertThat(large.found(9999)).isTrue();
        assertThat(slow).isNotDone();
    }

    /** The regular fetches of the placement would not come often enough for so many moves. */
    @Test
    void busyTableIsFollowedFromANodeThatHasLostItsCopyWithTheLookupsThatQueueThere() {
        placement.put(COLD.toString(), List.of("a"));
        lookups = almanac.openLookups(HEDGING);
        for (int move = 0; move < 6; move++) {
            FakeCopy former = copies.get(move % 3);
            FakeCopy next = copies.get((move + 1) % 3);
            await(() -> answeringCopy(COLD).id.equals(former.id));
            CompletableFuture<Void> forwarding = new CompletableFuture<>();
            former.waitsByTable.put(COLD.toString(), forwarding);
            placement.put(COLD.toString(), List.of(next.id));

            List<Rows> moreThanItsRoom =
                    lookups.getAll(Collections.nCopies(700, new Query(COLD, Collections.nCopies(8, "k"))));

            assertThat(moreThanItsRoom).allMatch(rows -> next.id.equals(rows.value(0, "node")));
            former.waitsByTable.clear();
            forwarding.complete(null);
        }
    }

    @Test
    void lookupThatWasPutOffGoesToAnotherCopyIfItsNodeFallsSilent() {
        lookups = almanac.openLookups(HEDGING);
        FakeCopy first = answeringCopy(PRICES);
        first.waitsByTable.put(PRICES.toString(), disk);
        assertThat(answeringCopy(PRICES)).isNotSameAs(first);
    }

    @Test
    void lookupThatWasPutOffGoesToAnotherCopyIfItsNodeDies() throws IOException {
        lookups = almanac.openLookups(PATIENT);
        FakeCopy first = answeringCopy(PRICES);
        copies.forEach(copy -> copy.version = copy == first ? 2 : 1);
        lookups.get(new Query(PRICES, List.of("k"), 2));
        first.waitsByTable.put(PRICES.toString(), disk);
        CompletableFuture<Rows> slow = lookups.getAsync(query("slow"));
        await(() -> first.lookups.stream().anyMatch(words -> words.contains("slow")));

        first.kill();
        copies.forEach(copy -> copy.version = 2);

        assertThat(slow.join().value(0, "node")).isNotEqualTo(first.id);
    }
}
