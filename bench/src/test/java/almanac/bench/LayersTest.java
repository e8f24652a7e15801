package almanac.bench;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.server.disk.Rounds;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** All packages stand in one order, and each uses only those before it. So there is no cycle. */
class LayersTest {
    /** A line for each module: its packages, lowest first. The module's own package comes after them. */
    private static final String MODULES = """
            reference
            format bytes cells keyed codec legacy rows view rule snapshot
            engine core port task admit cluster catalog storage node tenant history copy usage rebase \
                protocol lookup follow commit build upload maintain clean place members
            readers options gzip zstd csv parquet parse
            server disk config net store compress copy identity s3 pointer http resp node backup
            client
            sync
            cli cluster terminal upload table operate demo
            bench
            checker record workload verify nemesis
            """;

    private static final List<String> ORDER =
            MODULES.lines().flatMap(LayersTest::packages).toList();

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("almanac");

    @Test
    void everyPackageHasItsPlace() {
        assertThat(CLASSES.stream().map(JavaClass::getPackageName).distinct())
                .containsExactlyInAnyOrderElementsOf(ORDER);
    }

    @Test
    void noPackageUsesOneAboveIt() {
        assertThat(CLASSES.stream()
                        .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                        .filter(use -> place(use.getTargetClass()) > place(use.getOriginClass()))
                        .map(Dependency::getDescription))
                .isEmpty();
    }

    /** An executor's own schedule ends at its first failure, and its one-off tasks fail in silence. */
    @Test
    void nodesAndTheSyncRepeatWorkOnlyThroughRounds() {
        String timers =
                ".*\\.(scheduleWithFixedDelay|scheduleAtFixedRate|new\\w*Scheduled\\w*|ScheduledThreadPoolExecutor.<init>)|java.util.Timer\\..*";
        assertThat(CLASSES.stream()
                        .filter(type -> type.getName().matches("almanac\\.(server|sync)\\..*")
                                && !type.getName().startsWith(Rounds.class.getName()))
                        .flatMap(type -> type.getCodeUnitAccessesFromSelf().stream())
                        .filter(use -> (use.getTargetOwner().getName() + "." + use.getName()).matches(timers))
                        .map(JavaAccess::getDescription))
                .isEmpty();
    }

    private static int place(JavaClass type) {
        return ORDER.indexOf(type.getBaseComponentType().getPackageName());
    }

    private static Stream<String> packages(String line) {
        List<String> words = List.of(line.split(" +"));
        String module = "almanac." + words.getFirst();
        return Stream.concat(words.stream().skip(1).map(name -> module + "." + name), Stream.of(module));
    }
}
