package almanac.server.http;

import almanac.engine.ErrorCode;
import almanac.engine.Limits;
import almanac.format.Keys;

/** The limits of one lookup, the same over HTTP and RESP. */
public final class LookupLimits {
    private LookupLimits() {}

    public static Keys checked(Keys keys) {
        if (keys.count() > Limits.KEYS_PER_LOOKUP) {
            throw ErrorCode.TOO_LARGE.because(
                    "A lookup has at most " + Limits.KEYS_PER_LOOKUP + " keys. Split it into several.");
        }
        for (int index = 0; keys.bytes().length > Limits.KEY_BYTES && index < keys.count(); index++) {
            if (keys.length(index) > Limits.KEY_BYTES) {
                throw ErrorCode.TOO_LARGE.because("A key has at most " + Limits.KEY_BYTES + " bytes.");
            }
        }
        return keys;
    }
}
