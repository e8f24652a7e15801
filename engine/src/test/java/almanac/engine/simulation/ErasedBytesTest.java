package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Claims;
import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Obstacle;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Transaction;
import almanac.engine.core.Caller;
import almanac.engine.core.Cbor;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.Encoding;
import almanac.engine.core.Settings;
import almanac.engine.core.TableName;
import almanac.engine.port.Body;
import almanac.engine.port.ObjectStore;
import almanac.engine.protocol.Edit;
import almanac.engine.storage.Damage;
import almanac.engine.storage.Deed;
import almanac.engine.storage.Label;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.ShareList;
import almanac.engine.storage.StoredFiles;
import almanac.format.bytes.Address;
import almanac.format.cells.Cells;
import almanac.format.keyed.FileRef;
import almanac.format.rule.PurgedNotes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the cleaner leaves in the store once a purge counts as done. */
class ErasedBytesTest {
    private static final TableName OTHER = new TableName("other", "stock");
    private static final long MINUTES = 10 * 60_000;

    /** A server that keeps objects in a tree of files can't hold {@code a} beside {@code a/b}. */
    @Test
    void erasedSegmentIsNotSavedUnderTheOneThatItReplaces() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(20, "1"));
            scene.auditor.stop();
            scene.delete("k0");
            String first = awaitSegment(scene);
            purge(scene, "purge");
            awaitDone(scene);

            assertThat(scene.cluster.objects.names(first))
                    .singleElement()
                    .asString()
                    .isNotEqualTo(first)
                    .doesNotStartWith(first + "/");
        });
    }

    @Test
    void segmentThatWasSavedUnderItsFirstFormIsReadAndMoved() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(2, "1"));
            scene.auditor.stop();
            String first = awaitSegment(scene);
            String nested = first + "/" + Ids.text(7);
            ObjectStore store = scene.front.engine.node().store();
            scene.outside.await(store.put(nested, scene.cluster.objects.saved(first), ObjectStore.Lane.BULK));
            scene.outside.await(store.delete(List.of(first)));
            restartAll(scene);
            assertThat(scene.rows()).containsExactly("k0,1", "k1,1");

            scene.cluster.within(MINUTES, "the segment has moved", () -> !scene.cluster.objects.isSaved(nested));
            assertThat(scene.cluster.objects.names(first)).singleElement().matches(name -> name.compareTo(nested) > 0);
            restartAll(scene);
            assertThat(scene.rows()).containsExactly("k0,1", "k1,1");
        });
    }

    /** The cleaner has never seen the table as it was before these purges. Its files are of two uploads, or of a purge. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgedFilesGoThoughAnotherTablesSnapshotIsLost(boolean wasPurgedBefore) {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(20, "1"));
            scene.replace("", file(20, "2"));
            if (wasPurgedBefore) {
                scene.delete("k0");
                purge(scene, "earlier");
                awaitDone(scene);
            }
            List<String> erased = scene.cluster.objects.names("base/");
            scene.send(scene.upload(OTHER, "", file(20, "1")));
            List<String> suspects = scene.cluster.objects.names("base/").stream()
                    .filter(name -> !erased.contains(name))
                    .toList();
            Network.Hold cleaning = scene.network.holdRequests(Scene.starting("list " + ObjectNames.PACKS));
            for (String key : List.of("k1", "k2")) {
                scene.delete(key);
                purge(scene, key);
            }
            scene.cluster.objects.lose(
                    scene.cluster.pointers.get(Pointer.FAMILY, OTHER.toString()).snapshot());
            restartAll(scene);
            cleaning.stop();
            awaitDone(scene);

            assertThat(scene.cluster.objects.names("base/"))
                    .containsAll(suspects)
                    .doesNotContainAnyElementsOf(erased);
            assertThat(scene.rows()).contains("k3,2").doesNotContain("k1,2", "k2,2");
        });
    }

    @Test
    void fileThatAPurgeKeptIsSparedWhileItsOwnTableCannotBeRead() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(20, "1"));
            List<String> kept = scene.cluster.objects.names("base/");
            purge(scene, "purge");
            scene.cluster.objects.lose(
                    scene.cluster.pointers.get(Pointer.FAMILY, TABLE.toString()).snapshot());
            restartAll(scene);
            scene.outside.sleep(MINUTES);

            assertThat(scene.cluster.objects.names("base/")).isNotEmpty().isEqualTo(kept);
            scene.abandon();
            awaitDone(scene);
        });
    }

    /** The cleaner can't tell then whether the purge has kept the file. */
    @Test
    void erasureDoesNotEndWhileItsFilesAreSparedForItsUnreadableTable() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(20, "1"));
            List<String> purged = scene.cluster.objects.names("base/");
            scene.delete("k0");
            purge(scene, "purge");
            scene.cluster.objects.lose(
                    scene.cluster.pointers.get(Pointer.FAMILY, TABLE.toString()).snapshot());
            restartAll(scene);
            scene.outside.sleep(MINUTES);

            assertThat(scene.cluster.objects.names("base/")).containsAll(purged);
            assertThat(isDone(scene, TABLE)).isFalse();

            scene.abandon();
            awaitDone(scene);
            assertThat(scene.cluster.objects.names("base/")).doesNotContainAnyElementsOf(purged);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void filesOfAFailedUploadAreErasedThoughAnotherTableCannotBeRead(boolean isOfAnEarlierRelease) {
        Scene.largeForADay(scene -> {
            List<String> failed = failUploadBesideAnUnreadableTable(scene, isOfAnEarlierRelease, () -> {});
            awaitDone(scene);

            assertThat(scene.cluster.objects.names("base/")).isNotEmpty().doesNotContainAnyElementsOf(failed);
        });
    }

    @Test
    void erasureDoesNotEndBesideSparedFilesThatMayBeItsTables() {
        Scene.largeForADay(scene -> {
            List<String> failed = failUploadBesideAnUnreadableTable(
                    scene,
                    false,
                    () -> scene.cluster.objects.names(Deed.PREFIX).forEach(scene.cluster.objects::condemn));
            scene.outside.sleep(MINUTES);
            assertThat(scene.cluster.objects.names("base/")).containsAll(failed);
            assertThat(isDone(scene, TABLE)).isFalse();

            scene.call(engine -> engine.tables().drop(OTHER, new Caller("", "abandon").abandoningHistory(true)));
            awaitDone(scene);
            assertThat(scene.cluster.objects.names("base/")).doesNotContainAnyElementsOf(failed);
        });
    }

    @Test
    void filesWithoutADeedAreNamedAndGoOnceTheyAreGivenUp() {
        Scene.largeForADay(scene -> {
            List<String> failed = failUploadBesideAnUnreadableTable(
                    scene,
                    false,
                    () -> scene.cluster.objects.names(Deed.PREFIX).forEach(scene.cluster.objects::condemn));
            scene.cluster.objects.names(Deed.PREFIX).forEach(scene.cluster.objects::loseObject);
            scene.outside.sleep(MINUTES);
            Obstacle obstacle = scene.cluster.pointers.get(Obstacle.FAMILY, Obstacle.UNOWNED_FILES);
            assertThat(obstacle.someUsers()).containsExactly(OTHER.toString());
            assertThat(scene.cluster.objects.names("base/")).containsAll(failed);
            assertThat(isDone(scene, TABLE)).isFalse();

            scene.call(engine -> {
                var catalog = engine.node().catalog();
                return catalog.swap(new Transaction()
                        .replace(catalog.read(Obstacle.FAMILY, Obstacle.UNOWNED_FILES), obstacle.givenUp()));
            });
            awaitDone(scene);
            scene.outside.sleep(MINUTES);

            assertThat(scene.cluster.objects.names("base/")).doesNotContainAnyElementsOf(failed);
            assertThat(scene.cluster.pointers.names(Obstacle.FAMILY)).isEmpty();
            assertThat(scene.rows()).hasSize(20);
        });
    }

    /** Purges the table, and returns the data files of its upload that was aborted. */
    private static List<String> failUploadBesideAnUnreadableTable(
            Scene scene, boolean isOfAnEarlierRelease, Runnable beforeTheAbort) {
        scene.auditor.stop();
        scene.replace("", file(20, "1"));
        scene.send(scene.upload(OTHER, "", file(20, "1")));
        if (isOfAnEarlierRelease) {
            scene.cluster.objects.names(Deed.PREFIX).forEach(scene.cluster.objects::loseObject);
            scene.outside.sleep(MINUTES / 5);
        }
        List<String> committed = scene.cluster.objects.names("base/");
        Ask ask = scene.upload(TABLE, "", file(20, "secret"));
        long id = scene.call(engine -> engine.builder().parts().open(TABLE, ask.caller, ask.options()))
                .upload();
        Body part = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, false);
        scene.call(
                engine -> engine.builder().parts().putPart(TABLE, new Caller("", "part"), id, 1, part, Encoding.PLAIN));
        List<String> failed = new ArrayList<>(scene.cluster.objects.names("base/"));
        failed.removeAll(committed);
        assertThat(failed).isNotEmpty();
        scene.cluster.objects.lose(
                scene.cluster.pointers.get(Pointer.FAMILY, OTHER.toString()).snapshot());
        restartAll(scene);
        beforeTheAbort.run();
        scene.call(engine -> engine.builder().parts().abort(TABLE, new Caller("", "abort"), id));
        purge(scene, "purge");
        return failed;
    }

    /** With later uploads, only the export's pin still names its file. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void stalledExportKeepsNoPurgedFile(int laterUploads) {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(200, "1"));
            List<String> purged = scene.cluster.objects.names("base/");
            CompletableFuture<Export> export = scene.export(null, Scene.HOUR_MILLIS);
            scene.outside.sleep(1000);
            IntStream.range(0, laterUploads).forEach(upload -> scene.replace("", file(200, "later" + upload)));
            scene.delete("k0");

            purge(scene, "purge");
            assertThat(export).isNotDone();
            awaitDone(scene);

            assertThat(scene.cluster.objects.names("base/")).doesNotContainAnyElementsOf(purged);
            assertThat(scene.rows()).hasSize(199);
            // Until it ends, its builder's disk has the edits that it reads.
            scene.cluster.within(10_000, "the export is cut off", export::isCompletedExceptionally);
        });
    }

    @Test
    void exportsOfAnotherTableAndFromAfterThePurgeKeepTheirPins() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(200, "1"));
            scene.send(scene.upload(OTHER, "", file(200, "1")));
            scene.front.serve(engine -> {
                new Export(scene.outside, Scene.HOUR_MILLIS).read(engine, OTHER, null);
                return true;
            });
            scene.outside.sleep(1000);
            scene.delete("k0");
            purge(scene, "purge");
            scene.export(null, Scene.HOUR_MILLIS);

            awaitDone(scene);

            assertThat(scene.cluster.pointers.names(Claims.Claim.FAMILY))
                    .filteredOn(name -> scene.cluster
                                    .pointers
                                    .get(Claims.Claim.FAMILY, name)
                                    .pinned()
                            != null)
                    .hasSize(2);
        });
    }

    /** A merge has saved its label and one run, and its builder still holds the claim. */
    @Test
    void slowMergeKeepsNoPurgedRun() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,secret");
            long owner = scene.call(engine -> engine.node()
                    .claims()
                    .open(null, Claims.Source.of(engine.node().pointer(TABLE)))
                    .id());
            scene.cluster.objects.overwrite(Label.nameOf(owner), Cbor.encode(new Label(TABLE, owner)));
            scene.cluster.objects.overwrite(
                    ObjectNames.of(new Address.Stored(Address.Kind.RUN, owner, 0)), "secret".getBytes(ISO_8859_1));
            scene.delete("k");

            purge(scene, "purge");
            awaitDone(scene);

            assertThat(holding(scene, "secret")).isEmpty();
        });
    }

    /** Each attempt of an upload saves its label. A failure that the cleaner takes for a bug fails the simulation. */
    @Test
    void runsGoThoughTheirLabelGrowsBetweenItsListingAndItsRead() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", file(2, "1"));
            IntStream.range(0, 30).forEach(row -> scene.put("k" + row, "a=2"));
            long owner = closedClaim(scene);
            String label = Label.nameOf(owner);
            String run = ObjectNames.of(new Address.Stored(Address.Kind.RUN, owner, 0));
            byte[] listed = Cbor.encode(new Label(TABLE, 1));
            byte[] grown = Cbor.encode(new Label(TABLE, 30));
            assertThat(grown).hasSizeGreaterThan(listed.length);
            scene.cluster.objects.overwrite(run, new byte[1]);
            scene.cluster.objects.overwrite(label, listed);
            Network.Hold read = scene.network.holdRequests(Scene.starting("get " + label));
            purge(scene, "purge");
            scene.cluster.within(MINUTES, "the label is asked for", () -> read.count() > 0);

            scene.cluster.objects.overwrite(label, grown);
            read.release();
            awaitDone(scene);

            assertThat(scene.cluster.objects.names("")).doesNotContain(run).contains(label);
            // The nodes stay awake until the history's next mark, so the phase of the cleaner's round doesn't matter.
            scene.outside.sleep(Scene.HOUR_MILLIS);
            scene.passHours(25);
            scene.cluster.within(MINUTES, "the label is swept", () -> !scene.cluster.objects.isSaved(label));
        });
    }

    /** Damage to a store node's log can take the mark of a pack's deletion along with some of its bytes. */
    @Test
    void foldedPackThatComesBackDamagedIsDeleted() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", file(2, "1"));
            scene.put("kept", "a=1");
            String pack = scene.cluster.objects.names(ObjectNames.PACKS).getLast();
            byte[] content = scene.cluster.objects.saved(pack);
            Supplier<List<String>> packs = () -> scene.cluster.objects.names(ObjectNames.PACKS);
            scene.cluster.within(600_000, "it is folded", () -> !packs.get().contains(pack));

            scene.cluster.objects.rot(pack);
            scene.outside.await(scene.front.engine.node().store().put(pack, content, ObjectStore.Lane.BULK));

            scene.cluster.within(600_000, "it is deleted", () -> !packs.get().contains(pack));
            assertThat(scene.rows()).contains("kept,1");
        });
    }

    /** A store node was away during a purge, and brings back the segment as it was, or one of its packs. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatComesBackDamagedHidesNoLaterForm(boolean isPack) {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(2, "1"));
            scene.send(scene.upload(OTHER, "", "id,a", "k,secret"));
            scene.put("kept", "a=1");
            List<String> packs = scene.cluster.objects.names(ObjectNames.PACKS);
            Map<String, byte[]> back = contentsOf(scene, packs);
            awaitSegment(scene);
            if (!isPack) {
                back = contentsOf(scene, scene.cluster.objects.names(ObjectNames.SEGMENTS));
            }
            scene.send(scene.edit(OTHER, Edit.Op.DELETE, "k"));
            purgeOther(scene, "purge");
            back.keySet().removeIf(scene.cluster.objects::isSaved);
            assertThat(back).isNotEmpty();

            Network.Hold cleaning = scene.network.holdRequests(Scene.starting("list " + ObjectNames.PACKS));
            back.forEach((name, content) -> bringBackDamaged(scene, name, content));
            restartAll(scene);
            assertThat(scene.rows()).containsExactly("k0,1", "k1,1", "kept,1");

            cleaning.stop();
            purgeOther(scene, "again");
            assertThat(scene.cluster.objects.names("")).doesNotContainAnyElementsOf(back.keySet());
            assertThat(holding(scene, "secret")).isEmpty();
        });
    }

    @Test
    void damagedLatestFormIsMadeAgainFromAnEarlierOneWithoutWhatWasErased() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(2, "1"));
            scene.send(scene.upload(OTHER, "", "id,a", "k,1"));
            scene.send(scene.edit(OTHER, Edit.Op.PUT, "k", "a=secret"));
            scene.send(scene.edit(OTHER, Edit.Op.DELETE, "k"));
            scene.put("kept", "a=1");
            awaitSegment(scene);
            String first = holding(scene, "secret").getFirst();
            byte[] unerased = scene.cluster.objects.saved(first);
            purgeOther(scene, "purge");
            String latest = scene.cluster.objects.names(first).getFirst();

            scene.cluster.objects.rot(latest);
            scene.cluster.objects.overwrite(first, unerased);
            scene.cluster.within(MINUTES, "the damaged form is gone", () -> !scene.cluster.objects.isSaved(latest));

            assertThat(holding(scene, "secret")).isEmpty();
            restartAll(scene);
            assertThat(scene.rows()).containsExactly("k0,1", "k1,1", "kept,1");
        });
    }

    /** Two cleaners at once can leave a form with a pack that a later form lacks. */
    @Test
    void damagedFormStaysIfItMayHaveMoreThanTheSoundOne() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(2, "1"));
            scene.put("kept", "a=1");
            String first = awaitSegment(scene);
            byte[] whole = scene.cluster.objects.saved(first);
            String fuller = laterForm(first, 1);
            byte[] twice = Arrays.copyOf(whole, 2 * whole.length);
            System.arraycopy(whole, 0, twice, whole.length, whole.length);
            byte[] withGap = twice.clone();
            Arrays.fill(withGap, whole.length, twice.length, (byte) 0);

            bringBackDamaged(scene, fuller, twice);
            scene.cluster.objects.overwrite(laterForm(first, 2), withGap);
            scene.outside.sleep(MINUTES);

            assertThat(scene.cluster.objects.names(first)).contains(fuller).doesNotContain(first);
        });
    }

    /** The damaged form is longer, so it stays. */
    @Test
    void soundFormIsErasedBehindADamagedOneThatStays() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(2, "1"));
            scene.send(scene.upload(OTHER, "", "id,a", "k,1"));
            scene.send(scene.edit(OTHER, Edit.Op.PUT, "k", "a=secret"));
            scene.send(scene.edit(OTHER, Edit.Op.DELETE, "k"));
            awaitSegment(scene);
            String first = holding(scene, "secret").getFirst();
            byte[] whole = scene.cluster.objects.saved(first);
            scene.cluster.objects.overwrite(laterForm(first, 1), whole);
            bringBackDamaged(scene, first, new byte[whole.length + 1]);

            scene.call(engine -> engine.builder().purges().purge(OTHER, new Caller("", "purge")));
            scene.outside.sleep(MINUTES);

            assertThat(holding(scene, "secret")).isEmpty();
            assertThat(scene.cluster.objects.names(first)).hasSize(2).contains(first);
            assertThat(isDone(scene, OTHER)).isFalse();
        });
    }

    @Test
    void damagedPackStaysIfItsSegmentLacksIt() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(2, "1"));
            String segment = awaitSegment(scene);
            String pack = ObjectNames.pack(ObjectNames.owner(segment), scene.cluster.objects.saved(segment).length);

            bringBackDamaged(scene, pack, new byte[] {1});
            scene.outside.sleep(MINUTES);

            assertThat(scene.cluster.objects.names(ObjectNames.PACKS)).contains(pack);
        });
    }

    /** The put of a fold failed, and its one replica went bad. */
    @Test
    void packsAreFoldedThoughTheirSegmentIsThereAndDamaged() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            Network.Hold deletion = scene.network.holdRequests(Scene.starting("delete " + ObjectNames.PACKS));
            scene.replace("", file(2, "1"));
            scene.put("kept", "a=1");
            scene.cluster.within(MINUTES, "a segment is saved", () -> deletion.count() > 0);
            String first = scene.cluster.objects.names(ObjectNames.SEGMENTS).getFirst();

            scene.cluster.objects.rot(first);
            restartAll(scene);
            deletion.stop();
            scene.cluster.within(MINUTES, "the damaged form is gone", () -> !scene.cluster.objects.isSaved(first));
            awaitSegment(scene);

            restartAll(scene);
            assertThat(scene.rows()).containsExactly("k0,1", "k1,1", "kept,1");
        });
    }

    @Test
    void labelThatComesBackDamagedHoldsUpNoErasure() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,secret");
            scene.delete("k");
            bringBackDamaged(scene, Label.nameOf(closedClaim(scene)), Cbor.encode(new Label(TABLE, 1)));

            purge(scene, "purge");
            awaitDone(scene);

            assertThat(holding(scene, "secret")).isEmpty();
        });
    }

    /** A pack of this table's and another's edits was missed when its claim was folded, as if its put had come late. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void packThatItsSegmentLacksIsErased(boolean comesAfterTheErasure) {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", file(2, "1"));
            scene.send(scene.upload(OTHER, "", file(2, "1")));
            List<String> earlier = scene.cluster.objects.names(ObjectNames.PACKS);
            scene.put("gone", "a=secret");
            String late = scene.cluster.objects.names(ObjectNames.PACKS).stream()
                    .filter(name -> !earlier.contains(name))
                    .findFirst()
                    .orElseThrow();
            byte[] content = scene.cluster.objects.saved(late);
            scene.delete("gone");
            long version = scene.send(scene.edit(OTHER, Edit.Op.PUT, "k0", "a=2"));
            scene.put("kept", "a=1");
            purge(scene, "purge");
            ObjectStore store = scene.front.engine.node().store();
            scene.outside.await(store.delete(List.of(late)));
            if (comesAfterTheErasure) {
                awaitDone(scene);
            } else {
                awaitSegment(scene);
            }
            scene.outside.await(store.put(late, content, ObjectStore.Lane.BULK));
            assertThat(holding(scene, "secret")).contains(late);

            awaitDone(scene);
            scene.outside.sleep(comesAfterTheErasure ? MINUTES : 0);

            assertThat(holding(scene, "secret")).isEmpty();
            assertThat(scene.cluster.objects.names(ObjectNames.segment(ObjectNames.owner(late))))
                    .hasSize(1);
            restartAll(scene);
            assertThat(scene.rows()).containsExactly("k0,1", "k1,1", "kept,1");
            scene.call(
                    engine -> engine.builder().uploads().restore(OTHER, new Caller("", "back"), version, null, null));
        });
    }

    /** A bucket gives a name to the put that lands last. */
    @Test
    void latePutOfAnEarlierErasureBringsNothingBack() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", file(2, "1"));
            scene.send(scene.upload(OTHER, "", "id,a", "k,secret"));
            scene.send(scene.edit(OTHER, Edit.Op.DELETE, "k"));
            String first = awaitSegment(scene);
            byte[] unerased = scene.cluster.objects.saved(first);
            purge(scene, "purge");
            awaitDone(scene);
            String late = scene.cluster.objects.names(first).getFirst();
            byte[] content = scene.cluster.objects.saved(late);
            // As things would be if that put were still on its way.
            ObjectStore store = scene.front.engine.node().store();
            scene.outside.await(store.put(first, unerased, ObjectStore.Lane.BULK));
            scene.outside.await(store.delete(List.of(late)));
            scene.call(engine -> engine.builder().purges().purge(OTHER, new Caller("", "purge")));
            scene.cluster.within(
                    MINUTES,
                    "the other erasure is done",
                    () -> scene.cluster
                            .pointers
                            .get(Erasure.FAMILY, OTHER.toString())
                            .isDone());
            assertThat(holding(scene, "secret")).isEmpty();

            scene.outside.await(store.delete(List.of(late)));
            scene.outside.await(store.put(late, content, ObjectStore.Lane.BULK));
            scene.outside.sleep(MINUTES);

            assertThat(holding(scene, "secret")).isEmpty();
        });
    }

    /** One cleaner has filled a gap, and another, which had read the segment before that, has saved a later form. */
    @Test
    void earlierFormWithAPackThatTheLatestLacksIsErasedAndThatPackKept() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", file(2, "1"));
            scene.send(scene.upload(OTHER, "", "id,a", "k,secret"));
            scene.send(scene.edit(OTHER, Edit.Op.DELETE, "k"));
            scene.put("kept", "a=1");
            String last = scene.cluster.objects.names(ObjectNames.PACKS).getLast();
            awaitSegment(scene);
            String first = ObjectNames.segment(ObjectNames.owner(last));
            assertThat(holding(scene, "secret")).contains(first);
            scene.cluster.objects.overwrite(laterForm(first, 1), Arrays.copyOf(scene.cluster.objects.saved(first), (int)
                    ObjectNames.sequence(last)));

            purgeOther(scene, "purge");

            assertThat(holding(scene, "secret")).isEmpty();
            assertThat(scene.cluster.objects.names(first)).hasSize(1);
            restartAll(scene);
            assertThat(scene.rows()).containsExactly("k0,1", "k1,1", "kept,1");
        });
    }

    /** No other pack of its claim was saved, so it makes a segment that the erasure has not seen. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void claimsOnlyPackThatLandsAfterTheErasureIsErased(boolean restarts) {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,secret");
            byte[] content = scene.cluster.objects.saved(holding(scene, "secret").stream()
                    .filter(name -> name.startsWith(ObjectNames.PACKS))
                    .findFirst()
                    .orElseThrow());
            String late = ObjectNames.pack(closedClaim(scene), 0);
            scene.delete("k");
            scene.put("kept", "a=1");
            purge(scene, "purge");
            awaitDone(scene);
            if (restarts) {
                restartAll(scene);
            }

            scene.cluster.objects.overwrite(late, content);
            scene.outside.sleep(MINUTES);

            assertThat(holding(scene, "secret")).isEmpty();
            restartAll(scene);
            assertThat(scene.rows()).containsExactly("kept,1");
        });
    }

    /** A merge has saved its label and one run. Its builder is then paused, or its put is slow. */
    @Test
    void runThatLandsAfterTheErasureIsDeleted() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,secret");
            long owner = closedClaim(scene);
            byte[] run = "secret".getBytes(ISO_8859_1);
            scene.cluster.objects.overwrite(Label.nameOf(owner), Cbor.encode(new Label(TABLE, owner)));
            scene.cluster.objects.overwrite(ObjectNames.of(new Address.Stored(Address.Kind.RUN, owner, 0)), run);
            scene.delete("k");
            purge(scene, "purge");
            awaitDone(scene);
            assertThat(holding(scene, "secret")).isEmpty();

            scene.cluster.objects.overwrite(ObjectNames.of(new Address.Stored(Address.Kind.RUN, owner, 1)), run);
            scene.outside.sleep(MINUTES);

            assertThat(holding(scene, "secret")).isEmpty();
        });
    }

    /** The erasure can't end while that pack may have purged rows. If it can be read again, its table has lost nothing. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soundPacksAreErasedBesideOneThatCannotBeRead(boolean ownersAreKnown) {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.send(scene.upload(OTHER, "", "id,a", "k,1"));
            scene.send(scene.edit(OTHER, Edit.Op.PUT, "k", "a=secret"));
            scene.replace("", file(2, "1"));
            scene.put("kept", "a=1");
            String damaged = scene.cluster.objects.names(ObjectNames.PACKS).getLast();
            assertThat(holding(scene, "secret"))
                    .anyMatch(name -> ObjectNames.owner(name) == ObjectNames.owner(damaged));
            scene.cluster.objects.condemn(damaged);
            if (!ownersAreKnown) {
                scene.cluster.objects.condemn(ShareList.nameOf(ObjectNames.owner(damaged)));
            }
            scene.send(scene.edit(OTHER, Edit.Op.DELETE, "k"));
            scene.call(engine -> engine.builder().purges().purge(OTHER, new Caller("", "purge")));
            scene.outside.sleep(MINUTES);

            assertThat(holding(scene, "secret")).isEmpty();
            assertThat(isDone(scene, OTHER)).isEqualTo(ownersAreKnown);

            scene.cluster.objects.mend(damaged);
            awaitDone(scene, OTHER);
            restartAll(scene);
            assertThat(scene.rows()).containsExactly("k0,1", "k1,1", "kept,1");
        });
    }

    @Test
    void damagedSegmentHoldsUpOnlyItsOwnTablesAndGoesOnceAllOfThoseArePurged() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,secret");
            long claim = claimOf(scene, TABLE);
            TableName neighbour = neighbourIn(scene, claim);
            awaitSegment(scene);
            scene.drop();
            scene.call(engine -> engine.tables().drop(neighbour, new Caller("", "drop")));
            scene.send(scene.upload(OTHER, "", "id,a", "k,1"));
            purge(scene, "purge");
            String segment = ObjectNames.segment(claim);
            scene.cluster.objects.rot(segment);

            purgeOther(scene, "purge");
            scene.outside.sleep(MINUTES);
            assertThat(isDone(scene, TABLE)).isFalse();
            assertThat(scene.cluster.objects.isSaved(segment)).isTrue();

            scene.call(engine -> engine.builder().purges().purge(neighbour, new Caller("", "purge")));
            awaitDone(scene);
            awaitDone(scene, neighbour);
            assertThat(scene.cluster.objects.names(segment)).isEmpty();
            assertThat(holding(scene, "secret")).isEmpty();
        });
    }

    @Test
    void damagedPackWithPurgedRowsGoesOnceNoPresentVersionNeedsIt() {
        assertDamagedPackGoesWithItsNeighbour(true);
    }

    @Test
    void damagedPackWithoutAListGoesOnceNoPresentVersionNeedsIt() {
        assertDamagedPackGoesWithItsNeighbour(false);
    }

    private static void assertDamagedPackGoesWithItsNeighbour(boolean ownersAreKnown) {
        Scene.small(scene -> {
            TableName neighbour = purgeBesideANeighbourInADamagedSegment(scene, ownersAreKnown);
            scene.outside.sleep(5 * MINUTES);
            assertThat(isDone(scene, TABLE)).isFalse();
            assertThat(holding(scene, "secret")).as("the neighbour's only copy").isNotEmpty();

            scene.call(engine -> engine.tables().drop(neighbour, new Caller("", "abandon").abandoningHistory(true)));
            awaitDone(scene);
            assertThat(holding(scene, "secret")).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedSegmentThatAnotherTableStillNeedsIsNamedAndGoesOnceItIsGivenUp(boolean ownersAreKnown) {
        Scene.small(scene -> {
            TableName neighbour = purgeBesideANeighbourInADamagedSegment(scene, ownersAreKnown);
            scene.outside.sleep(6 * MINUTES);
            assertThat(isDone(scene, TABLE)).isFalse();
            assertThat(holding(scene, "secret")).isNotEmpty();

            Obstacle obstacle = giveUpTheOnlyObstacle(scene);

            assertThat(obstacle.someUsers()).contains(neighbour.toString());
            assertThat(obstacle.loss())
                    .isEqualTo(ownersAreKnown ? Obstacle.Loss.UNREADABLE_BLOCKS : Obstacle.Loss.WHOLE_OBJECTS);
            awaitDone(scene);
            assertThat(holding(scene, "secret")).isEmpty();
            scene.outside.sleep(MINUTES);
            assertThat(scene.cluster.pointers.names(Obstacle.FAMILY)).isEmpty();
        });
    }

    @Test
    void logThatHidesRecordsKeepsErasuresPendingWhileItsNodeIsAMember() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "k,secret");
            String member = scene.call(engine -> engine.node().id());
            Obstacle log = Obstacle.of(Obstacle.Loss.HIDDEN_RECORDS, List.of());
            setObstacle(scene, Obstacle.logsOf(member) + "1.log", log);
            setObstacle(scene, Obstacle.logsOf("removed") + "1.log", log);
            scene.drop();
            purge(scene, "purge");
            scene.outside.sleep(3 * MINUTES);
            assertThat(holding(scene, "secret")).isEmpty();
            assertThat(isDone(scene, TABLE)).isFalse();

            setObstacle(scene, Obstacle.logsOf(member) + "1.log", null);

            awaitDone(scene);
        });
    }

    private static Obstacle giveUpTheOnlyObstacle(Scene scene) {
        List<String> names = scene.cluster.pointers.names(Obstacle.FAMILY);
        assertThat(names).hasSize(1);
        Obstacle obstacle = scene.cluster.pointers.get(Obstacle.FAMILY, names.getFirst());
        setObstacle(scene, names.getFirst(), obstacle.givenUp());
        return obstacle;
    }

    private static void setObstacle(Scene scene, String name, Obstacle obstacle) {
        boolean isSet = scene.call(engine -> {
            Catalog catalog = engine.node().catalog();
            catalog.sync();
            return catalog.swap(new Transaction().replace(catalog.read(Obstacle.FAMILY, name), obstacle));
        });
        assertThat(isSet).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void badBlockOfASegmentKeepsNoPurgedRowsAndCostsNoReadableHistory(boolean committerStops) {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,secret");
            long claim = claimOf(scene, TABLE);
            TableName neighbour = neighbourIn(scene, claim);
            List<FileRef> history = new ArrayList<>();
            for (int edit = 0; edit < 20; edit++) {
                scene.send(scene.edit(neighbour, Edit.Op.PUT, "k", "a=" + "x".repeat(1000) + edit));
                history.add(scene.cluster
                        .pointers
                        .get(Pointer.FAMILY, neighbour.toString())
                        .snapshot());
            }
            if (committerStops) {
                restartAll(scene);
            }
            awaitSegment(scene);
            String first = ObjectNames.segment(claim);
            byte[] sound = scene.cluster.objects.saved(first);
            scene.drop();
            purge(scene, "purge");
            scene.cluster.objects.rotBlock(first);
            List<FileRef> readable = readable(scene, history);
            assertThat(readable).isNotEmpty().hasSizeLessThan(history.size());

            scene.outside.sleep(2 * MINUTES);
            assertThat(scene.cluster.objects.names(first))
                    .as("the errors may pass")
                    .containsExactly(first);
            scene.outside.sleep(MINUTES);
            awaitDone(scene);
            assertThat(holding(scene, "secret")).isEmpty();
            assertThat(readable(scene, history)).containsAll(readable);

            // A disk returns with a sound replica.
            scene.cluster.objects.mend(first);
            scene.cluster.objects.overwrite(first, sound);
            scene.cluster.within(
                    MINUTES, "it is erased too", () -> holding(scene, "secret").isEmpty());
            assertThat(readable(scene, history)).containsAll(readable);
        });
    }

    /** The pack has a purged share and another, and is its claim's only one. */
    @Test
    void badBlockOfAPackKeepsNoPurgedRows() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,secret");
            long claim = claimOf(scene, TABLE);
            TableName neighbour = neighbourIn(scene, claim);
            scene.put("k", "a=" + "secret".repeat(4000));
            scene.send(scene.edit(neighbour, Edit.Op.PUT, "k", "a=spared"));
            awaitSegment(scene);
            scene.passHours(8);
            scene.cluster.within(MINUTES, "the neighbour has moved", () -> claimOf(scene, neighbour) != claim);
            scene.drop();
            purge(scene, "purge");
            String pack = ObjectNames.pack(claim, 0);
            scene.cluster.objects.rotBlock(pack);
            scene.cluster.objects.overwrite(pack, scene.cluster.objects.saved(ObjectNames.segment(claim)));
            scene.cluster.objects.loseObject(ObjectNames.segment(claim));

            scene.outside.sleep(3 * MINUTES);
            awaitDone(scene);

            assertThat(holding(scene, "secret")).isEmpty();
            assertThat(holding(scene, "spared")).anyMatch(name -> name.startsWith(ObjectNames.segment(claim)));
        });
    }

    /** One cleaner has joined all packs, and another, which could not read the first, has left a gap. */
    @Test
    void damagedFirstFormStaysIfItHasAPackThatTheSoundOneLacks() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", file(2, "1"));
            scene.put("kept", "a=" + "x".repeat(5000));
            int gap = (int) ObjectNames.sequence(
                    scene.cluster.objects.names(ObjectNames.PACKS).getLast());
            String first = awaitSegment(scene);
            byte[] withGap = scene.cluster.objects.saved(first).clone();
            Arrays.fill(withGap, 0, gap, (byte) 0);

            scene.cluster.objects.rot(first);
            scene.cluster.objects.overwrite(laterForm(first, 1), withGap);
            scene.outside.sleep(MINUTES);

            assertThat(scene.cluster.objects.names(first)).contains(first);
        });
    }

    private static List<FileRef> readable(Scene scene, List<FileRef> files) {
        Set<FileRef> lost = scene.call(engine -> new Damage(
                        engine.node().scheduler(),
                        engine.node().catalog(),
                        new StoredFiles(engine.node().store()))
                .lostAmong(files, Damage.Check.WHOLE));
        return files.stream().filter(file -> !lost.contains(file)).toList();
    }

    @Test
    void historyOutlastsAnErasureDuringLongReadErrorsOfTheWholeStore() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,secret");
            for (int night = 0; night < 5; night++) {
                scene.send(scene.upload(OTHER, "", "id,a", "k," + night));
                scene.outside.sleep(MINUTES / 5);
            }
            scene.drop();
            purge(scene, "purge");
            List<String> segments = scene.cluster.objects.names(ObjectNames.SEGMENTS);
            scene.cluster.objects.names("").stream()
                    .filter(name -> !name.startsWith(ObjectNames.PACKS))
                    .forEach(scene.cluster.objects::condemn);
            scene.outside.sleep(5 * MINUTES);

            assertThat(scene.cluster.objects.names(ObjectNames.SEGMENTS)).containsAll(segments);
        });
    }

    @Test
    void unreadablePackOfAStoppedCommitterGoesAndCostsNoReadableHistory() {
        Scene.small(scene -> {
            List<FileRef> history = editsAround(scene, "secret");
            String pack = packOf(history.get(1));
            byte[] sound = scene.cluster.objects.saved(pack);
            purgeAndCrashWithABadBlockIn(scene, pack);
            List<FileRef> others = List.of(history.getFirst(), history.getLast());

            scene.outside.sleep(2 * MINUTES);
            assertThat(isDone(scene, TABLE)).isFalse();
            assertThat(holding(scene, "secret")).as("the errors may pass").containsExactly(pack);
            scene.outside.sleep(MINUTES);
            awaitDone(scene);
            assertThat(holding(scene, "secret")).isEmpty();
            assertThat(readable(scene, others)).isEqualTo(others);

            // A disk returns with a sound replica.
            scene.cluster.objects.mend(pack);
            scene.cluster.objects.overwrite(pack, sound);
            scene.cluster.within(
                    MINUTES, "it is erased too", () -> holding(scene, "secret").isEmpty());
            assertThat(readable(scene, others)).isEqualTo(others);
        });
    }

    @Test
    void partlyReadablePackWithoutAListKeepsItsSoundBlocksAndTheErasurePending() {
        Scene.small(scene -> {
            String pack = packOf(editsAround(scene, "secret".repeat(4000)).get(1));
            purgeAndCrashWithABadBlockIn(scene, pack);

            scene.outside.sleep(5 * MINUTES);

            assertThat(holding(scene, "secret")).containsExactly(pack);
            assertThat(isDone(scene, TABLE)).isFalse();

            assertThat(giveUpTheOnlyObstacle(scene).users()).isZero();
            awaitDone(scene);
            assertThat(holding(scene, "secret")).isEmpty();
        });
    }

    /** Either all that the store has can't be read, or too much of it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void historyWithoutListsOutlastsAnErasureBesideAFailingDisk(boolean oldestIsSound) {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,secret");
            awaitSegment(scene);
            for (int night = 0; night < 6; night++) {
                scene.put("k", "a=" + night + "x".repeat(oldestIsSound ? 60_000 : 1));
                scene.outside.sleep(MINUTES / 5);
            }
            scene.drop();
            purge(scene, "purge");
            List<String> segments = scene.cluster.objects.names(ObjectNames.SEGMENTS);
            List<String> failing = segments.subList(oldestIsSound ? 1 : 0, segments.size());
            failing.forEach(scene.cluster.objects::condemn);
            scene.cluster.objects.names(ShareList.PREFIX).forEach(scene.cluster.objects::loseObject);
            scene.outside.sleep(5 * MINUTES);

            assertThat(scene.cluster.objects.names(ObjectNames.SEGMENTS)).containsAll(failing);
        });
    }

    /** The snapshots of three edits under one claim: a neighbour's, the table's with that value, and the neighbour's again. */
    private static List<FileRef> editsAround(Scene scene, String value) {
        scene.auditor.stop();
        scene.replace("", "id,a", "k,1");
        TableName neighbour = neighbourIn(scene, claimOf(scene, TABLE));
        List<FileRef> snapshots = new ArrayList<>();
        for (TableName table : List.of(neighbour, TABLE, neighbour)) {
            scene.send(scene.edit(table, Edit.Op.PUT, "k", "a=" + (table.equals(TABLE) ? value : snapshots.size())));
            snapshots.add(
                    scene.cluster.pointers.get(Pointer.FAMILY, table.toString()).snapshot());
        }
        return snapshots;
    }

    private static String packOf(FileRef file) {
        Address.Packed at = (Address.Packed) file.address();
        return ObjectNames.pack(at.claim(), at.pack());
    }

    private static void purgeAndCrashWithABadBlockIn(Scene scene, String pack) {
        scene.drop();
        purge(scene, "purge");
        scene.cluster.objects.rotBlock(pack);
        restartAll(scene);
    }

    /** Returns the neighbour, whose present version is in that segment. */
    private static TableName purgeBesideANeighbourInADamagedSegment(Scene scene, boolean ownersAreKnown) {
        scene.auditor.stop();
        scene.replace("", "id,a", "k,secret");
        long claim = claimOf(scene, TABLE);
        TableName neighbour = neighbourIn(scene, claim);
        awaitSegment(scene);
        scene.outside.sleep(MINUTES / 5);
        scene.drop();
        purge(scene, "purge");
        scene.cluster.objects.condemn(ObjectNames.segment(claim));
        if (!ownersAreKnown) {
            scene.cluster.objects.loseObject(ShareList.nameOf(claim));
        }
        return neighbour;
    }

    private static TableName neighbourIn(Scene scene, long claim) {
        return IntStream.range(0, 20)
                .mapToObj(index -> new TableName("other", "t" + index))
                .filter(table -> {
                    scene.send(scene.upload(table, "", "id,a", "k,1"));
                    return claimOf(scene, table) == claim;
                })
                .findFirst()
                .orElseThrow();
    }

    private static long claimOf(Scene scene, TableName table) {
        return ((Address.Packed) scene.cluster
                        .pointers
                        .get(Pointer.FAMILY, table.toString())
                        .snapshot()
                        .address())
                .claim();
    }

    /** A rotation of the cluster's secret, or a recovery, gives new tables another seed. */
    @Test
    void tableThatLostItsSnapshotIsErasedThoughTheClustersSeedHasChanged() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,secret");
            scene.put("other", "a=1");
            scene.cluster.objects.lose(
                    scene.cluster.pointers.get(Pointer.FAMILY, TABLE.toString()).snapshot());
            Settings was = scene.cluster.settings;
            scene.cluster.settings = new Settings(
                    was.seed() + 1,
                    was.historyMillis(),
                    was.undoMillis(),
                    was.idempotencyMillis(),
                    was.uploadIdleMillis(),
                    was.pastUploads(),
                    was.cacheBytes(),
                    was.sizes(),
                    was.tenantLimits(),
                    was.defaultCopies(),
                    was.defaultShards(),
                    was.defaultOnClash(),
                    was.tokenLeaseMillis());
            restartAll(scene);
            scene.abandon();
            assertThat(holding(scene, "secret")).isNotEmpty();

            purge(scene, "purge");
            awaitDone(scene);

            assertThat(holding(scene, "secret")).isEmpty();
        });
    }

    /** The ways that docs/run/erasing.md gives. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fingerprintOfAnErasedCellStaysUntilItsKeyIsClearedOrItsDeletionSettles(boolean isCleared) {
        Scene.small(scene -> {
            scene.auditor.stop();
            String print = new String(PurgedNotes.fingerprints(Cells.encode(List.of("secret")), 1), ISO_8859_1);
            scene.replace("", "id,a", "k,1", "gone,secret");
            scene.delete("gone");
            purge(scene, "first");
            awaitDone(scene);
            assertThat(holding(scene, print)).isNotEmpty();

            if (isCleared) {
                scene.send(scene.edit(TABLE, Edit.Op.CLEAR, "gone"));
            } else {
                scene.call(engine -> engine.tables()
                        .configure(TABLE, new Caller("", "settle"), null, null, new EditPolicy(null, 0.0, null)));
                scene.replace("", "id,a", "k,2");
                scene.replace("", "id,a", "k,3");
            }
            purge(scene, "second");
            awaitDone(scene);

            assertThat(holding(scene, print)).isEmpty();
        });
    }

    private static List<String> holding(Scene scene, String text) {
        return scene.cluster.objects.names("").stream()
                .filter(name -> new String(scene.cluster.objects.saved(name), ISO_8859_1).contains(text))
                .toList();
    }

    /** As release 0.2.0 named it. */
    private static String laterForm(String first, long number) {
        return first + "x" + Ids.text(number);
    }

    private static long closedClaim(Scene scene) {
        return scene.call(engine -> {
            try (var claim = engine.node().claims().open()) {
                return claim.id();
            }
        });
    }

    private static Map<String, byte[]> contentsOf(Scene scene, List<String> names) {
        Map<String, byte[]> contents = new TreeMap<>();
        names.forEach(name -> contents.put(name, scene.cluster.objects.saved(name)));
        return contents;
    }

    private static void bringBackDamaged(Scene scene, String name, byte[] content) {
        scene.cluster.objects.condemn(name);
        scene.cluster.objects.overwrite(name, content);
    }

    private static void purgeOther(Scene scene, String key) {
        scene.call(engine -> engine.builder().purges().purge(OTHER, new Caller("", key)));
        awaitDone(scene, OTHER);
    }

    private static String awaitSegment(Scene scene) {
        scene.cluster.within(
                MINUTES,
                "a claim is folded",
                () -> !scene.cluster.objects.names(ObjectNames.SEGMENTS).isEmpty()
                        && scene.cluster.objects.names(ObjectNames.PACKS).isEmpty());
        return scene.cluster.objects.names(ObjectNames.SEGMENTS).getFirst();
    }

    private static void purge(Scene scene, String key) {
        scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", key)));
    }

    private static void awaitDone(Scene scene) {
        awaitDone(scene, TABLE);
    }

    private static void awaitDone(Scene scene, TableName table) {
        scene.cluster.within(MINUTES, "the erasure is done", () -> isDone(scene, table));
    }

    private static boolean isDone(Scene scene, TableName table) {
        return scene.cluster.pointers.get(Erasure.FAMILY, table.toString()).isDone();
    }

    private static void restartAll(Scene scene) {
        scene.cluster.machines.forEach(Machine::crash);
        scene.cluster.machines.forEach(Machine::start);
        scene.outside.sleep(5000);
    }
}
