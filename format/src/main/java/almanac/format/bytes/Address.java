package almanac.format.bytes;

/** Where a file's bytes are. */
public sealed interface Address {
    /** Not stored yet: the bytes travel with the reference until a committer puts them into a pack. */
    record Inline(byte[] bytes) implements Address {}

    /**
     * Inside a pack. The packs of one claim lie end to end, so {@code pack + offset} is also the place in the segment
     * that they are folded into, and folding changes no address.
     */
    record Packed(long claim, int pack, int offset) implements Address {}

    /** An object of its own. The owner is the claim or the upload that wrote it. */
    record Stored(Kind kind, long owner, long sequence) implements Address {}

    /** What an object holds, which decides how long it is kept. */
    enum Kind {
        RUN,
        BASE,
        PART
    }
}
