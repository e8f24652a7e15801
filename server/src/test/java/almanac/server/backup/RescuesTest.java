package almanac.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.bytes.Address;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Columns;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In each test, all points that have a table are about to go, and the table is damaged in the cluster. */
class RescuesTest {
    private static final String TABLE = "acme/prices";
    private static final Lineage LINEAGE = Lineage.withoutIdentity("admin", 1);

    @TempDir
    Path home;

    private BackupFolder folder;
    private final List<Link> points = new ArrayList<>();

    @BeforeEach
    void lock() throws IOException {
        folder = new BackupFolder(new DiskVault(home));
        folder.lock();
    }

    @AfterEach
    void unlock() throws IOException {
        folder.vault().unlock();
    }

    @Test
    void onlyTheNewestConfirmedStateIsRescued() throws IOException {
        point(copy(1, true));
        Copy newest = point(copy(2, true));

        assertThat(rescued()).containsExactly(newest.name());
    }

    @Test
    void confirmedStateIsRescuedBesideALateOneWhoseDeletionMayBeOnItsWay() throws IOException {
        point(copy(1, true));
        Copy confirmed = point(copy(2, true));
        Copy late = point(copy(3, false));

        assertThat(rescued()).containsExactlyInAnyOrder(confirmed.name(), late.name());

        Files.delete(home.resolve(late.name()));
        assertThat(rescued()).containsExactly(confirmed.name());
    }

    @Test
    void latePointThatHasLostItsCopiesHoldsNothingUp() throws IOException {
        Copy confirmed = point(copy(1, true));
        Files.delete(home.resolve(point(copy(2, false)).name()));

        assertThat(rescued()).containsExactly(confirmed.name());
    }

    @Test
    void folderWithoutItsNotesKeepsEachStateOnce() throws IOException {
        Copy older = point(copy(1, false));
        Copy newer = point(point(point(copy(2, false))));

        assertThat(rescued()).containsExactlyInAnyOrder(older.name(), newer.name());
    }

    /** Tidies as a follower does, and returns the copies that the remaining files name. */
    private List<String> rescued() throws IOException {
        Set<String> going = points.stream().map(Link::name).collect(Collectors.toSet());
        going.addAll(new Rescues(folder).keep(List.of(TABLE), LINEAGE, points, going));
        folder.deleteNow(List.copyOf(going));
        points.clear();
        return folder.files().stream()
                .flatMap(file -> folder.objectsOf(file).stream())
                .toList();
    }

    private Copy copy(long upload, boolean isConfirmed) throws IOException {
        FileRef file = FileRef.seal(new Encoder().number(upload));
        Generation generation = new Generation();
        Copy copy = generation.copyOf(file.at(new Address.Stored(Address.Kind.BASE, upload, 0)));
        folder.vault().publish(Files.write(folder.vault().draft(), file.inlineBytes()), copy.name());
        if (isConfirmed) {
            generation.confirmIn(folder);
        }
        return copy;
    }

    private Copy point(Copy copy) throws IOException {
        int revision = points.size() + 1;
        Base.Live content = Base.Live.of(
                Columns.of(Schema.of(List.of("k"), List.of("k"), KeyKind.Match.EXACT)),
                FileLayer.keyed(new FileSet(List.of(copy.file())), true));
        FileRef base = Base.NONE.replace(1, revision, content, 0).encode();
        Snapshot snapshot = Snapshot.none(0).move(base, same -> same, same -> same);
        Link link = new Link(revision, "%08x".formatted(revision), 0, true);
        BackupFile.Header header =
                new BackupFile.Header(revision, revision, 1, 1, LINEAGE, Map.of(), Map.of(), List.of(), null);
        try (BackupFile.Writer writer = new BackupFile.Writer(home.resolve(link.name()), header)) {
            writer.add(new SavedTable(TABLE, snapshot).with(List.of(copy)));
        }
        points.add(link);
        return copy;
    }
}
