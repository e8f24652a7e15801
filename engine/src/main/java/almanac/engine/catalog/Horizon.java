package almanac.engine.catalog;

import almanac.engine.core.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * What has expired. Ages are told by revisions and by time that a cleaner saw pass, so no jump of a clock expires
 * anything.
 */
public record Horizon(
        long elapsedMillis, Window history, Window outcomes, Window idleUploads, Window relocation, Window undo) {
    public static final Family<Horizon> FAMILY = Family.of("horizon", Horizon.class);
    private static final Window EMPTY = new Window(0, List.of());
    private static final Horizon START = new Horizon(0, EMPTY, EMPTY, EMPTY, EMPTY, EMPTY);

    /** A record of 0.2.0 has no window for undos. */
    public Horizon {
        undo = Objects.requireNonNullElse(undo, EMPTY);
    }

    /** The store had reached a revision at a time. */
    public record Mark(long elapsedMillis, long revision) {}

    /** Whatever is stamped below {@code expiredBefore} is older than the window. The marks are those inside it. */
    public record Window(long expiredBefore, List<Mark> marks) {
        private static final int STEPS = 32;

        /** One step is added as slack, since a stamp is taken a little before its commit. */
        Window advance(Mark now, long lengthMillis) {
            long stepMillis = lengthMillis / STEPS;
            long expired = expiredBefore;
            List<Mark> inside = new ArrayList<>();
            for (Mark mark : marks) {
                if (now.elapsedMillis() - mark.elapsedMillis() >= lengthMillis + stepMillis) {
                    expired = mark.revision();
                } else {
                    inside.add(mark);
                }
            }
            if (inside.isEmpty() || now.elapsedMillis() - inside.getLast().elapsedMillis() >= stepMillis) {
                inside.add(now);
            }
            return new Window(expired, inside);
        }
    }

    public static Horizon of(Catalog catalog) {
        return Objects.requireNonNullElse(catalog.get(FAMILY, ""), START);
    }

    /**
     * For a table of that version. Only its outcomes show a purge that rows were sent to a name which never became a table,
     * so they also outlast the history.
     */
    public long outcomesExpiredBefore(long version) {
        return version > 0 ? outcomes.expiredBefore() : Math.min(outcomes.expiredBefore(), history.expiredBefore());
    }

    /** What a backup keeps: the time, which notes refer to, and none of the revisions. */
    public Horizon timeAlone() {
        return new Horizon(elapsedMillis, EMPTY, EMPTY, EMPTY, EMPTY, EMPTY);
    }

    public Horizon advance(long passedMillis, long revision, Settings settings) {
        Mark now = new Mark(elapsedMillis + passedMillis, revision);
        return new Horizon(
                now.elapsedMillis(),
                history.advance(now, settings.historyMillis()),
                outcomes.advance(now, settings.idempotencyMillis()),
                idleUploads.advance(now, settings.uploadIdleMillis()),
                relocation.advance(now, settings.relocationMillis()),
                undo.advance(now, settings.undoMillis()));
    }
}
