package almanac.format.cells;

/**
 * Finds a text in time that grows with the cell's length alone, by Knuth, Morris and Pratt. {@link String#contains} can take
 * that length times the text's, so it looks only for the text's first few characters.
 */
final class TextSearch {
    private static final int HEAD_CHARS = 8;

    private final String text;
    private final String head;
    /** For each number of characters that match, how many still do once the search has moved on. */
    private final int[] fallback;

    TextSearch(String text) {
        this.text = text;
        head = text.substring(0, Math.min(HEAD_CHARS, text.length()));
        fallback = new int[text.length() + 1];
        for (int matched = 2; matched <= text.length(); matched++) {
            fallback[matched] = step(fallback[matched - 1], text.charAt(matched - 1));
        }
    }

    boolean isIn(String cell) {
        int matched = 0;
        for (int at = 0; matched < text.length(); ) {
            if (matched == 0) {
                int found = cell.indexOf(head, at);
                if (found < 0) {
                    return false;
                }
                matched = head.length();
                at = found + matched;
            } else if (at == cell.length()) {
                return false;
            } else {
                matched = step(matched, cell.charAt(at++));
            }
        }
        return true;
    }

    private int step(int matched, char next) {
        int kept = matched;
        while (kept > 0 && text.charAt(kept) != next) {
            kept = fallback[kept];
        }
        return text.charAt(kept) == next ? kept + 1 : 0;
    }
}
