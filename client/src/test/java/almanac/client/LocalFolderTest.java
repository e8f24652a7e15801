package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.client.FakeHttpNode.Answer;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The folder of local tables, beside other users of it and nodes that can't be followed. */
class LocalFolderTest extends FakeCluster {
    @TempDir
    Path folder;

    @TempDir
    Path elsewhere;

    private volatile Answer ofLookups = Answer.error(503, "unavailable");

    @Override
    Answer answer(FakeHttpNode.Request request) {
        return request.target().equals("/v1/lookup") ? ofLookups : super.answer(request);
    }

    @Test
    void tableThatCannotBeFollowedIsErasedOnceACurrentNodeAnswersOverHttp() throws IOException {
        FolderFiles files = savedBeforeAnOutage();
        lookups = almanac.openLookups(LookupOptions.LOCAL.withLocalFolder(folder));
        assertThat(lookups.get(PRICES, "k").local()).isTrue();

        // A purge makes no version.
        ofLookups = Answer.ok("{'results':[{'version':1,'stale':false,'rows':[null]}]}");

        await(() -> !Files.exists(files.fileOf(PRICES)));
        assertThat(lookups.localStats().tables()).isEmpty();
    }

    /** The copy takes the table on, but never says that it is current. */
    @Test
    void tableWhoseOnlyCopyIsCutOffIsErasedOnceACurrentNodeAnswersOverHttp() throws IOException {
        FolderFiles files = savedBeforeAnOutage();
        FakeCopy cutOff = copies.get(0);
        cutOff.holders = cutOff.id;
        cutOff.revive();
        lookups = almanac.openLookups(LookupOptions.LOCAL.withLocalFolder(folder));
        await(() -> cutOff.commands.contains("FOLLOW"));

        ofLookups = Answer.ok("{'results':[{'version':1,'stale':false,'rows':[null]}]}");

        await(() -> !Files.exists(files.fileOf(PRICES)));
        assertThat(lookups.localStats().tables()).isEmpty();
    }

    @Test
    void folderThatIsInUseAtTheStartIsReadAllTheSame() throws Exception {
        savedBeforeAnOutage();
        LookupOptions options = LookupOptions.LOCAL.withLocalFolder(folder);
        try (Almanac ending = Almanac.connect(http.url().toString(), "secret")) {
            ending.openLookups(options);
            lookups = almanac.openLookups(options);
            assertThat(lookups.localStats().tables()).containsExactly(PRICES);
        }
        lookups.close();

        lookups = almanac.openLookups(options);
        assertThat(lookups.localStats().tables())
                .as("once it has taken the folder over")
                .containsExactly(PRICES);
    }

    /** The last user may have ended before its next index. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void clientThatTakesAFolderOverLeavesItsNewerTable(boolean isIndexed) throws IOException {
        FolderFiles files = savedBeforeAnOutage();
        takeOverAfter(() -> {
            writeTable(files, 3);
            writeIndex(files, isIndexed ? 3 : 1, FolderFiles.Names.NONE);
        });

        lookups = almanac.openLookups(LookupOptions.LOCAL.withLocalFolder(folder));

        assertThat(lookups.get(PRICES, "k").version()).isEqualTo(3);
    }

    @Test
    void clientThatTakesAFolderOverBringsNoErasedTableBack() throws IOException {
        Path file = savedBeforeAnOutage().fileOf(PRICES);

        takeOverAfter(() -> Files.delete(file));

        assertThat(file).doesNotExist();
    }

    @Test
    void clientThatTakesAFolderOverReplacesItsOlderTable() throws IOException {
        FolderFiles files = savedBeforeAnOutage();
        writeTable(files, 3);
        takeOverAfter(() -> writeTable(files, 2));

        assertThat(files.readFirstVersion(PRICES, "c l")).isEqualTo(3);
    }

    private interface Step {
        void make() throws IOException;
    }

    /** A client starts while another has the folder, which that then changes and leaves. */
    private void takeOverAfter(Step change) throws IOException {
        FolderLock other = new FolderLock(folder);
        assertThat(other.tryTake()).isTrue();
        try (Lookups second = almanac.openLookups(LookupOptions.LOCAL.withLocalFolder(folder))) {
            assertThat(second.localStats().tables()).containsExactly(PRICES);
            change.make();
            other.release();
        }
    }

    /** As after a revocation, or after a new token was put in place. */
    @ParameterizedTest
    @ValueSource(strings = {"secret", "another"})
    void namesOutlastAStartInWhichNoNodeTakesTheToken(String token) throws IOException {
        FolderFiles files = savedBeforeAnOutage();
        Files.delete(files.fileOf(PRICES));
        var names = new FolderFiles.Names(List.of(PRICES), List.of("acme"));
        writeIndex(files, 1, names);

        try (Almanac client = Almanac.connect(http.url().toString(), token)) {
            client.openLookups(LookupOptions.LOCAL.withLocalFolder(folder));
        }

        assertThat(files.readNames()).isEqualTo(names);
    }

    @Test
    void fileThatIsDeletedUnderARunningClientIsWrittenAgain() throws IOException {
        Path file = savedBeforeAnOutage().fileOf(PRICES);
        lookups = almanac.openLookups(LookupOptions.LOCAL.withLocalFolder(folder));

        Files.delete(file);
        lookups.close();

        assertThat(file).exists();
    }

    @Test
    void folderThatIsDeletedWholeIsMadeAndLockedAgain() throws IOException {
        Path file = savedBeforeAnOutage().fileOf(PRICES);
        lookups = almanac.openLookups(LookupOptions.LOCAL.withLocalFolder(folder));

        // In one step, since the client may be saving.
        Files.move(folder, elsewhere.resolve("deleted"));
        lookups.close();

        assertThat(List.of(file, folder.resolve("almanac-lock"))).allMatch(Files::exists);
        lookups = almanac.openLookups(LookupOptions.LOCAL.withLocalFolder(folder));
        assertThat(lookups.localStats().tables()).containsExactly(PRICES);
    }

    /** A link to itself stands for an error such as too many open files. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @EnabledOnOs(OS.LINUX)
    void fileThatCannotBeOpenedForAWhileIsKeptAndReadLater(boolean isIndex) throws IOException {
        Path table = savedBeforeAnOutage().fileOf(PRICES);
        Path file = isIndex ? folder.resolve(FolderFiles.INDEX) : table;
        Path aside = Files.move(file, elsewhere.resolve("aside"));
        Files.createSymbolicLink(file, file);
        almanac.openLookups(LookupOptions.LOCAL.withLocalFolder(folder)).close();
        lookups = almanac.openLookups(LookupOptions.LOCAL.withLocalFolder(folder));

        Files.move(aside, file, StandardCopyOption.ATOMIC_MOVE);

        await(() -> lookups.localStats().tables().contains(PRICES));
    }

    private FolderFiles savedBeforeAnOutage() throws IOException {
        for (FakeCopy copy : copies) {
            copy.kill();
        }
        FolderFiles files = new FolderFiles(folder, "secret");
        writeTable(files, 1);
        writeIndex(files, 1, FolderFiles.Names.NONE);
        return files;
    }

    private static void writeTable(FolderFiles files, long version) throws IOException {
        LocalShape shape = LocalShape.of(List.of("key", "node"), Match.EXACT, List.of(0));
        files.writeTable(PRICES, "c l", ImageBuilder.ofWhole(shape, 0).build(version, shape), null, () -> true);
    }

    private static void writeIndex(FolderFiles files, long version, FolderFiles.Names names) throws IOException {
        var saved = new FolderFiles.SavedTable(PRICES, version, System.currentTimeMillis());
        files.writeIndex(new FolderFiles.Index("c l", LocalClock.FOREVER, List.of(saved), List.of()), names);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void lockHoldsThoughAnotherClassLoaderTriesForIt() throws Exception {
        lookups = almanac.openLookups(PATIENT.withLocalBytes(1 << 20).withLocalFolder(folder));
        List<URL> classPath = new ArrayList<>();
        for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            classPath.add(Path.of(entry).toUri().toURL());
        }
        try (var other = new URLClassLoader(classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
            Class<?> client = other.loadClass(Almanac.class.getName());
            Class<?> options = other.loadClass(LookupOptions.class.getName());
            Object local = options.getMethod("withLocalFolder", Path.class)
                    .invoke(options.getField("LOCAL").get(null), folder);
            try (AutoCloseable second = (AutoCloseable) client.getMethod("connect", String.class, String.class)
                    .invoke(null, http.url().toString(), "secret")) {
                client.getMethod("openLookups", options).invoke(second, local);
            }
        }

        assertThat(isLockedAgainstOtherProcesses()).isTrue();
        lookups.close();
        assertThat(isLockedAgainstOtherProcesses()).isFalse();
    }

    /** This process's descriptors list their locks. */
    private boolean isLockedAgainstOtherProcesses() throws IOException {
        String inode = ":" + Files.getAttribute(folder.resolve("almanac-lock"), "unix:ino") + " ";
        for (File descriptor : new File("/proc/self/fdinfo").listFiles()) {
            try {
                if (Files.readAllLines(descriptor.toPath()).stream()
                        .anyMatch(line -> line.contains("WRITE") && line.contains(inode))) {
                    return true;
                }
            } catch (IOException closedMeanwhile) {
                // It holds no lock.
            }
        }
        return false;
    }
}
