package almanac.server.http;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.format.cells.Keys;
import java.util.Arrays;

/** The limits of one lookup, the same over HTTP and RESP. */
public final class LookupLimits {
    private LookupLimits() {}

    public static int checkedCount(int keys) {
        if (keys > Limits.KEYS_PER_LOOKUP) {
            throw ErrorCode.TOO_LARGE.because(
                    "A lookup has at most " + Limits.KEYS_PER_LOOKUP + " keys. Split it into several.");
        }
        return keys;
    }

    /** A key that is too long for any row to have becomes the empty one, which none has either. */
    static Keys checked(Keys keys) {
        checkedCount(keys.count());
        for (int index = 0; keys.bytes().length > Limits.KEY_BYTES && index < keys.count(); index++) {
            if (keys.length(index) > Limits.KEY_BYTES) {
                return Keys.of(keys.count(), key -> possible(keys, key));
            }
        }
        return keys;
    }

    private static byte[] possible(Keys keys, int index) {
        int length = keys.length(index) > Limits.KEY_BYTES ? 0 : keys.length(index);
        return Arrays.copyOfRange(keys.bytes(), keys.start(index), keys.start(index) + length);
    }
}
