package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.history.Reads;
import almanac.engine.protocol.Edit;
import almanac.format.keyed.EntryTags;
import almanac.reference.Edited;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the edits of one table asked for beside their cells. A key's author and expiry are those of its last edit. */
final class LastEdits {
    /** @param expiresIn null if it left that to the table */
    private record Asked(Caller caller, Edit.Op op, Long expiresIn, long sentMillis) {}

    private final Map<String, Asked> byVersionAndKey = new HashMap<>();

    void add(long version, Ask ask, List<Edit> edits) {
        edits.forEach(edit -> byVersionAndKey.put(
                version + " " + edit.key(), new Asked(ask.caller, edit.op(), edit.expiresIn(), ask.madeMillis)));
    }

    /** Fails unless the key's edits may be cleared at that time. */
    void checkDue(Model table, String key, long nowMillis) {
        Edited held = table.edited().get(key);
        assertThat(held != null && held.isHeld())
                .as("%s is held as it expires", key)
                .isTrue();
        Asked asked = byVersionAndKey.get(held.editedAt() + " " + key);
        long seconds = asked.expiresIn() != null
                ? asked.expiresIn()
                : mayExpireByDefault(table, key, asked) ? 1 : EditPolicy.NEVER;
        assertThat(seconds != EditPolicy.NEVER && nowMillis >= asked.sentMillis() + 1000 * seconds)
                .as("%s is due at %d, after %s", key, nowMillis, asked)
                .isTrue();
    }

    /** {@code mayBePurged} says whether the table has been purged since that edit. */
    boolean allows(Model table, Reads.HeldEdit listed, boolean mayBePurged) {
        Asked asked = byVersionAndKey.get(listed.version() + " " + listed.key());
        EntryTags.Author author = listed.tags().author();
        EntryTags.Expiry expiry = listed.tags().expiry();
        boolean mayBeErased = mayBePurged && listed.row() == null;
        boolean hasAuthor = author == null
                ? mayBeErased
                : author.token().equals(asked.caller().token())
                        && author.actor().equals(asked.caller().actor());
        boolean expires = asked.expiresIn() != null && asked.expiresIn() != EditPolicy.NEVER;
        return hasAuthor
                && (expiry == null
                        ? !expires || mayBeErased
                        : expires || mayExpireByDefault(table, listed.key(), asked));
    }

    private static boolean mayExpireByDefault(Model table, String key, Asked asked) {
        return asked.op() == Edit.Op.DELETE
                && asked.expiresIn() == null
                && !table.file().containsKey(key)
                && !table.erased().containsKey(key);
    }
}
