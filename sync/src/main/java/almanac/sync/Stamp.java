package almanac.sync;

import java.util.List;

/**
 * What a source held. A table's tag is a random word, a digest of the source's address, and these two, with spaces between them.
 *
 * @param digest of the bytes, which alone tell whether a source has changed. Empty if it is unknown. For several files, a colon and a
 *     second digest follow, for which their order doesn't count
 * @param hint by which the {@link Origin} can tell that they haven't, without reading them. Empty if there is none
 */
record Stamp(String digest, String hint) {
    static final Stamp NONE = new Stamp("", "");

    private static final String DIGEST = "[0-9a-f]{32}";

    static String digestOfAll(List<String> ofFiles) {
        return Digests.of(String.join(" ", ofFiles)) + ":"
                + Digests.of(String.join(" ", ofFiles.stream().sorted().toList()));
    }

    /** A hint holds only at its own address. A digest holds anywhere, as after a signed URL was renewed. */
    static Stamp in(String tag, String address) {
        if (!tag.matches("\\S* %1$s (%1$s(:%1$s)?)? .*".formatted(DIGEST))) {
            return NONE;
        }
        String[] words = tag.split(" ", 4);
        // For a bucket, release 0.3.0-preview stored only the hint's first two words.
        Stamp stamp =
                words[3].matches(DIGEST) ? new Stamp("", words[2] + " " + words[3]) : new Stamp(words[2], words[3]);
        return words[1].equals(address) ? stamp : new Stamp(stamp.digest, "");
    }

    String tag(String firstWord, String address) {
        return String.join(" ", firstWord, address, digest, hint);
    }

    boolean hasBytesOf(Stamp other) {
        return !digest.isEmpty() && digest.equals(other.digest);
    }

    /** In any order. */
    boolean hasFilesOf(Stamp other) {
        int colon = digest.indexOf(':');
        return colon >= 0 && other.digest.endsWith(digest.substring(colon));
    }
}
