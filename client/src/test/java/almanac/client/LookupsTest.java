package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LookupsTest extends FakeCluster {
    @Test
    void eachTableIsAskedOfItsOwnCopies() {
        lookups = almanac.openLookups(PATIENT);
        List<Rows> answers = lookups.getAll(List.of(
                new Query(PRICES, List.of("é\r\n", "absent")), new Query(TableName.parse("acme/hosts"), List.of("h"))));

        assertThat(answers.get(0).value(0, "key")).isEqualTo("é\r\n");
        assertThat(answers.get(0).value(0, "node")).isIn("a", "b");
        assertThat(answers.get(0).found(1)).isFalse();
        assertThat(answers.get(1).row(0)).contains(Map.of("key", "h", "node", "c"));
    }

    @Test
    void firstConnectionIsMadeBeforeAnyLookupsDeadlineRuns() {
        lookups = almanac.openLookups(PATIENT);

        await(() -> copies.stream().anyMatch(FakeCopy::wasConnectedTo));
        assertThat(copies).allMatch(copy -> copy.lookups.isEmpty());
    }

    @Test
    void lookupsOpenWhileNoCopyAnswersAndConnectLater() throws IOException {
        copies.get(0).kill();
        copies.get(1).kill();
        copies.get(2).freeze();
        lookups = almanac.openLookups(PATIENT);

        copies.forEach(FakeCopy::revive);
        assertThat(lookups.get(PRICES, "k").found(0)).isTrue();
    }

    @Test
    void ownTokenThatARecoveryLostIsForgottenAndACallersIsRefused() {
        long recovery = 1L << 50;
        lookups = almanac.openLookups(PATIENT);
        long lost = almanac.table(PRICES).delete("k").version();
        for (FakeCopy copy : copies) {
            copy.version = recovery;
            copy.lostVersion = lost;
        }
        assertThat(lookups.get(PRICES, "k").version()).isEqualTo(recovery);
        assertThatThrownBy(() -> lookups.get(new Query(PRICES, List.of("k"), lost)))
                .isInstanceOf(RefusedException.class);
    }

    @Test
    void everyCallerGetsItsOwnRowsWhileCopiesFreezeAndDie() throws IOException {
        lookups = almanac.openLookups(HEDGING.withThreads(2));
        Random random = new Random(2);
        for (int round = 0; round < 10; round++) {
            FakeCopy victim = answeringCopy(PRICES);
            victim.freeze();
            List<CompletableFuture<Rows>> answers = IntStream.range(0, 500)
                    .parallel()
                    .mapToObj(i -> lookups.getAsync(query("k" + i)))
                    .toList();
            if (random.nextBoolean()) {
                victim.kill();
            }
            for (int i = 0; i < answers.size(); i++) {
                assertThat(answers.get(i).join().row(0).orElseThrow())
                        .containsEntry("key", "k" + i)
                        .doesNotContainValue(victim.id);
            }
            victim.revive();
        }
    }

    @Test
    void frozenCopyGetsNoMoreLookupsUntilItWakes() {
        lookups = almanac.openLookups(HEDGING);
        FakeCopy a = copies.get(0);
        a.version = 2;
        lookups.get(new Query(PRICES, List.of("k"), 2));
        a.freeze();
        copies.get(1).version = 2;
        for (int i = 0; i < 50; i++) {
            assertThat(lookups.get(PRICES, "frozen").value(0, "node")).isEqualTo("b");
        }

        copies.get(1).freeze();
        a.revive();
        assertThat(answeringCopy(PRICES)).isSameAs(a);
        assertThat(a.lookups).filteredOn(words -> words.contains("frozen")).hasSizeLessThan(2);
    }

    @Test
    void ownWriteIsAwaitedWithoutHoldingUpOtherTables() {
        placement.put("acme/other", List.of("a", "b"));
        lookups = almanac.openLookups(PATIENT);
        almanac.table(PRICES).delete("k");

        CompletableFuture<Rows> afterWrite = lookups.getAsync(query("k"));
        await(() -> !copies.get(0).lookups.isEmpty() && !copies.get(1).lookups.isEmpty());
        assertThat(lookups.get(TableName.parse("acme/other"), "k").version()).isEqualTo(1);
        assertThat(afterWrite).isNotDone();

        copies.get(1).version = 5;
        assertThat(afterWrite.join().version()).isEqualTo(5);
    }

    @Test
    void readsDoNotGoBackWhenTheNewestCopyDies() throws IOException {
        lookups = almanac.openLookups(PATIENT);
        copies.get(0).version = 9;
        assertThat(lookups.get(new Query(PRICES, List.of("k"), 2)).version()).isEqualTo(9);
        copies.get(0).kill();

        CompletableFuture<Rows> later = lookups.getAsync(query("later"));
        await(() -> copies.get(1).lookups.contains(List.of("LOOKUP", "acme/prices", "9", "later")));
        assertThat(later).isNotDone();
        copies.get(1).version = 9;
        assertThat(later.join().version()).isEqualTo(9);
    }

    @Test
    void noLaggingCopyIsAskedAgainBeforeTheOthersHaveBeen() {
        placement.put(PRICES.toString(), List.of("a", "b", "c"));
        lookups = almanac.openLookups(PATIENT);
        for (FakeCopy copy : copies) {
            copy.version = copies.indexOf(copy) + 2L;
            lookups.get(new Query(PRICES, List.of("connect"), copy.version));
        }
        // Lookups that no copy can meet keep going round them.
        List<CompletableFuture<Rows>> unmet = Stream.generate(() -> new Query(PRICES, List.of("never"), 99))
                .limit(20)
                .map(lookups::getAsync)
                .toList();

        lookups.getAll(IntStream.range(0, 300).mapToObj(i -> query("k" + i)).toList());
        for (FakeCopy copy : copies) {
            assertThat(copy.lookups.stream().map(words -> words.get(3)).filter(key -> key.startsWith("k")))
                    .doesNotHaveDuplicates();
        }
        assertThat(unmet).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void tableStaysWithTheCopyThatGaveItsNewestVersionWhileALaterOneIsAwaited() {
        placement.put(PRICES.toString(), List.of("a", "b", "c"));
        lookups = almanac.openLookups(PATIENT);
        for (FakeCopy copy : copies) {
            copy.version = copies.indexOf(copy) + 2L;
            lookups.get(new Query(PRICES, List.of("connect"), copy.version));
        }
        CompletableFuture<Rows> unmet = lookups.getAsync(new Query(PRICES, List.of("never"), 99));
        await(() -> copies.stream().allMatch(copy -> wasAskedFor(copy, "never")));

        IntStream.range(0, 300).forEach(round -> lookups.get(PRICES, "k"));

        assertThat(copies).filteredOn(copy -> wasAskedFor(copy, "k")).containsExactly(copies.get(2));
        assertThat(unmet).isNotDone();
    }

    private static boolean wasAskedFor(FakeCopy copy, String key) {
        return copy.lookups.stream().anyMatch(words -> words.get(3).equals(key));
    }

    @Test
    void copyThatHasJustComeBackIsAskedOnlyWhenNoOtherCanAnswer() throws IOException {
        lookups = almanac.openLookups(PATIENT);
        FakeCopy restarted = answeringCopy(PRICES);
        restarted.kill();
        FakeCopy other = answeringCopy(PRICES);
        restarted.revive();
        restarted.version = 2;
        assertThat(lookups.get(new Query(PRICES, List.of("k"), 2)).value(0, "node"))
                .isEqualTo(restarted.id);

        other.version = 2;
        assertThat(answeringCopy(PRICES)).isSameAs(other);
    }

    @Test
    void staleCopyIsLeftForAFreshOne() {
        lookups = almanac.openLookups(PATIENT);
        FakeCopy cutOff = answeringCopy(PRICES);
        cutOff.stale = true;
        await(() -> !lookups.get(PRICES, "k").stale());
        assertThat(answeringCopy(PRICES)).isNotSameAs(cutOff);
    }

    @Test
    void newTableIsForwardedUntilItsCopiesAreKnown() {
        lookups = almanac.openLookups(PATIENT);
        TableName fresh = TableName.parse("acme/fresh");
        placement.put(fresh.toString(), List.of("c"));
        assertThat(lookups.get(fresh, "k").found(0)).isTrue();

        await(() -> Stream.generate(() -> answeringCopy(fresh).id).limit(30).allMatch("c"::equals));
        await(() -> http.requests.stream().anyMatch(request -> request.target().endsWith("?table=acme%2Ffresh")));
    }

    @Test
    void tableIsFoundAgainWhenAllItsKnownCopiesAreGone() throws IOException {
        lookups = almanac.openLookups(HEDGING.withDeadline(Duration.ofSeconds(8)));
        copies.get(0).kill();
        copies.get(1).kill();
        assertThat(answeringCopy(PRICES).id).isEqualTo("c");
    }

    @Test
    void afterTheFirstFetchOnlyChangesAreAskedForAndOtherRoutesStay() {
        lookups = almanac.openLookups(PATIENT);
        // Until all connections are open, a lookup takes whichever is.
        for (FakeCopy copy : copies.subList(0, 2)) {
            copy.version = 2L + copies.indexOf(copy);
            lookups.get(new Query(PRICES, List.of("k"), copy.version));
        }
        copies.forEach(copy -> copy.version = 3);
        FakeCopy before = answeringCopy(PRICES);
        placement.clear();
        placement.put("acme/hosts", List.of("a"));
        // Many unknown tables bring the next refresh forward.
        IntStream.range(0, 40)
                .forEach(table -> lookups.getAsync(new Query(TableName.parse("acme/new" + table), List.of("k"))));

        await(() -> answeringCopy(TableName.parse("acme/hosts")).id.equals("a"));

        assertThat(answeringCopy(PRICES)).isSameAs(before);
        assertThat(http.requests)
                .extracting(FakeHttpNode.Request::target)
                .filteredOn(target -> !target.contains("table="))
                .startsWith("/v1/placement?since=0", "/v1/placement?since=7");
    }

    @Test
    void refusalIsFinalButUnavailabilityIsNot() {
        lookups = almanac.openLookups(PATIENT);
        FakeCopy first = answeringCopy(PRICES);
        first.error = "UNAVAILABLE";
        assertThat(answeringCopy(PRICES)).isNotSameAs(first);

        copies.forEach(copy -> copy.error = "TABLE_NOT_FOUND");
        assertThat(catchThrowableOfType(RefusedException.class, () -> lookups.get(PRICES, "k"))
                        .code())
                .isEqualTo("table_not_found");
    }

    @Test
    void lookupFailsAtItsDeadlineWhenEveryNodeIsFrozen() {
        lookups = almanac.openLookups(LookupOptions.DEFAULT.withDeadline(Duration.ofMillis(200)));
        copies.forEach(FakeCopy::freeze);
        assertThatThrownBy(() -> lookups.get(PRICES, "k")).isInstanceOf(UnavailableException.class);
    }

    @Test
    void lookupsPastTheBoundFailAtOnceAndRoomReturns() {
        lookups = almanac.openLookups(PATIENT.withMaxPendingKeys(2));
        copies.forEach(FakeCopy::freeze);
        CompletableFuture<Rows> held = lookups.getAsync(new Query(PRICES, List.of("1", "2")));
        assertThat(catchThrowableOfType(UnavailableException.class, () -> lookups.get(PRICES, "3"))
                        .code())
                .isEqualTo("too_many_requests");

        copies.forEach(FakeCopy::revive);
        assertThat(held.join().size()).isEqualTo(2);
        assertThat(lookups.get(PRICES, "3", "4").size()).isEqualTo(2);
    }

    @Test
    void oversizedLookupNeverReachesTheSharedConnection() {
        lookups = almanac.openLookups(PATIENT);

        assertThatThrownBy(() -> lookups.get(new Query(PRICES, Collections.nCopies(10_001, "k"))))
                .isInstanceOf(RefusedException.class);
        assertThat(copies).allMatch(copy -> copy.lookups.isEmpty());
    }

    @Test
    void closingFailsEveryUnansweredLookup() {
        lookups = almanac.openLookups(PATIENT);
        answeringCopy(PRICES);
        copies.forEach(FakeCopy::freeze);
        CompletableFuture<Rows> sent = lookups.getAsync(query("k"));
        CompletableFuture<Rows> unsent = lookups.getAsync(new Query(TableName.parse("acme/hosts"), List.of("k")));
        lookups.close();

        assertThatThrownBy(sent::join).hasCauseInstanceOf(UnavailableException.class);
        assertThatThrownBy(unsent::join).hasCauseInstanceOf(UnavailableException.class);
        assertThatThrownBy(() -> lookups.get(PRICES, "k")).isInstanceOf(UnavailableException.class);
    }

    @Test
    void staleCopyIsLeftWhileThePreferredOneIsDead() throws IOException {
        placement.put("acme/prices", List.of("a", "b", "c"));
        lookups = almanac.openLookups(PATIENT.withZone("a"));
        await(() -> answeringCopy(PRICES).id.equals("a"));
        copies.get(0).kill();
        copies.get(1).stale = true;
        // The link to c may open first, before b could say that it is stale.
        await(() -> answeringCopy(PRICES).id.equals("b"));
        await(() -> answeringCopy(PRICES).id.equals("c"));
        assertThat(lookups.get(PRICES, "k").stale()).isFalse();
    }

    @Test
    void silentTablesAreForwardedThroughOneNodeOnly() {
        List<TableName> silent = IntStream.range(0, 30)
                .mapToObj(i -> TableName.parse("acme/t" + i))
                .toList();
        silent.forEach(table -> placement.put(table.toString(), List.of("c")));
        lookups = almanac.openLookups(
                LookupOptions.DEFAULT.withDeadline(Duration.ofSeconds(10)).withThreads(1));
        await(() -> silent.stream().allMatch(table -> answeringCopy(table).id.equals("c")));
        copies.get(2).freeze();
        List<CompletableFuture<Rows>> answers = silent.stream()
                .map(table -> lookups.getAsync(new Query(table, List.of("k"))))
                .toList();
        assertThat(answers)
                .allSatisfy(answer -> assertThat(answer.join().value(0, "node")).isEqualTo("a"));
    }
}
