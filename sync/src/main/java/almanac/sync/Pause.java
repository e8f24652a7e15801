package almanac.sync;

import java.time.Duration;

/** Lets time pass between two looks at a source. */
public interface Pause {
    void take(Duration time) throws InterruptedException;
}
