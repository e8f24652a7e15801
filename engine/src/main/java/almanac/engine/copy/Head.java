package almanac.engine.copy;

import almanac.format.cells.KeyHash;
import almanac.format.cells.KeyKind;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.OpenLayer;
import almanac.format.view.EditFilter;
import almanac.format.view.TableView;
import org.jspecify.annotations.Nullable;

/**
 * All that a lookup needs of one copy at one version, in one object, since each further one is a cache miss when thousands of tables
 * take turns. A copy has one for as long as it may answer. Any thread.
 */
public final class Head {
    public final Copy copy;
    public final TableView view;
    public final long version;

    /** Null if the columns are too large to keep in this form. */
    public final @Nullable Shape shape;

    /** Whether the fields below are all that it takes to find a key. Otherwise that takes the view. */
    public final boolean isDirect;

    /** Whether its rows are shown as they are stored. Otherwise that takes the view's projection. */
    public final boolean isPlain;

    public final KeyHash hash;
    public final @Nullable KeyedFile base;
    public final OpenLayer[] runs;

    /** Whether any of its files is off the heap. */
    public final boolean isMapped;

    /** Null unless any has a mapping of its own, as large ones do. */
    public final @Nullable Warmth warmth;

    /** Which keys the runs may have: by the filter if there is one, and else by this one word. */
    private final long editWord;

    private final @Nullable EditFilter editFilter;

    /** The first block of its {@link PaddedName}, and all of that if it has more. */
    private final long name0;

    private final long name1;
    private final long name2;
    private final long name3;
    private final byte @Nullable [] longName;
    private final short nameLength;

    /** The copy's {@link KeyCounts}, and its number there. */
    public final long[] counts;

    public final int number;

    /** Among all heads that the node has {@linkplain Heads#listed listed}, from 1. */
    final long place;

    /** The copy's, for as long as this is its head. */
    volatile long currentAsOfMillis;

    Head(Copy copy, CopyState.Loaded loaded, @Nullable Head last, long place) {
        this.place = place;
        this.copy = copy;
        view = loaded.view();
        shape = loaded.base().shape;
        version = view.version();
        isDirect = shape != null && shape.schema.match() != KeyKind.Match.CIDR && view.isKeyed();
        isPlain = view.projection().isNone();
        hash = view.hash();
        base = view.onlyBaseFile();
        runs = view.runs();
        isMapped = !loaded.parts().isEmpty() || view.isMapped();
        warmth = isMapped && !loaded.areAllSpilled() ? copy.warmth : null;
        editFilter = view.filteredRuns() == runs.length ? view.editFilter() : null;
        editWord = isDirect && editFilter == null ? view.editWord() : -1;
        if (last != null) {
            name0 = last.name0;
            name1 = last.name1;
            name2 = last.name2;
            name3 = last.name3;
            longName = last.longName;
            nameLength = last.nameLength;
        } else {
            PaddedName name = PaddedName.of(copy.name);
            name0 = name.word0;
            name1 = name.word1;
            name2 = name.word2;
            name3 = name.word3;
            longName = name.length > PaddedName.BLOCK_BYTES ? name.nameBytes() : null;
            nameLength = (short) name.length;
        }
        counts = copy.cells.page();
        number = copy.cells.number();
        currentAsOfMillis = copy.currentAsOfMillis();
    }

    public boolean isNamed(PaddedName name) {
        long difference = (nameLength ^ name.length)
                | (name0 ^ name.word0)
                | (name1 ^ name.word1)
                | (name2 ^ name.word2)
                | (name3 ^ name.word3);
        return difference == 0 && (longName == null || name.isStartOf(longName));
    }

    public boolean isListedAfter(long others) {
        return place > others;
    }

    /** @param staleUntilMillis from {@link Copies#staleUntilMillis}, before this head was found */
    public boolean isStale(long staleUntilMillis) {
        return currentAsOfMillis <= staleUntilMillis;
    }

    /** It has all of a key's filter mask set if the runs may have the key. */
    public long editWord(long keyHash) {
        return editFilter == null ? editWord : editFilter.word(keyHash);
    }

    /** Loads the head's own cache lines. The result means nothing; a caller keeps it so that the compiler keeps the loads. */
    public int loadFields() {
        // In the order of the object: numbers first, and then references.
        return number + (int) name2 + (shape == null ? 1 : 0) + (longName == null ? 1 : 0);
    }

    /** The same for what lies one step further. */
    public int loadNeighbours(int stripe) {
        return (int) counts[KeyCounts.cell(stripe, number)]
                + (shape == null ? 0 : shape.load())
                + (longName == null ? 0 : longName.length)
                + (warmth == null ? 0 : warmth.load());
    }
}
