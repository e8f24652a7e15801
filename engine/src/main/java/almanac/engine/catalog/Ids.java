package almanac.engine.catalog;

import almanac.engine.port.Scheduler;
import java.util.HexFormat;

/** Random ids of uploads and claims, and their form in names. */
public final class Ids {
    private Ids() {}

    /** Always far above any revision, which is what names a claim's objects. */
    public static long next(Scheduler scheduler) {
        return scheduler.random() >>> 2 | 1L << 62;
    }

    /** Whether it came from {@link #next}, and so is no revision. */
    public static boolean isRandom(long id) {
        return id >= 1L << 62;
    }

    public static String text(long id) {
        return HexFormat.of().toHexDigits(id);
    }

    /** Returns 0, which nothing has, if the text is no id. */
    public static long parse(String text) {
        return text.length() == 16 && text.chars().allMatch(HexFormat::isHexDigit)
                ? HexFormat.fromHexDigitsToLong(text)
                : 0;
    }
}
