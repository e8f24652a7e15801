package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Pointer;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Page;
import almanac.engine.history.History;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.protocol.DifferenceRoom;
import almanac.engine.protocol.Edit;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A purge makes no version, so a listing of the current one goes on. */
class ListingsAcrossPurgesTest {
    private static final String VALUE = "x".repeat(40);
    private static final int ROWS = 1000;

    /** The last dozen rows are in keyed files. */
    @ParameterizedTest
    @CsvSource({"false,1,7", "false,5,100", "true,1,7", "true,5,100", "true,330,3"})
    void everyRowComesOnce(boolean hasDifferences, int pagesBefore, int limit) {
        Scene.aged(scene -> {
            scene.auditor.stop();
            scene.replace("", file(ROWS, VALUE));
            if (hasDifferences) {
                scene.replace("mode=merge", "id,a", "k1,merged", "k2,merged", "k400,merged", "k900,merged", "new,1");
            }
            scene.patch("k3", "a=patched");
            IntStream.range(0, 10).forEach(row -> scene.put("put" + row, "a=1"));
            List.of("k0", "k2", "k300", "k999").forEach(scene::delete);
            Listing listing = new Listing(scene, limit).read(pagesBefore);

            purge(scene, "first");
            listing.read(1);
            purge(scene, "second");
            awaitErased(scene, () -> {});

            assertThat(listing.rest()).containsExactlyInAnyOrderElementsOf(scene.rows());
        });
    }

    @Test
    void exportOfTheLatestIsNotToldThatItHasExpired() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,1", "gone,1");
            Network.Hold pin = scene.network.holdRequests(Scene.starting("swap claim/"));
            CompletableFuture<Export> export = scene.export(null, 0);
            scene.cluster.within(1000, "the pin is on its way", () -> pin.count() > 0);
            pin.stop();
            scene.delete("gone");
            purge(scene, "purge");

            pin.release();

            Scene.assertRefused(ErrorCode.UNAVAILABLE, () -> scene.outside.await(export));
            assertThat(scene.rows()).containsExactly("k,1");
        });
    }

    @Test
    void listingThatIsFarIntoTheEditedRowsGoesOn() {
        Scene.aged(scene -> {
            scene.auditor.stop();
            scene.replace("", file(ROWS, VALUE));
            List<Edit> puts = IntStream.range(0, 600)
                    .mapToObj(row -> Edit.of(Edit.Op.PUT, "put" + row, Map.of("a", "1")))
                    .toList();
            scene.call(engine -> Scene.edit(engine, TABLE, new Caller("", "put"), puts));
            scene.delete("k0");
            Listing listing = new Listing(scene, 2).read(750);

            purge(scene, "purge");

            assertThat(listing.rest()).containsExactlyInAnyOrderElementsOf(scene.rows());
        });
    }

    @Test
    void listingOfAnEarlierVersionEnds() {
        Scene.aged(scene -> {
            scene.auditor.stop();
            scene.replace("", file(ROWS, VALUE));
            Listing listing = new Listing(scene, 10).read(1);
            scene.delete("k500");

            purge(scene, "purge");

            Scene.assertRefused(ErrorCode.VERSION_EXPIRED, listing::rest);
        });
    }

    /** A fold is due soon after, since the differences are now a large share. */
    @ParameterizedTest
    @CsvSource({"0,false", "0,true", "12,false", "12,true"})
    void listingGoesOnThoughThePurgeLeavesFewRows(int merged, boolean waitsForAFold) {
        Scene.aged(scene -> {
            scene.auditor.stop();
            scene.replace("", file(ROWS, VALUE));
            if (merged > 0) {
                merge(scene, IntStream.range(0, merged));
            }
            scene.put("put", "a=1");
            List<Edit> deletions = IntStream.range(30, ROWS)
                    .mapToObj(row -> Edit.of(Edit.Op.DELETE, "k" + row, Map.of()))
                    .toList();
            scene.call(engine -> Scene.edit(engine, TABLE, new Caller("", "delete"), deletions));
            Listing listing = new Listing(scene, 10).read(1);

            purge(scene, "purge");
            if (waitsForAFold) {
                awaitFold(scene);
                awaitErased(scene, () -> {});
            }

            assertThat(listing.rest()).hasSize(31).containsExactlyInAnyOrderElementsOf(scene.rows());
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void listingGoesOnThoughThePurgeMakesItsTableALargeOne(boolean waitsForAFold) {
        Scene.aged(scene -> {
            scene.auditor.stop();
            scene.replace("", file(62, VALUE));
            merge(scene, IntStream.range(60, 69));
            scene.patch("k3", "a=patched");
            IntStream.range(0, 10).forEach(row -> scene.put("put" + row, "a=1"));
            scene.delete("k0");
            List<String> rows = scene.rows();
            Listing listing = new Listing(scene, 10).read(4);
            assertThat(layer(scene).rowSet().isEmpty()).isTrue();

            purge(scene, "purge");
            if (waitsForAFold) {
                awaitFold(scene);
                awaitErased(scene, () -> {});
            }

            assertThat(layer(scene).rowSet().isEmpty()).isFalse();
            assertThat(listing.rest()).containsExactlyInAnyOrderElementsOf(rows);
        });
    }

    /** A purge in a store that is short of room saves no earlier order. */
    @Test
    void listingWhoseRowsComeInAnotherOrderNowGetsNoWrongPage() {
        Scene.aged(scene -> {
            Listing listing = acrossAFold(scene, 1);
            scene.cluster.objects.hasRoom = false;
            purge(scene, "purge");

            Scene.assertRefused(ErrorCode.VERSION_EXPIRED, listing::rest);
        });
    }

    @ParameterizedTest
    @CsvSource({"1,false", "1,true", "40,true", "90,false", "90,true"})
    void listingsGoOnAcrossAFoldAndThenAPurge(int pagesBefore, boolean erasesRows) {
        Scene.aged(scene -> {
            Listing earlier =
                    erasesRows ? acrossAFold(scene, pagesBefore, "k7", "k500") : acrossAFold(scene, pagesBefore);
            Listing later = new Listing(scene, 10).read(pagesBefore);
            List<String> rows = scene.rows();

            purge(scene, "first");
            awaitErased(scene, () -> {});
            Listing last = new Listing(scene, 10).read(pagesBefore);
            List.of(earlier, later).forEach(listing -> listing.read(3));
            purge(scene, "second");
            awaitErased(scene, () -> {});

            List.of(earlier, later, last)
                    .forEach(listing -> assertThat(listing.rest()).containsExactlyInAnyOrderElementsOf(rows));
        });
    }

    @Test
    void listingGoesOnThoughAFoldCommitsWhileThePurgeRuns() {
        Scene.aged(scene -> {
            Network.Hold fold = holdAFold(scene);
            scene.delete("k7");
            Network.Hold files = scene.network.holdRequests(Scene.starting("put base/"));
            var purge = scene.front.serve(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
            scene.cluster.within(60_000, "the purge writes", () -> files.count() > 0);
            files.stop();
            fold.release();
            awaitFold(scene);
            Listing listing = new Listing(scene, 10).read(1);

            files.release();
            scene.outside.await(purge);

            assertThat(listing.rest()).containsExactlyInAnyOrderElementsOf(scene.rows());
        });
    }

    @Test
    void listingGoesOnAcrossAFoldThatLeavesFewRowsAndThenAPurge() {
        Scene.aged(scene -> {
            scene.auditor.stop();
            scene.replace("", file(75, VALUE));
            Network.Hold fold = scene.network.holdRequests(Scene.starting("Fold"));
            for (int from = 0;
                    !DifferenceRoom.of(layer(scene), scene.cluster.settings.sizes())
                            .isFoldDue();
                    from += 10) {
                Stream<String> shorter = IntStream.range(from, from + 10).mapToObj(row -> "k" + row + ",m");
                scene.replace(
                        "mode=merge", Stream.concat(Stream.of("id,a"), shorter).toArray(String[]::new));
            }
            assertThat(layer(scene).rowSet().isEmpty()).isFalse();
            Listing listing = new Listing(scene, 10).read(1);
            fold.release();
            awaitFold(scene);

            purge(scene, "purge");

            assertThat(listing.rest()).containsExactlyInAnyOrderElementsOf(scene.rows());
        });
    }

    @Test
    void earlierOrderHasNoErasedRowAndGoesWithTheNextPurge() {
        Scene.aged(scene -> {
            acrossAFold(scene, 1, "k7");
            purge(scene, "first");
            awaitErased(scene, () -> {});
            assertThat(storeHas(scene, "k7")).isFalse();
            assertThat(storeHas(scene, "k8")).isTrue();

            scene.delete("k8");
            purge(scene, "second");
            awaitErased(scene, () -> {});
            assertThat(storeHas(scene, "k8")).isFalse();
        });
    }

    @Test
    void versionThatWasKeptForAReaderIsNotReadFromErasedFiles() {
        Scene.aged(scene -> {
            scene.auditor.stop();
            scene.replace("", file(ROWS, VALUE));
            long version = scene.delete("k0");
            scene.rows();
            History history = new History(scene.front.engine.node());
            AtomicBoolean isFirst = new AtomicBoolean(true);
            Runnable read = () -> scene.call(engine -> history.reading(TABLE, version, table -> {
                if (isFirst.getAndSet(false)) {
                    throw new MissingObjectException("a run that a merge has just replaced");
                }
                table.files()
                        .forEach(file ->
                                engine.node().await(engine.node().files().readOnce(file, Lane.PROMPT)));
                return table;
            }));
            read.run();

            purge(scene, "purge");

            assertThatCode(() -> awaitErased(scene, read)).doesNotThrowAnyException();
        });
    }

    private static Network.Hold holdAFold(Scene scene) {
        scene.auditor.stop();
        scene.replace("", file(ROWS, VALUE));
        Network.Hold fold = scene.network.holdRequests(Scene.starting("Fold"));
        merge(scene, IntStream.range(0, ROWS / 8));
        merge(scene, IntStream.range(ROWS / 8, ROWS / 4));
        return fold;
    }

    private static Listing acrossAFold(Scene scene, int pagesBefore, String... deleted) {
        Network.Hold fold = holdAFold(scene);
        Stream.of(deleted).forEach(scene::delete);
        Listing listing = new Listing(scene, 10).read(pagesBefore);
        fold.release();
        awaitFold(scene);
        return listing;
    }

    /** Whether any object has the value that a merge gave to that key. */
    private static boolean storeHas(Scene scene, String key) {
        return scene.cluster.objects.names("").stream()
                .anyMatch(name -> new String(scene.cluster.objects.saved(name), ISO_8859_1).contains(key + "m"));
    }

    private static void merge(Scene scene, IntStream rows) {
        scene.replace(
                "mode=merge",
                Stream.concat(Stream.of("id,a"), rows.mapToObj(row -> "k" + row + ",k" + row + "m" + VALUE))
                        .toArray(String[]::new));
    }

    private static void awaitFold(Scene scene) {
        scene.cluster.within(
                120_000, "the fold", () -> layer(scene).differences().isEmpty());
    }

    private static FileLayer layer(Scene scene) {
        Snapshot snapshot = Snapshot.decode(scene.cluster.objects.read(
                scene.cluster.pointers.get(Pointer.FAMILY, TABLE.toString()).snapshot()));
        return Base.decode(scene.cluster.objects.read(snapshot.base())).file();
    }

    private static void purge(Scene scene, String key) {
        scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", key)));
    }

    private static void awaitErased(Scene scene, Runnable meanwhile) {
        for (int second = 0;
                !scene.cluster.pointers.get(Erasure.FAMILY, TABLE.toString()).isDone();
                second++) {
            assertThat(second).as("seconds until the erasure is done").isLessThan(600);
            scene.outside.sleep(1000);
            meanwhile.run();
        }
    }

    private static final class Listing {
        private final Scene scene;
        private final int limit;
        private final List<String> rows = new ArrayList<>();
        private String cursor;
        private boolean ended;

        Listing(Scene scene, int limit) {
            this.scene = scene;
            this.limit = limit;
        }

        Listing read(int pages) {
            for (int count = 0; count < pages && !ended; count++) {
                Page<Map<String, String>> page = scene.call(engine -> {
                    try (var charge = engine.budget().open("test")) {
                        return engine.reads().rows(TABLE, cursor, limit, charge).rows();
                    }
                });
                assertThat(page.items()).hasSizeLessThanOrEqualTo(limit);
                page.items().forEach(row -> rows.add(String.join(",", row.values())));
                cursor = page.next();
                ended = cursor == null;
            }
            return this;
        }

        /** Reads to the end, and returns all its rows. */
        List<String> rest() {
            return read(Integer.MAX_VALUE).rows;
        }
    }
}
