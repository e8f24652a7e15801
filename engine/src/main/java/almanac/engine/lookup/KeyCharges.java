package almanac.engine.lookup;

import almanac.engine.catalog.Directory;
import almanac.engine.catalog.Whereabouts;
import almanac.engine.copy.Head;
import almanac.engine.copy.KeyCounts;
import almanac.engine.copy.KeyUsage;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.TableName;
import almanac.engine.tenant.Rates;

/**
 * Charges keys to their tenant's rate, and counts them. For a table with a {@link Head}, each stripe pays ahead for some, and keeps
 * the rest in an account with the tenant's number above it. A lost update there only lets a few more through. Any thread.
 */
final class KeyCharges {
    private final Rates rates;
    private final Directory directory;
    private volatile KeyUsage usage = (_, _, _) -> {};

    KeyCharges(Rates rates, Directory directory) {
        this.directory = directory;
        this.rates = rates;
    }

    void reportTo(KeyUsage listener) {
        usage = listener;
    }

    /** Returns the tenant's number, or throws if it is past its rate. */
    int charge(Head head, int stripe, int keys) {
        int place = KeyCounts.account(head, stripe);
        long account = head.counts[place];
        int left = (int) account - keys;
        account = left >= 0 ? account - keys : prepay(head, -left);
        head.counts[place] = account;
        KeyCounts.add(head, stripe, keys);
        return (int) (account >>> Integer.SIZE);
    }

    /** Returns the new account. It is apart so that the compiler finds {@link #charge} small enough to inline. */
    private long prepay(Head head, int keys) {
        String tenant = head.copy.name.tenant();
        try {
            return (long) rates.numberOf(tenant) << Integer.SIZE | rates.prepayKeys(tenant, keys);
        } catch (AlmanacException overRate) {
            usage.refused(tenant, head.copy.name.table());
            throw overRate;
        }
    }

    void refund(Head head, int stripe, int keys) {
        head.counts[KeyCounts.account(head, stripe)] += keys;
        KeyCounts.add(head, stripe, -keys);
    }

    /** The number of its tenant, or 0 if this stripe has yet to charge for it. */
    static int tenantOf(Head head, int stripe) {
        return (int) (head.counts[KeyCounts.account(head, stripe)] >>> Integer.SIZE);
    }

    /** Throws if the tenant is past its rate. Only the name of a table that is known to exist is passed on with that. */
    void charge(TableName table, int keys) {
        try {
            rates.chargeKeys(table.tenant(), keys);
        } catch (AlmanacException overRate) {
            Whereabouts known = directory.known(table);
            usage.refused(table.tenant(), known != null && known.exists() ? table.table() : null);
            throw overRate;
        }
    }

    /** For keys that were charged without a head. */
    void count(TableName table, boolean exists, int keys) {
        if (exists || rates.numberOf(table.tenant()) != 0) {
            usage.count(table.tenant(), exists ? table.table() : null, keys);
        }
    }

    int numberOf(TableName table) {
        return rates.numberOf(table.tenant());
    }
}
