package almanac.engine.rebase;

import static java.util.Objects.requireNonNull;

import almanac.engine.history.MergeStamps;
import almanac.engine.storage.Damage;
import almanac.format.cells.Columns;
import almanac.format.cells.Key;
import almanac.format.cells.Row;
import almanac.format.rule.MergeStamp;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a replace must know of its base, for the keys that were merged between that and the building of its file. Tasks only.
 *
 * @param table as it was then, or null if that is gone
 * @param unrepeated picks the keys whose rows the file is not known to repeat. For the others, the built file has the merge's row
 */
public record AtBase(MergeTerms terms, Supplier<@Nullable Table> table, UnaryOperator<List<Key>> unrepeated) {
    /** For each key, its stamp if it had a merge up to the base that the replace keeps. */
    List<@Nullable MergeStamp> kept(SomeKeys keys) {
        List<@Nullable MergeStamp> none = Collections.nCopies(keys.list().size(), null);
        return !terms.keepsAny()
                ? none
                : unlessGone(none, then -> {
                    long endedMillis = then.standing().endedMillis();
                    List<@Nullable MergeStamp> stamps = new MergeStamps(
                                    keys.node(), then.hash(), then.standing().after(terms.lapsedMillis()), keys.lane())
                            .find(keys.slice(), keys.list());
                    stamps.replaceAll(stamp -> stamp != null && stamp.isInFile(endedMillis) && terms.keeps(stamp)
                            ? terms.unlapsed(stamp.carryingAfter(endedMillis))
                            : null);
                    return stamps;
                });
    }

    /** Of keys whose rows differ between a file and the base's, those that still do once that file keeps the merges up to the base. */
    public int countChanged(SomeKeys differing, FileLayer sent, Table then) {
        SomeKeys keys = differing.only(unrepeated.apply(differing.list()));
        List<@Nullable MergeStamp> stamps = kept(keys);
        Columns own = keys.table().columns();
        List<Long> columns = own.plain().cellIds();
        IntPredicate isPartial = index -> {
            MergeStamp stamp = stamps.get(index);
            return stamp != null
                    && stamp.state() == MergeStamp.State.ROW
                    && !columns.stream().allMatch(stamp::has);
        };
        int[] partial = IntStream.range(0, stamps.size()).filter(isPartial).toArray();
        List<byte @Nullable []> files = keys.where(isPartial).rowsIn(sent);
        List<byte @Nullable []> merges =
                keys.where(isPartial).rowsIn(then.base().file());
        int[] sources = own.plain().storedCellsIn(keys.table().columnsOf(then));
        int changed = Collections.frequency(stamps, null);
        for (int index = 0; index < partial.length; index++) {
            Row stored = Row.decode(merges.get(index), then.columns().storedCells());
            Row merged = stored == null ? null : stored.moved(sources);
            Row file = Row.decode(own.projection().shownIfAny(files.get(index)), sources.length);
            changed += merged != null
                            && merged.equals(
                                    requireNonNull(stamps.get(partial[index])).laidOver(merged, file, columns))
                    ? 0
                    : 1;
        }
        return changed;
    }

    /** The keys' rows as they were sent, given those of the built file. */
    List<byte @Nullable []> sent(SomeKeys keys, List<byte @Nullable []> built) {
        Set<Key> own = Set.copyOf(unrepeated.apply(keys.list()));
        if (own.size() == built.size()) {
            return built;
        }
        return unlessGone(built, then -> {
            Iterator<byte @Nullable []> repeated = keys.where(
                            index -> !own.contains(keys.list().get(index)))
                    .rowsIn(then.base().file())
                    .iterator();
            List<byte @Nullable []> rows = new ArrayList<>();
            for (int index = 0; index < built.size(); index++) {
                rows.add(own.contains(keys.list().get(index)) ? built.get(index) : repeated.next());
            }
            return rows;
        });
    }

    /** The base only makes counts exact, so the replace goes on without it. */
    private <T> T unlessGone(T otherwise, Function<Table, T> read) {
        try {
            Table then = table.get();
            return then == null || !then.exists() ? otherwise : read.apply(then);
        } catch (RuntimeException e) {
            if (!Damage.isLoss(e)) {
                throw e;
            }
            return otherwise;
        }
    }
}
