package almanac.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.junit.jupiter.api.DynamicTest;

/** Plays a matrix's cases several at a time, and reports each as a test. */
final class SideBySide {
    interface Play<T> {
        void accept(T test) throws Exception;
    }

    private SideBySide() {}

    /** Returns once all have been played. */
    static <T> List<DynamicTest> play(List<T> cases, int atOnce, Function<T, String> naming, Play<T> play) {
        List<DynamicTest> tests = new ArrayList<>();
        try (ExecutorService threads = Executors.newFixedThreadPool(atOnce)) {
            for (T test : cases) {
                String name = naming.apply(test);
                Future<?> played = threads.submit(() -> {
                    play.accept(test);
                    return null;
                });
                tests.add(DynamicTest.dynamicTest(name, () -> {
                    if (played.state() != Future.State.SUCCESS) {
                        throw new AssertionError(name + ": " + played.exceptionNow(), played.exceptionNow());
                    }
                }));
            }
        }
        return tests;
    }
}
