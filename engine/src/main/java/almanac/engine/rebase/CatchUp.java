package almanac.engine.rebase;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.TableName;
import almanac.engine.history.ObjectWriter;
import almanac.engine.node.Node;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.Standing;
import almanac.format.snapshot.Table;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes an upload's work past the merges and edits that were committed meanwhile. Its cost follows those, and not the upload. Tasks only. */
public final class CatchUp {
    private final Node node;
    private final TableName name;
    private final MergeTerms terms;
    private final @Nullable Supplier<ObjectWriter> objects;
    private final long packBytes;

    private CatchUp(
            Node node, TableName name, MergeTerms terms, @Nullable Supplier<ObjectWriter> objects, long packBytes) {
        this.node = node;
        this.name = name;
        this.terms = terms;
        this.objects = objects;
        this.packBytes = packBytes;
    }

    public static CatchUp ofBuilder(Node node, TableName name, MergeTerms terms, Supplier<ObjectWriter> objects) {
        return new CatchUp(node, name, terms, objects, Long.MAX_VALUE);
    }

    /** Its output goes into the pack. Past {@code packBytes} it throws {@link TooWideException}. */
    public static CatchUp ofCommitter(Node node, TableName name, MergeTerms terms, long packBytes) {
        return new CatchUp(node, name, terms, null, packBytes);
    }

    /** Throws the upload's refusal if the edits give cause for one. The table must not {@linkplain Prepared#isOutdatedBy outdate} it. */
    public Prepared to(Table table, Prepared was) {
        Replacement replacement = laterFile(table, was);
        Rebaser rebaser = new Rebaser(node, name, replacement, objects, packBytes);
        Rebased soFar = hasLaterUploads(table, was) ? rebaser.pastMerges(was, table) : was.rebased();
        return new Prepared(table, replacement, rebaser.advance(table, soFar));
    }

    /** As {@link #fileAt}, for a file that is known to be a repeat or none. */
    public Replacement laterFile(Table table, Prepared was) {
        Replacement replacement = fileAt(table, was);
        return replacement.leavesTraces() && !was.replacement().leavesTraces()
                ? replacement.hidingChanges()
                : replacement;
    }

    /** Its file alone. */
    public Replacement fileAt(Table table, Prepared was) {
        return hasLaterUploads(table, was)
                ? node.damage()
                        .explaining(
                                name,
                                () -> new LaterMerges(node, name, was, table, terms, objects, null).reckon(packBytes))
                : was.replacement();
    }

    /**
     * A replace's file, with the merges up to the table that it was built on. Only a builder does this, once.
     *
     * @param isDamaged is asked only if the replace keeps none of the merges up to its base, and so can do without them
     * @param onSaved hears of the files of the rows that it keeps
     */
    public Replacement withMerges(Prepared built, AtBase atBase, BooleanSupplier isDamaged, Consumer<FileRef> onSaved) {
        Table table = built.table();
        return node.damage().explaining(name, () -> {
            Replacement file = built.replacement();
            Standing standing = table.standing();
            if (!standing.runs().isEmpty() && !terms.keepsAny() && isDamaged.getAsBoolean()) {
                file = new MergePass(node, name, table, file, objects).none(MetMerges.GIVEN_UP);
            } else if (standing.meetsFiles() && terms.baseMillis() > standing.endedMillis()) {
                file = new EarlierMerges(node, name, table, file, terms).meet(requireNonNull(objects), onSaved);
            }
            return table.base().replacedAt() > built.rebased().terms().base()
                    ? new LaterMerges(
                                    node,
                                    name,
                                    new Prepared(table, file, built.rebased()),
                                    table,
                                    terms,
                                    objects,
                                    atBase)
                            .reckon(packBytes)
                    : file;
        });
    }

    private static boolean hasLaterUploads(Table table, Prepared was) {
        return table.base().replacedAt() > was.mergedThrough();
    }
}
