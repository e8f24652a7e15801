package almanac.client;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The files of a {@link LocalFolder}. Each is a series of blocks: a length, the bytes, and a checksum of those and of whose file it is.
 * A table's file is not synced, since one that is damaged or missing is fetched again. The index is, since its loss would be that of
 * all tables, and so are deletions, since erased rows must not come back. One thread at a time.
 *
 * <p>The <em>index</em> says whose the folder is, and lists the tables with their versions and ages. A table's file has, for each saved
 * version, a head and then the segments that changed. A head names the version that it follows, so a gap reads as damage. It is written anew once it has twice the table's size.
 * Files are replaced whole or added to, so a reader needs no lock: it sees what a crash would have left.
 */
final class FolderFiles {
    static final String TABLE = ".almanac-table";
    static final String TEMPORARY = ".almanac-new";

    static final String INDEX = "almanac-index";
    private static final String FORMAT = "local tables 3";
    private static final String NAMES = "names 1";
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int SMALL_FILE_BYTES = 32 << 10;

    /** Times are of the day. */
    record SavedTable(TableName name, long version, long asOfMillis) {}

    record SavedTenant(String name, LocalTenant.Listing listing, long asOfMillis) {}

    record Index(String identity, long tokenExpiresAtMillis, List<SavedTable> tables, List<SavedTenant> tenants) {
        /** It has expired for any client. */
        static final Index NONE = new Index("", 0, List.of(), List.of());
    }

    /** The tables, and the tenants' lists, that are worth fetching again. A client with any token can read these. */
    record Names(List<TableName> tables, List<String> tenants) {
        static final Names NONE = new Names(List.of(), List.of());

        Names and(Names more) {
            return new Names(union(tables, more.tables), union(tenants, more.tenants));
        }

        private static <T> List<T> union(List<T> some, List<T> more) {
            return Stream.concat(some.stream(), more.stream()).distinct().toList();
        }
    }

    /** The segments in which a version differs from an earlier one. */
    record Changes(long sinceVersion, BitSet segments) {}

    private interface Writing {
        /** Returns false to give up. */
        boolean to(DataOutputStream out) throws IOException;
    }

    private interface Reading<T> {
        @Nullable
        T from(DataInputStream in) throws IOException;
    }

    /** What no later reading will mend. */
    private static final class Damage extends IOException {
        private static final long serialVersionUID = 1;

        Damage(String message) {
            super(message);
        }
    }

    private final Path folder;
    private final String owner;

    FolderFiles(Path folder, String token) {
        this.folder = folder;
        this.owner = digest(FORMAT + " " + token);
    }

    Path fileOf(TableName name) {
        return folder.resolve(digest(name.toString()).substring(0, 32) + TABLE);
    }

    /** Null if there is none, or it is damaged, or of another token or format. */
    @Nullable
    Index readIndex() throws IOException {
        return read(folder.resolve(INDEX), in -> {
            BinaryReader index = readBlock(in, owner);
            String identity = index.text();
            long expiresAtMillis = index.number();
            List<SavedTable> tables = new ArrayList<>();
            for (long left = index.number(); left > 0; left--) {
                tables.add(new SavedTable(TableName.parse(index.text()), index.number(), index.number()));
            }
            List<SavedTenant> tenants = new ArrayList<>();
            for (long left = index.number(); left > 0; left--) {
                String name = index.text();
                LocalTenant.Listing listing = new LocalTenant.Listing(Set.copyOf(texts(index)), index.number() != 0);
                tenants.add(new SavedTenant(name, listing, index.number()));
            }
            return new Index(identity, expiresAtMillis, tables, tenants);
        });
    }

    Names readNames() throws IOException {
        Names names = read(folder.resolve(INDEX), in -> {
            in.skipNBytes(in.readInt() + (long) Integer.BYTES);
            BinaryReader block = readBlock(in, NAMES);
            return new Names(texts(block).stream().map(TableName::parse).toList(), texts(block));
        });
        return names == null ? Names.NONE : names;
    }

    void writeIndex(Index index, Names names) throws IOException {
        BinaryWriter named = new BinaryWriter(BUFFER_BYTES);
        texts(names.tables().stream().map(TableName::toString).toList(), named);
        texts(names.tenants(), named);
        BinaryWriter out = new BinaryWriter(BUFFER_BYTES);
        text(index.identity(), out);
        out.number(index.tokenExpiresAtMillis());
        out.number(index.tables().size());
        for (SavedTable table : index.tables()) {
            text(table.name().toString(), out);
            out.number(table.version());
            out.number(table.asOfMillis());
        }
        out.number(index.tenants().size());
        for (SavedTenant tenant : index.tenants()) {
            text(tenant.name(), out);
            texts(List.copyOf(tenant.listing().tables()), out);
            out.number(tenant.listing().isComplete() ? 1 : 0);
            out.number(tenant.asOfMillis());
        }
        replace(
                folder.resolve(INDEX),
                /* isSynced= */ true,
                file -> {
                    writeBlock(out.toBytes(), owner, file);
                    writeBlock(named.toBytes(), NAMES, file);
                    return true;
                });
    }

    /** Makes the deletions so far outlast a loss of power. */
    void syncNames() throws IOException {
        // Windows opens no folder, and needs no such call.
        if (folder.getFileSystem().supportedFileAttributeViews().contains("posix")) {
            sync(folder, StandardOpenOption.READ);
        }
    }

    /** Null unless its file has that very version, whole, in at most so many bytes. A later one may follow, which is cut off. */
    @Nullable
    LocalImage readTable(SavedTable table, String identity, long mostBytes) throws IOException {
        String seal = sealOf(table.name(), identity);
        return read(fileOf(table.name()), in -> {
            for (LocalImage image = null; ; ) {
                image = readVersion(in, seal, image, mostBytes);
                if (image == null || image.version >= table.version()) {
                    // A crash came between this file and the index. It is written anew before it is added to.
                    return image;
                }
            }
        });
    }

    /** The version with which a table's file begins. Null if it is missing or damaged. */
    @Nullable
    Long readFirstVersion(TableName name, String identity) throws IOException {
        return read(fileOf(name), in -> readBlock(in, sealOf(name, identity)).number());
    }

    /**
     * Returns whether the file now has that version.
     *
     * @param changed since the version that its file ends with, or null to write it anew
     * @param isWanted asked now and then, so that an image which has gone is neither held nor saved
     */
    boolean writeTable(
            TableName name, String identity, LocalImage image, @Nullable Changes changed, BooleanSupplier isWanted)
            throws IOException {
        Path file = fileOf(name);
        String seal = sealOf(name, identity);
        if (changed != null
                && image.bytes > SMALL_FILE_BYTES
                && Files.exists(file)
                && Files.size(file) < 2 * image.bytes) {
            try (DataOutputStream out = buffered(Files.newOutputStream(file, StandardOpenOption.APPEND))) {
                return writeVersion(image, changed, seal, isWanted, out);
            }
        }
        BitSet all = new BitSet();
        all.set(0, image.segments.length);
        return replace(
                file, /* isSynced= */ false, out -> writeVersion(image, new Changes(0, all), seal, isWanted, out));
    }

    private static boolean writeVersion(
            LocalImage image, Changes changes, String seal, BooleanSupplier isWanted, DataOutputStream out)
            throws IOException {
        LocalShape shape = image.shape;
        BitSet segments = changes.segments();
        BinaryWriter head = new BinaryWriter(256);
        head.number(image.version);
        head.number(changes.sinceVersion());
        head.number(image.seed);
        texts(shape.columns().names(), head);
        head.number(shape.columns().keyColumn() + 1L);
        text(shape.match().name(), head);
        head.number(shape.keyColumns());
        bits(shape.rangeKinds(), head);
        head.number(image.segments.length);
        bits(segments, head);
        writeBlock(head.toBytes(), seal, out);
        for (int index = segments.nextSetBit(0); index >= 0; index = segments.nextSetBit(index + 1)) {
            if (!isWanted.getAsBoolean()) {
                return false;
            }
            writeBlock(image.segments[index], sealOf(seal, image.version, image.seed, index), out);
        }
        return true;
    }

    /** Null if it is too large. */
    private static @Nullable LocalImage readVersion(
            DataInputStream in, String seal, @Nullable LocalImage before, long mostBytes) throws IOException {
        BinaryReader head = readBlock(in, seal);
        long version = head.number();
        long sinceVersion = head.number();
        long seed = head.number();
        Columns columns = new Columns(texts(head), (int) head.number() - 1, 0);
        LocalShape shape = new LocalShape(columns, Match.valueOf(head.text()), (int) head.number(), bits(head));
        int count = (int) head.number();
        BitSet changed = bits(head);
        if (before == null ? changed.cardinality() != count : before.version != sinceVersion || before.seed != seed) {
            throw new Damage("A version is missing.");
        }
        byte[][] segments = before == null ? new byte[count][] : before.segments;
        long bytes = before == null ? 0 : before.segmentBytes();
        for (int index = changed.nextSetBit(0); index >= 0; index = changed.nextSetBit(index + 1)) {
            bytes -= before == null ? 0 : segments[index].length;
            segments[index] = readBlock(in, sealOf(seal, version, seed, index)).bytes;
            bytes += segments[index].length;
            if (bytes + LocalImage.overheadOf(shape, count) > mostBytes) {
                return null;
            }
        }
        return new LocalImage(version, shape, seed, segments, bytes);
    }

    private String sealOf(TableName name, String identity) {
        return owner + " " + identity + " " + name + " ";
    }

    /** A temporary file is for its owner alone. */
    private boolean replace(Path file, boolean isSynced, Writing writing) throws IOException {
        Path temporary = Files.createTempFile(folder, "", TEMPORARY);
        try {
            boolean isWhole;
            try (DataOutputStream out = buffered(Files.newOutputStream(temporary))) {
                isWhole = writing.to(out);
            }
            if (isSynced) {
                sync(temporary, StandardOpenOption.WRITE);
            }
            if (isWhole) {
                Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
            }
            return isWhole;
        } finally {
            Files.deleteIfExists(temporary);
        }
    }

    private static void sync(Path path, StandardOpenOption access) throws IOException {
        try (FileChannel channel = FileChannel.open(path, access)) {
            channel.force(true);
        }
    }

    /** With the seed, since a table that is fetched again has other segments at the same version. */
    private static String sealOf(String tableSeal, long version, long seed, int segment) {
        return tableSeal + version + " " + seed + " " + segment;
    }

    private static void writeBlock(byte[] bytes, String seal, DataOutputStream out) throws IOException {
        out.writeInt(bytes.length);
        out.write(bytes);
        out.writeInt(checksum(bytes, seal));
    }

    private static BinaryReader readBlock(DataInputStream in, String seal) throws IOException {
        int length = in.readInt();
        if (length < 0) {
            throw new Damage("A block's length is damaged.");
        }
        byte[] bytes = in.readNBytes(length);
        if (in.readInt() != checksum(bytes, seal)) {
            throw new Damage("A block fails its checksum.");
        }
        return new BinaryReader(bytes, 0, length);
    }

    private static int checksum(byte[] bytes, String seal) {
        CRC32C checksum = new CRC32C();
        checksum.update(seal.getBytes(StandardCharsets.UTF_8));
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    /** Null if it is missing or damaged. Any other failure, such as too many open files, says nothing of it, and is thrown. */
    private static <T> @Nullable T read(Path file, Reading<T> reading) throws IOException {
        try (DataInputStream in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            return reading.from(in);
        } catch (NoSuchFileException | EOFException | Damage unusable) {
            return null;
        }
    }

    private static DataOutputStream buffered(OutputStream file) {
        return new DataOutputStream(new BufferedOutputStream(file));
    }

    private static void text(String text, BinaryWriter out) {
        out.text(text.getBytes(StandardCharsets.UTF_8));
    }

    private static void texts(List<String> texts, BinaryWriter out) {
        out.number(texts.size());
        texts.forEach(text -> text(text, out));
    }

    private static List<String> texts(BinaryReader in) {
        String[] texts = new String[(int) in.number()];
        Arrays.setAll(texts, unused -> in.text());
        return List.of(texts);
    }

    private static void bits(BitSet bits, BinaryWriter out) {
        long[] words = bits.toLongArray();
        out.number(words.length);
        Arrays.stream(words).forEach(out::number);
    }

    private static BitSet bits(BinaryReader in) {
        long[] words = new long[(int) in.number()];
        Arrays.setAll(words, unused -> in.number());
        return BitSet.valueOf(words);
    }

    private static String digest(String text) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
