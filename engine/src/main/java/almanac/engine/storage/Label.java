package almanac.engine.storage;

import almanac.engine.core.TableName;
import almanac.format.bytes.Address;

/**
 * Says whose runs an owner's objects are, so that a purge finds those that no snapshot names any more. It is saved before
 * them, as one more of them.
 *
 * @param revision the table was at least this far when they were made from it
 */
public record Label(TableName table, long revision) {
    public static String nameOf(long owner) {
        return ObjectNames.of(new Address.Stored(Address.Kind.RUN, owner, -1));
    }
}
