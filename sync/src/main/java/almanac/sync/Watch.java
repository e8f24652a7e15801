package almanac.sync;

import static java.util.Objects.requireNonNullElse;

import almanac.sync.Origin.Unsettled;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * The one rule for a source being still: this process has seen it stay the same for its quiet time. A server's times never shorten
 * that, since a deletion leaves none behind, an object has the time at which its upload began, and a copied file may keep its own.
 *
 * @param isLastPass whether somebody waits for the pass to end, and will start another later
 */
record Watch(Pause pause, boolean isLastPass, Consumer<Pass> report) {
    /** The pauses between looks double, so a busy source is soon found out, and a long watch costs few requests. */
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(2);

    /** Returns when the last look is due. */
    void awaitStill(Source source, Origin.Sight sight) throws IOException, InterruptedException {
        Duration quiet = requireNonNullElse(source.quiet(), sight.usualQuiet());
        if (isLastPass && quiet.compareTo(BucketOrigin.USUAL_QUIET) > 0) {
            report.accept(new Pass(
                    source.table(),
                    Pass.Result.WAITING,
                    "the source is read once it has been still for " + quiet.toSeconds() + " s"));
        }
        Duration left = quiet;
        for (Duration next = FIRST_PAUSE; next.compareTo(left) < 0; next = next.multipliedBy(2)) {
            pause.take(next);
            left = left.minus(next);
            boolean isYoung =
                    sight.lookAgain().filter(age -> isWithin(age, quiet)).isPresent();
            if (isYoung && isLastPass && source.quiet() != null) {
                throw new Unsettled("the source has not been still for its quiet_seconds");
            }
        }
        if (left.isPositive()) {
            pause.take(left);
        }
    }

    /** An age below the first pause tells nothing: a page that is made for each request has the present time, whatever its bytes. */
    private static boolean isWithin(Duration age, Duration quiet) {
        return age.compareTo(FIRST_PAUSE) >= 0 && age.compareTo(quiet) < 0;
    }
}
