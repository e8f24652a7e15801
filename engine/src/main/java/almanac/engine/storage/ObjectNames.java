package almanac.engine.storage;

import almanac.engine.catalog.Ids;
import almanac.engine.core.Sha256;
import almanac.format.bytes.Address;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.regex.Pattern;

/** The names of objects: {@code kind/owner/sequence}, in hexadecimal. No tenant's text is ever part of one. */
public final class ObjectNames {
    public static final String PACKS = "pack/";
    public static final String SEGMENTS = "segment/";
    public static final String ENDS = "ended/";

    private static final Pattern OURS = Pattern.compile("[a-z]+/[0-9a-f]{16}([/x][0-9a-f]{16}|(x[0-9a-f]{16}){2})?");

    /** Stands for the slash before the number of a segment's later form, and sorts after it. */
    private static final char FORM = 'x';

    /** Set in the sequence of a difference's file. No writer counts so far. */
    public static final long DIFFERENCE_BIT = 1L << 31;

    /** The digit of a name whose top bit that is, counted from the end. */
    private static final int DIFFERENCE_DIGIT = 8;

    private static final String RUNS = prefix(Address.Kind.RUN);

    private ObjectNames() {}

    /** Whether a name has the form that the engine gives. A bucket may hold others' objects too. */
    public static boolean isOurs(String name) {
        return OURS.matcher(name).matches();
    }

    /** Says that a serving node has begun another run after this one. It is never deleted. */
    public static String endOfRun(long run) {
        return ENDS + Ids.text(run);
    }

    public static String packsOf(long claim) {
        return PACKS + Ids.text(claim) + "/";
    }

    public static String pack(long claim, int position) {
        return packsOf(claim) + Ids.text(position);
    }

    public static String segment(long claim) {
        return SEGMENTS + Ids.text(claim);
    }

    /**
     * The name under which a segment is saved again, once some of it is erased. It sorts after those before it. It lies beside
     * them, since an S3 server that keeps a tree of files can't hold both {@code a} and {@code a/b}.
     * It ends in the content's length and checksum, so it never names two contents, and a store may keep it compressed.
     *
     * @param least its number is at least this
     */
    public static String nextForm(String segment, long least, byte[] content) {
        // Not a CRC, which is blind to the content of files that end in their own.
        long checksum = Integer.toUnsignedLong(
                ByteBuffer.wrap(Sha256.start().digest(content)).getInt());
        return segment(owner(segment))
                + FORM
                + Ids.text(Math.max(least, isFirstForm(segment) ? 1 : sequence(segment) + 1))
                + FORM
                + Ids.text((long) content.length << Integer.SIZE | checksum);
    }

    /** Whether it is a segment's later form whose name has its length. Versions 1 and 2 of such names don't. */
    public static boolean tellsLength(String name) {
        return name.startsWith(SEGMENTS) && name.indexOf(FORM) != name.lastIndexOf(FORM) && isOurs(name);
    }

    public static int lengthIn(String form) {
        return (int) (Ids.parse(partsOf(form)[3]) >>> Integer.SIZE);
    }

    public static boolean isFirstForm(String segment) {
        return segment.equals(segment(owner(segment)));
    }

    /** Whether it is a later form as version 1 named it, under the segment's first name. */
    public static boolean isNestedForm(String name) {
        return name.startsWith(SEGMENTS) && name.indexOf('/', SEGMENTS.length()) >= 0;
    }

    public static String prefix(Address.Kind kind) {
        return kind.name().toLowerCase(Locale.ROOT) + "/";
    }

    public static String of(Address.Stored address) {
        return prefix(address.kind()) + Ids.text(address.owner()) + "/" + Ids.text(address.sequence());
    }

    public static long owner(String name) {
        return Ids.parse(partsOf(name)[1]);
    }

    public static long sequence(String name) {
        return Ids.parse(partsOf(name)[2]);
    }

    /** Whether it is a run's file with a table's rows. Such a file goes to every copy, and is seldom read in pieces. */
    public static boolean isDifference(String name) {
        // Every get asks this, and nearly all can be told by the digit that has the bit.
        return name.startsWith(RUNS)
                && name.length() > DIFFERENCE_DIGIT
                && name.charAt(name.length() - DIFFERENCE_DIGIT) >= '8'
                && isOurs(name)
                && sequence(name) >= 0
                && (sequence(name) & DIFFERENCE_BIT) != 0;
    }

    /** Whether it is a file of a run that no upload has brought. Edits may be waiting for it. */
    public static boolean isRunOfEdits(String name) {
        return name.startsWith(RUNS) && !isDifference(name);
    }

    private static String[] partsOf(String name) {
        return name.replace(FORM, '/').split("/");
    }
}
