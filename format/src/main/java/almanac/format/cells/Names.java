package almanac.format.cells;

import java.text.BreakIterator;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An unchanging list of columns' names, which folds them only once however many names are sought in it. Any thread. */
public final class Names extends AbstractList<String> {
    private record Folded(Map<String, Integer> positions, int longest) {}

    private record Without(int position, Names others) {}

    private final List<String> names;
    private volatile @Nullable Folded folded;
    private volatile @Nullable Without without;

    private Names(List<String> names) {
        this.names = List.copyOf(names);
    }

    public static Names of(List<String> names) {
        return names instanceof Names own ? own : new Names(names);
    }

    @Override
    public String get(int position) {
        return names.get(position);
    }

    @Override
    public int size() {
        return names.size();
    }

    /** The position of a name, compared by {@link Schema#fold}, or -1. */
    public int find(String name) {
        int exact = names.indexOf(name);
        if (exact >= 0) {
            return exact;
        }
        Folded all = folded();
        // Folding makes no name shorter.
        String bare = name.strip();
        return bare.length() > all.longest() ? -1 : all.positions().getOrDefault(lowered(bare), -1);
    }

    Names without(int position) {
        Without known = without;
        if (known == null || known.position() != position) {
            List<String> others = new ArrayList<>(names);
            others.remove(position);
            known = new Without(position, new Names(others));
            without = known;
        }
        return known.others();
    }

    /**
     * As {@link String#toLowerCase}, in linear time. That searches a word anew for each of its capital sigmas, to tell whether
     * it is the last of several letters.
     */
    static String lowered(String name) {
        if (name.indexOf('Σ') < 0) {
            return name.toLowerCase(Locale.ROOT);
        }
        StringBuilder text = new StringBuilder(name.replace('Σ', 'σ'));
        BreakIterator words = BreakIterator.getWordInstance(Locale.ROOT);
        words.setText(name);
        for (int start = 0, end = words.next(); end != BreakIterator.DONE; start = end, end = words.next()) {
            int last = lastCased(name, start, end);
            if (last >= 0 && name.charAt(last) == 'Σ' && lastCased(name, start, last) >= 0) {
                text.setCharAt(last, 'ς');
            }
        }
        return text.toString().toLowerCase(Locale.ROOT);
    }

    private static int lastCased(String text, int start, int end) {
        for (int at = end; at > start; ) {
            int letter = text.codePointBefore(at);
            at -= Character.charCount(letter);
            if (Character.isLowerCase(letter) || Character.isUpperCase(letter) || Character.isTitleCase(letter)) {
                return at;
            }
        }
        return -1;
    }

    private Folded folded() {
        Folded known = folded;
        if (known == null) {
            Map<String, Integer> positions = new HashMap<>();
            for (int position = 0; position < names.size(); position++) {
                positions.putIfAbsent(Schema.fold(names.get(position)), position);
            }
            known = new Folded(
                    positions,
                    positions.keySet().stream().mapToInt(String::length).max().orElse(0));
            folded = known;
        }
        return known;
    }
}
