import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** Runs the simulation's tests, given as CLASS[#START_OF_METHOD], in turn. It exits with 1 after the first that fails. */
public class Play {
    public static void main(String[] tests) {
        for (String test : tests) {
            String[] words = (test + "#").split("#", -1);
            PostDiscoveryFilter named = each -> FilterResult.includedIf(
                    !(each.getSource().orElse(null) instanceof MethodSource method) || method.getMethodName().startsWith(words[1]));
            var request = LauncherDiscoveryRequestBuilder.request()
                    .selectors(selectClass("almanac.engine.simulation." + words[0]))
                    .filters(named);
            LauncherFactory.create().execute(request.build(), new Verdicts());
        }
        System.out.println("END: all passed");
    }

    static class Verdicts implements TestExecutionListener {
        long start;

        @Override
        public void executionStarted(TestIdentifier test) {
            start = System.nanoTime();
        }

        @Override
        public void executionFinished(TestIdentifier test, TestExecutionResult result) {
            if (test.isTest() && test.getSource().orElseThrow() instanceof MethodSource method) {
                String name = method.getJavaClass().getSimpleName() + "#" + method.getMethodName();
                System.out.printf("TEST %s %s %d ms%n", result.getStatus(), name, (System.nanoTime() - start) / 1_000_000);
            }
            result.getThrowable().ifPresent(failure -> {
                failure.printStackTrace(System.out);
                System.exit(1);
            });
        }
    }
}
