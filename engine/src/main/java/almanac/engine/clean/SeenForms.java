package almanac.engine.clean;

import almanac.engine.core.Sha256;
import almanac.engine.port.ObjectStore.Listed;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;

/** A set of segments' forms that takes 8 bytes for each. What is noted in one listing counts from the next. */
final class SeenForms {
    private long[] sorted = {};
    private LongStream.Builder noted = LongStream.builder();

    boolean has(Listed form) {
        return Arrays.binarySearch(sorted, fingerprint(form)) >= 0;
    }

    void note(Listed form) {
        noted.add(fingerprint(form));
    }

    /** After a whole listing, it forgets those that were not noted again. */
    void endListing(boolean wasWhole) {
        long[] before = wasWhole ? new long[0] : sorted;
        sorted = LongStream.concat(
                        Arrays.stream(before), noted.build().filter(print -> Arrays.binarySearch(before, print) < 0))
                .sorted()
                .toArray();
        noted = LongStream.builder();
    }

    private static long fingerprint(Listed form) {
        return ByteBuffer.wrap(Sha256.of(form.name() + " " + form.length())).getLong();
    }
}
