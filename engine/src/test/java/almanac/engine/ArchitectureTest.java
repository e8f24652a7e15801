package almanac.engine;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.ErrorCode;
import almanac.format.snapshot.Snapshot;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** The engine and the format get threads, time, chance and I/O only from ports, which is what lets a seed replay. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("almanac.engine", "almanac.format");

    @Test
    void bothModulesAreChecked() {
        assertThat(CLASSES.contain(Engine.class) && CLASSES.contain(Snapshot.class))
                .isTrue();
    }

    @Test
    void noThreadsAreMadeOrBlocked() {
        forbidClasses(
                "java.lang.Thread.*|java.util.Timer|java.util.concurrent.(locks..*|.*Executor.*|ForkJoin.*|Semaphore|CountDownLatch|.*BlockingQueue)");
        forbidCalls(
                "java.util.concurrent.CompletableFuture.(.*Async|get|join|orTimeout|completeOnTimeout)|.*\\.(parallel|parallelStream|parallelSort|wait)");
    }

    @Test
    void noClockOrChanceIsRead() {
        forbidClasses("java.time..*|java.util.(Date|UUID|.*Random.*)|java.security.SecureRandom");
        forbidCalls(
                "java.lang.(System.(nanoTime|currentTimeMillis|identityHashCode|getenv|getProperty)|Math.random)|java.util.Collections.shuffle");
    }

    @Test
    void noSocketOrFileIsOpened() {
        forbidClasses("java.net..*|java.nio.(file|channels)..*|java.io.(File.*|RandomAccessFile)");
    }

    @Test
    void onlyOnePackageSaysThatThereAreTooManyRequests() {
        noClasses()
                .that()
                .resideOutsideOfPackage("almanac.engine.admit")
                .and()
                .doNotHaveSimpleName("ErrorCode")
                .should()
                .accessField(ErrorCode.class, "TOO_MANY_REQUESTS")
                .check(CLASSES);
    }

    @Test
    void copiesTakeOnlyTheServicesThatTheyUse() {
        noClasses()
                .that()
                .resideInAPackage("almanac.engine.copy")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("almanac.engine.node")
                .check(CLASSES);
    }

    private static void forbidClasses(String names) {
        noClasses().should().dependOnClassesThat().haveNameMatching(names).check(CLASSES);
    }

    private static void forbidCalls(String names) {
        noClasses()
                .should()
                .accessTargetWhere(describe(
                        "is " + names,
                        (JavaAccess<?> access) ->
                                (access.getTargetOwner().getName() + "." + access.getName()).matches(names)))
                .check(CLASSES);
    }
}
