package almanac.engine.rebase;

import almanac.engine.storage.Damage;
import almanac.format.keyed.Run;
import almanac.format.rule.Terms;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.List;

/** What an upload meets in place of a damaged table. It is only read, and never saved. */
final class Remains {
    private Remains() {}

    /** Throws {@code TABLE_DAMAGED} unless the upload would end every edit that is lost. */
    static Table of(Table table, Damage.Loss loss, Terms terms) {
        Snapshot was = table.snapshot();
        boolean endsEarlierEdits = terms.earlier() == Terms.Earlier.END || terms.earlier() == Terms.Earlier.GIVE_WAY;
        if (!endsEarlierEdits
                || was.edits().stream().anyMatch(run -> loss.hits(run) && run.newest() > terms.base())
                || !(table.base().content() instanceof Base.Live live)) {
            throw Damage.error();
        }
        FileLayer file = live.file().files().stream().anyMatch(loss.files()::contains) ? FileLayer.EMPTY : live.file();
        Base base = table.base();
        return new Table(
                new Snapshot(
                        was.version(),
                        was.seed(),
                        was.base(),
                        sound(was.edits(), loss),
                        was.outcomes(),
                        was.purgedThrough(),
                        was.forgottenThrough(),
                        was.commit(),
                        was.links()),
                new Base(
                        base.version(),
                        base.replacedAt(),
                        live.with(file, sound(live.notes(), loss)),
                        base.past(),
                        base.oldestVersion(),
                        base.lineage()));
    }

    private static List<Run> sound(List<Run> runs, Damage.Loss loss) {
        return runs.stream().filter(run -> !loss.hits(run)).toList();
    }
}
